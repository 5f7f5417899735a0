package locate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

const maxWitnesses = 8

// A run is the hits that one fault has to itself.
type run struct {
	sites []site
	hits  []*hit
	rate  float64 // with the hits that it shares, if known
}

// rateAt is how likely the run's fault is to hit a probe at t: its own rate, times the chance that it would go so long without a hit.
func (r run) rateAt(f *fabric, t api.Instant) float64 {
	if len(r.hits) == 0 {
		return 0
	}
	w, n := extent(r.hits), float64(len(r.hits))
	lull := max(w.from.Sub(t), t.Sub(w.until), 0)
	return max(n/f.exposure(r.sites[0], w), r.rate) * math.Pow(1+lull.Seconds()/(w.length()+grain).Seconds(), -n)
}

// fromStart returns own's hits from its fault's first on. Those before the first that only it can have caused may be
// a neighbouring fault's, which had just ended or was yet to begin. Each goes to the likelier, wherever it is now.
func (l *Locator) fromStart(p *pool, own run, others []run) []*hit {
	at, from := own.sites[0], own.hits[0].At
	reach := window{from.Add(-2 * time.Second), from - 1}
	crosses := func(h *hit) bool { return h.likely.weight(at) >= certain }
	var earlier []*hit
	for _, listed := range p.entries(at, reach) {
		earlier = append(earlier, listed.hit)
	}
	// A neighbour with nothing but warnings to itself may only be holding probes up.
	others = filter(others, func(r run) bool {
		return slices.ContainsFunc(r.hits, func(h *hit) bool { return !h.warning && !crosses(h) })
	})
	for _, n := range l.episodes.all {
		sp := n.spanNear(partial, reach, 0)
		if sp != nil && n.convicted && len(n.sites) > 0 && p.channel == partial && sp.perSecond() <= heavyPace && !slices.Contains(n.sites, at) {
			earlier = append(earlier, n.hitsIn(partial, reach)...)
			others = append(others, run{n.sites, filter(n.hitsIn(partial, sp.window), func(h *hit) bool { return !crosses(h) }), sp.rate()})
		}
	}
	earlier = filter(earlier, func(h *hit) bool { return crosses(h) && !h.warning })
	slices.SortStableFunc(earlier, byTime)
	otherwise := func(h *hit) (rate float64) {
		for _, other := range others {
			rate += other.rateAt(l.fabric, h.At) * h.likely.weight(other.sites[0])
		}
		return rate
	}
	if sure := slices.IndexFunc(own.hits, func(h *hit) bool { return 100*otherwise(h) < own.rateAt(l.fabric, h.At) }); sure > 0 {
		earlier, own.hits = append(earlier, own.hits[:sure]...), own.hits[sure:]
	}
	for _, h := range slices.Backward(earlier) {
		if own.rateAt(l.fabric, h.At) > max(p.measured, cleanRate)+otherwise(h) {
			own.hits = slices.Concat([]*hit{h}, own.hits)
		}
	}
	return own.hits
}

// backdate gives e, once its one site is known, the earlier hits that are its.
func (l *Locator) backdate(e *episode) {
	own := e.hitsIn(e.channel, e.window())
	if len(own) == 0 || len(e.sites) != 1 {
		return
	}
	p := l.pools[e.channel]
	for _, h := range slices.Backward(l.fromStart(p, run{sites: e.sites, hits: own}, nil)) {
		if h.owner != e {
			l.take(p, e, e.addSpan(span{window: h.window(), channel: h.channel, load: e.spans[0].load, usual: e.spans[0].usual}), h)
		}
	}
}

// leadTimes says how long before its first loss e's fault was switched on: the best estimate, and the 99% bound.
func (e *episode) leadTimes() (likely, most time.Duration) {
	first := slices.MinFunc(e.spans, func(a, b *span) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(b.trains, a.trains)) })
	if first.load == 0 { // only its own pace is known
		first = &span{window: first.window, trains: float64(e.trains), load: minLoad}
	}
	if first.trains < 2 {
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

func seconds(s float64) time.Duration {
	return time.Duration(min(s, Memory.Seconds()) * float64(time.Second))
}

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
		if wall.Year() < 1000 || len(witnesses) == maxWitnesses || slices.ContainsFunc(witnesses, func(w api.Witness) bool { return w.Receiver == receiver }) ||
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
