package veto

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// A witness is a harmed five-tuple.
type witness struct {
	*pool.Hit
	route route.Route
	// doubt is the time between the hit and its trace. If routes moved in it, the trace is wrong.
	doubt interval.Interval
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
	traced = pool.Spread(traced, mostWitnesses)
	slices.SortFunc(traced, func(a, b witness) int { return cmp.Compare(a.doubt.Until, b.doubt.Until) })
	return append(traced, pool.Spread(untraced, mostWitnesses)...)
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

// independent leaves out the witnesses that another fault may have harmed. It returns nil if the rest could be that fault's too,
// with traces that were made after routes had moved.
func (c *check) independent(all []witness, others []Claim) (own []witness) {
	rates := make([][infer.Classes]float64, len(others))
	for i := range others {
		rates[i] = others[i].rates()
	}
	theirs := func(w *witness, r route.Route) bool {
		chance := 0.0
		for i := range others {
			if o := &others[i]; o.During.Widen(time.Second).Meets(w.During()) {
				chance += rates[i][w.Class()] * o.reach(c.Fabric, r)
			}
		}
		return chance > 0 && slack*chance >= min(c.Rate, 1)*c.reach(c.Fabric, r)/2
	}
	var apart int
	var led moments
	for i := range all {
		switch w := &all[i]; {
		case c.Whole && c.Rate >= total && !w.route.Traced() && !c.surelyTheirs(w, others):
			apart++ // dead siblings share such trains, and only the counts show that it takes both
		case theirs(w, w.route):
			continue
		case theirs(w, w.route.Untraced()):
			led.add(w)
		default:
			apart++
		}
		own = append(own, all[i])
	}
	if apart < len(all) && led.n < shadowMoments && (apart < leastAvoiding || float64(apart) < avoidingShare*float64(len(all))) {
		return nil
	}
	return own
}

func (c *check) surelyTheirs(w *witness, others []Claim) bool {
	return slices.ContainsFunc(others, func(o Claim) bool { return o.Whole && o.reach(c.Fabric, w.route) >= route.Certain })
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

// A suspect is a site with how much of each witness's harm it could account for.
type suspect struct {
	site            route.Site
	traced, anyways []float64 // by the witness's trace, and without it
	total           float64   // of traced
}

// weigh allows a site to lose everything. One that few of a pair's trains cross still cannot account for losing most of them.
func (c *check) weigh(site route.Site) suspect {
	s := suspect{site: site}
	part := func(r route.Route) float64 {
		const least = 1e-6
		if c.reach(c.Fabric, r) == 0 {
			return 1 // it speaks no more against the suspect than against the claim
		}
		return min(slack*float64(c.Fabric.Crosses(site, r))/max(min(c.Rate, 1)*float64(c.Fabric.Crosses(c.Sites[0], r)), least), 1)
	}
	for i, w := range c.witnesses {
		s.traced, s.anyways = append(s.traced, part(w.route)), append(s.anyways, part(w.route.Untraced()))
		s.total += s.traced[i]
	}
	return s
}

// refuted reports whether too many of the witnesses went round all of some suspects for those to be the cause.
func (c *check) refuted(suspects ...suspect) bool {
	var byTopology, byTrace, traced float64
	var led, all moments
	for i := range c.witnesses {
		w, anyways, asTraced := &c.witnesses[i], 1.0, 1.0
		for _, s := range suspects {
			anyways, asTraced = max(anyways-s.anyways[i], 0), max(asTraced-s.traced[i], 0)
		}
		if byTopology += min(anyways, asTraced); w.route.Traced() {
			if traced++; asTraced > anyways {
				byTrace += asTraced - anyways
				led.add(w)
			}
			all.add(w)
		}
	}
	if float64(led.n) < max(leastAvoiding, avoidingMoments*float64(all.n)) {
		byTrace = 0
	}
	const mostNeeded = 0.6
	return byTopology+byTrace >= leastAvoiding+min(c.Noise, mostNeeded)*float64(len(c.witnesses)) && byTopology/float64(len(c.witnesses))+byTrace/max(traced, 1) >= min(avoidingShare+c.Noise, mostNeeded)
}
