package sim

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

const (
	followUpTime = 200 * time.Millisecond
	// Follow-ups add at most followUpShare to a sender's rate, and followUpBurst of it at once.
	followUpShare, followUpBurst = 0.35, 600 * time.Millisecond
	// One trace stands for this many follow-ups, for this long.
	followUpsPerTrace, traceStands = 12, 3 * time.Second

	firstRetest, lastRetest = 250 * time.Millisecond, 4 * time.Second
)

// followUp sends more probes on a traced train's five-tuple if the budget allows, and returns how many.
func (a *agent) followUp(after *train) int {
	f, granted := a.fleet, after.followUps
	if granted == nil {
		granted = new(int)
	}
	trains := (min(a.plan.FollowUp, a.followUps.Burst()/2) + a.plan.Train - 1) / a.plan.Train
	if after.size-a.overhead >= rotation.LongFrom {
		trains = (trains + 3) / 4
	}
	if trains == 0 || *granted == followUpsPerTrace || f.now.Sub(after.path.At) > traceStands || !a.followUps.AllowN(f.now.Time(), trains*a.plan.Train) {
		return 0
	}
	*granted++
	f.cost.Retests += float64(trains * after.count)
	ticks := int(followUpTime / tick)
	perTick := (trains + ticks - 1) / ticks
	send := func(number, lost int) {
		f.after(tick*time.Duration(1+number/perTick), func() {
			a.retest(&train{flow: after.flow, count: after.count, size: after.size, large: after.large, path: after.path, followUps: granted}, lost)
		})
	}
	var buf [longestPath]topology.LinkID
	links := after.flow.path(buf[:0])
	if slices.ContainsFunc(links, func(l topology.LinkID) bool { return len(f.faults[l]) > 0 }) {
		for number := range trains {
			send(number, 0)
		}
	} else if loss := f.background.on(links); loss > 0 { // only the harmed trains need sending
		for number := f.random.spared(loss) / after.count; number < trains; number += 1 + f.random.spared(loss)/after.count {
			send(number, f.random.someOf(after.count, loss))
		}
	}
	return trains * after.count
}

// retestPanel sends a train like the given one on each five-tuple whose path the agent knows, as often as the alarm allows.
func (a *agent) retestPanel(like *train) {
	a.raise(&a.retesting, firstRetest, lastRetest, func() {
		for _, s := range a.panel {
			a.fleet.cost.Retests += float64(like.count)
			a.retest(&train{flow: s.flow, count: like.count, size: like.size, large: like.large, before: s.path}, 0)
		}
	})
}

// retest sends a train outside the rotation. lost is what the background is known to take, or 0 if that is yet to be drawn.
func (a *agent) retest(t *train, lost int) {
	f := a.fleet
	if !a.running() {
		return
	}
	t.retest, t.lost = true, lost
	if t.send(); lost == 0 {
		t.lost = f.random.binomial(t.count, f.background.on(t.links))
	}
	if f.lose(t, nil); t.lost > 0 {
		t.arrive()
	}
}

// alarm paces a response to trouble.
type alarm struct {
	raised bool
	wait   time.Duration
	next   api.Instant
}

// raise responds at once to new trouble. While it lasts, the waits double from first to last.
func (a *agent) raise(al *alarm, first, last time.Duration, respond func()) {
	if al.raised {
		return
	}
	al.raised = true
	a.atTick(max(0, al.next.Sub(a.fleet.now)), func() {
		if al.wait = min(2*al.wait, last); al.wait == 0 || a.fleet.now.Sub(al.next) > 2*first {
			al.wait = first
		}
		al.raised, al.next = false, a.fleet.now.Add(al.wait)
		respond()
	})
}
