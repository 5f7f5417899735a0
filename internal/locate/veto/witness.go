package veto

import (
	"cmp"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A witness is a harmed five-tuple.
type witness struct {
	*pool.Hit
	route route.Route
	// doubt is the time between the hit and its trace. If routes moved in it, the trace is wrong.
	doubt interval.Interval
}

// seenInUse reports whether a trace crossed the claim's likeliest site while it did most of its harm.
// If none did, it may have been out of use, and have got the hits that were traced just after routes came back to it.
func (c *check) seenInUse() bool {
	n := len(c.Hits)
	if n == 0 {
		return false
	}
	site, most := c.Sites[0], interval.Of(c.Hits[n/8].At, c.Hits[n-1-n/8].At)
	return slices.ContainsFunc(c.Fabric.Members(site), func(l topology.LinkID) bool { return len(c.Surveys.During(l, most)) > 0 }) ||
		slices.ContainsFunc(c.Hits, func(h *pool.Hit) bool {
			return h.Mapped() && h.Taken().Traced() && most.Holds(h.TakenBy().At) && c.took(h.Taken(), site)
		})
}

// starved reports whether the claim's traces may all be the baseline's. That is so if they are no more than that gives, most went unanswered,
// and a larger fault has hits from the same senders. It has then used up some switch's answers, and the unanswered may all have gone there.
func (c *check) starved() bool {
	var answered, open float64
	senders := map[route.EndID]bool{}
	for _, h := range c.Hits {
		switch {
		case c.Whole || !h.Mapped() || h.Retest:
		case h.Taken().Traced() && c.took(h.Taken(), c.Sites[0]):
			answered++
		case h.Path != nil && !c.took(h.Taken(), c.Sites[0]):
			open, senders[h.Route.Src] = open+1, true
		}
	}
	return answered < min(open, doubled*c.Usual) && slices.ContainsFunc(c.larger, func(o Claim) bool {
		return slices.ContainsFunc(pool.Spread(o.Hits, mostWitnesses), func(h *pool.Hit) bool { return senders[h.Route.Src] })
	})
}

// callWitnesses takes one hit of each five-tuple, the traced ones first, in the order in which their doubts end.
func (c *check) callWitnesses() []witness {
	var traced, untraced []witness
	heard := map[api.Tuple]bool{}
	for _, h := range c.Hits {
		if !h.Mapped() || h.Mixed || h.Whole() != c.Whole {
			continue
		}
		if last := len(c.spells) - 1; last >= 0 && h.At.Sub(c.spells[last].Until) < spellGap {
			c.spells[last] = c.spells[last].Join(h.During())
		} else {
			c.spells = append(c.spells, h.During())
		}
		if heard[h.Tuple] {
			continue
		}
		heard[h.Tuple] = true
		if r := h.Taken(); r.Traced() && !h.Unanswered && !c.Untraced {
			traced = append(traced, witness{h, r, interval.At(h.At).Join(interval.At(h.TakenBy().At))})
		} else {
			untraced = append(untraced, witness{Hit: h, route: r.Untraced()})
		}
	}
	c.heard = min(mostWitnesses/float64(max(len(traced), 1)), 1)
	traced = pool.Spread(traced, mostWitnesses)
	for i := range traced {
		if w := &traced[i]; c.lastedThrough(w.doubt) {
			w.doubt = interval.At(w.At)
		}
	}
	slices.SortFunc(traced, func(a, b witness) int { return cmp.Compare(a.doubt.Until, b.doubt.Until) })
	return append(traced, pool.Spread(untraced, mostWitnesses)...)
}

// lastedThrough reports whether a hole that spares most trains went on all through some time, with no sign of a route change.
// Its traces come seconds late, but they are not in doubt then: had routes left it, the loss would have stopped.
func (c *check) lastedThrough(v interval.Interval) bool {
	return c.Whole && c.Rate < total && c.Settled &&
		slices.ContainsFunc(c.spells, func(spell interval.Interval) bool { return spell.Holds(v.From) && spell.Holds(v.Until) })
}

// moments counts the route changes that it would take to make all of some traces wrong. They come in the order in which their doubts end.
type moments struct {
	n     int
	until api.Instant
}

func (m *moments) add(w *witness) {
	if w.doubt.From > m.until {
		m.n, m.until = m.n+1, w.doubt.Until
	}
}

// rates returns the chance that a claim's fault gives a train a hit of each class.
func (c *Claim) rates() (rates [infer.Classes]float64) {
	some := pool.Spread(c.Hits, mostWitnesses)
	for _, h := range some {
		rates[h.Class()] += min(c.Rate, 1) / float64(len(some))
	}
	return rates
}

// reach returns the chance that a route crosses the likeliest of a claim's sites.
func (c *Claim) reach(f *route.Fabric, r route.Route) (p float64) {
	for _, s := range c.Sites[:min(len(c.Sites), mostPaired)] {
		p = max(p, float64(f.Crosses(s, r)))
	}
	return p
}

// fresh reports whether a witness was traced just after its hit.
func (w *witness) fresh() bool { return w.route.Traced() && w.doubt.Length() < freshWithin }

// freshlyTraced counts the witnesses whose fresh traces show whether they crossed a site.
func (c *check) freshlyTraced(s suspect) (n int) {
	for i := range c.witnesses {
		if p := s.crossed[i].traced; (p == 0 || p >= route.Certain) && c.witnesses[i].fresh() {
			n++
		}
	}
	return n
}

// refuted reports whether too many of the witnesses went round all of some suspects for those to be the cause.
func (c *check) refuted(suspects ...suspect) bool {
	var byTopology, byTrace, traced, open float64 // open are those whose traces do not say
	crossed := c.Whole
	var led, all moments
	anyTrace := c.Whole || c.freshlyTraced(suspects[0]) < enoughFresh
	for i := range c.witnesses {
		w, anyways, asTraced := &c.witnesses[i], 1.0, 1.0
		for k := range suspects {
			part := suspects[k].parts[i]
			anyways, asTraced = max(anyways-part.anyways, 0), max(asTraced-part.traced, 0)
		}
		byTopology += min(anyways, asTraced)
		if !c.Whole && !w.route.Traced() && w.Path != nil && w.Path.Asked != 0 {
			open++
		}
		if w.route.Traced() && (anyTrace || w.fresh()) {
			switch {
			case asTraced > anyways:
				traced, byTrace = traced+1, byTrace+asTraced-anyways
				led.add(w)
			case c.Whole || slices.ContainsFunc(suspects, func(s suspect) bool { return s.crossed[i].traced >= total }):
				traced, crossed = traced+1, true
			default:
				open++
				continue
			}
			all.add(w)
		}
	}
	// A switch that has many hits stops answering, so traces lean to the others. It answers some, though.
	if crossed || led.n <= leastAvoiding {
		traced += open
	}
	if float64(led.n) < max(leastAvoiding, avoidingMoments*float64(all.n)) {
		byTrace = 0
	}
	const mostNeeded = 0.6
	// The baseline's hits are few to a switch, so all of them get their traces, where the fault's do not.
	noise := max(min(c.Noise, mostNeeded)*float64(len(c.witnesses)), mostNeeded*min(c.Usual*c.heard, traced))
	return byTopology+byTrace >= leastAvoiding+noise && byTopology/float64(len(c.witnesses))+byTrace/max(traced, 1) >= min(avoidingShare+c.Noise, mostNeeded)
}
