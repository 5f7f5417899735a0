package sim

import (
	"time"

	"dropsight/internal/api"
)

const firstRetest, lastRetest = 250 * time.Millisecond, 4 * time.Second

// retestPanel sends a train like the given one on each five-tuple whose path the agent knows, as often as the alarm allows.
func (a *agent) retestPanel(like *train) {
	a.raise(&a.retesting, firstRetest, lastRetest, func() {
		if a.strained() {
			return
		}
		for _, s := range a.panel {
			a.shard.cost.Retests += float64(like.count)
			a.retest(&train{flow: s.flow, count: like.count, size: like.size, large: like.large, before: s.path}, 0)
		}
	})
}

// retest sends a train outside the rotation. lost is what the background is known to take, or 0 if that is yet to be drawn.
func (a *agent) retest(t *train, lost int) {
	f := a.shard
	if !a.running() {
		return
	}
	t.retest, t.lost = true, lost
	if t.send(f.now); lost == 0 {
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
	a.atTick(max(0, al.next.Sub(a.shard.now)), func() {
		if al.wait = min(2*al.wait, last); al.wait == 0 || a.shard.now.Sub(al.next) > 2*first {
			al.wait = first
		}
		al.raised, al.next = false, a.shard.now.Add(al.wait)
		respond()
	})
}
