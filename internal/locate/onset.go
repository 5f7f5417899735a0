package locate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

const maxWitnesses = 8

// firstLoss is when v's fault first did harm. That is the start of its excess, unless the
// background is so low that even a hit well before that is more likely the fault's.
func (l *Locator) firstLoss(p *pool, v *verdict) api.Instant {
	const reach, chance = 2 * time.Second, 0.005
	first := v.from
	hits, probes := p.during(window{first.Add(-reach), first})
	usual := max(p.standing[l.fabric.level(v.leader)], worst(hits, probes, 0, 0)/2) * l.fabric.load(v.leader, first)
	for _, e := range slices.Backward(p.entries(v.leader, window{first.Add(-reach), first - 1})) {
		if e.weight >= certain && !v.others[e.hit] && usual*first.Sub(e.at).Seconds() < chance {
			first = e.at
		}
	}
	return first
}

// leadTimes says how long before its first loss e's fault was switched on: the best estimate, and the 99% bound.
func (e *episode) leadTimes() (likely, most time.Duration) {
	first := slices.MinFunc(e.spans, func(a, b *span) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(b.trains, a.trains)) })
	if first.trains < 2 || first.load == 0 {
		return 0, 0
	}
	perSecond, usual := first.perSecond(), first.usual*first.load
	// Waiting times are exponential, but their rate is known only from the hits so far.
	n := first.trains - 1
	waits := n * (math.Pow(0.004, -1/n) - 1)
	// Background hits blur the edge: each second further back costs less evidence.
	drift := perSecond - usual*math.Log1p(perSecond/max(usual, 1e-9))
	likely = min(seconds(3/perSecond), 45*time.Millisecond)
	most = max(seconds(waits/max(drift, perSecond/8)), likely) + grain/2
	if len(e.spans) > 2 { // a fault that comes in bursts may have begun in a lull
		most += 5 * e.window().length() / time.Duration(len(e.spans))
	}
	return likely, most
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// witnesses times e's start on the clocks of the first receivers that it harmed.
func (l *Locator) witnesses(e *episode) (witnesses []api.Witness) {
	first := e.window().from
	if b := e.before; b != nil && len(b.Witnesses) > 0 && b.From.Sub(first) < time.Millisecond {
		return b.Witnesses
	}
	likely, most := e.leadTimes()
	add := func(receiver string, at api.Instant, wall time.Time) {
		const drifted = 20 * time.Second // by then a poor clock is 10 ms off
		between := window{first, max(first, at)}
		if len(witnesses) == maxWitnesses || slices.ContainsFunc(witnesses, func(w api.Witness) bool { return w.Receiver == receiver }) ||
			at > first && l.hosts.had(receiver, api.ClockJump, between.widen(grain)) || len(witnesses) > 0 && between.length() > drifted {
			return
		}
		loss := wall.Add(first.Sub(at))
		witnesses = append(witnesses, api.Witness{Receiver: receiver, FirstLoss: loss, Onset: loss.Add(-likely), OnsetEarliest: loss.Add(-most)})
	}
	for _, h := range e.hits {
		add(h.receiver, h.At, h.Wall)
	}
	for _, s := range e.silent {
		if s.agent != "" {
			add(s.agent, s.At, s.Wall)
		}
	}
	return witnesses
}
