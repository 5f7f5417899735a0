package sim

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// These are as in package sender.
const (
	followUpTime = 200 * time.Millisecond
	// Follow-ups add at most followUpShare to a sender's rate, and followUpBurst of it at once.
	followUpShare, followUpBurst = 0.35, 600 * time.Millisecond
	// One trace stands for this many follow-ups, for this long.
	followUpsPerTrace, traceStands = 12, 3 * time.Second
	// A chain ends with this many losses, or with two that are this share of its probes. Its way then has a rest.
	provenLosses, provenShare = 8, 0.002
	firstRest, lastRest       = 2 * time.Second, 64 * time.Second
)

// chain is the follow-ups that go back to one trace.
type chain struct {
	way                way
	grants, sent, lost int
	proven             bool
}

// way is a trace's key hops, or else its destination.
type way [longestPath]netip.Addr

type rest struct {
	length time.Duration
	until  api.Instant
}

func (a *agent) wayOf(t *train) (w way) {
	keyHops := a.routeTo(t.dst).KeyHops
	if keyHops == 0 {
		return way{t.dst.addr}
	}
	for i, hop := range t.path.Hops[:min(len(t.path.Hops), len(w))] {
		if keyHops&(1<<i) != 0 {
			w[i] = hop
		}
	}
	return w
}

// countLoss takes a receiver's word that a train lost probes.
func (a *agent) countLoss(t *train) {
	c, now := t.chain, a.shard.now
	if c == nil || c.proven {
		return
	}
	c.lost += t.lost
	c.proven = c.lost >= provenLosses || c.lost >= 2 && float64(c.lost) > provenShare*float64(c.sent)
	if r := a.rests[c.way]; c.proven && now >= r.until {
		if now.Sub(r.until) > 2*r.length {
			r.length = 0
		}
		r.length = min(max(2*r.length, firstRest), lastRest)
		a.rests[c.way] = rest{r.length, now.Add(r.length)}
	}
}

// followUp sends more probes on a traced train's five-tuple if the budget allows, and returns how many.
func (a *agent) followUp(after *train) int {
	f, c := a.shard, after.chain
	if c == nil {
		if c = (&chain{way: a.wayOf(after)}); f.now < a.rests[c.way].until {
			return 0
		}
	}
	trains := (min(a.plan.FollowUp, a.followUps.Burst()/2) + a.plan.Train - 1) / a.plan.Train
	if after.size-a.overhead >= rotation.LongFrom {
		trains = (trains + 3) / 4
	}
	if trains == 0 || c.proven || c.grants == followUpsPerTrace || f.now.Sub(after.path.At) > traceStands || !a.followUps.AllowN(f.now.Time(), trains*a.plan.Train) {
		return 0
	}
	c.grants++
	c.sent += trains * after.count
	f.cost.Retests += float64(trains * after.count)
	ticks := int(followUpTime / tick)
	perTick := (trains + ticks - 1) / ticks
	send := func(number, lost int) {
		f.after(tick*time.Duration(1+number/perTick), func() {
			a.retest(&train{flow: after.flow, count: after.count, size: after.size, large: after.large, path: after.path, chain: c}, lost)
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
