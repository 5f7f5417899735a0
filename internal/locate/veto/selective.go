package veto

import (
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// The search takes a fault to harm all traffic across its site alike. These tests show that one does not.

type pair struct{ src, dst route.EndID }

func pairOf(r route.Route) pair { return pair{r.Src, r.Dst} }

func pairsOf(witnesses []witness) int {
	pairs := map[pair]bool{}
	for _, w := range witnesses {
		pairs[pairOf(w.route)] = true
	}
	return len(pairs)
}

// picksPairs reports whether the fault harms only some pairs of hosts: those that were hit were hit again and again,
// and yet they have little of the site's traffic.
func (c *check) picksPairs() bool {
	type visits struct {
		n    int
		last api.Instant
	}
	f, load := c.Fabric, c.Meter.PresumedAt(c.During.Middle())
	hit, all, once, traffic := map[pair]visits{}, 0.0, 0.0, 0.0
	for _, h := range c.Hits {
		if !h.Mapped() || h.Retest || h.Mixed {
			continue
		}
		v := hit[pairOf(h.Route)]
		switch w := h.Route.Way; {
		case h.At.Sub(v.last) < spellGap:
			continue
		case v.n == 0:
			once++
			traffic += load.Between(w.From, w.To) / float64(len(f.Racks[w.From].Ends)*len(f.Racks[w.To].Ends)) * float64(f.Crosses(c.Sites[0], h.Route.Untraced()))
		case v.n == 1:
			once--
		}
		hit[pairOf(h.Route)], all = visits{v.n + 1, h.At}, all+1
	}
	due := 1 - (once+2)/(all+2) // the share of an even fault's traffic that is between those pairs (Good and Turing)
	return due > 0.5 && traffic < due*load.Through(c.Sites[0])/2
}

// concentrated reports whether most witnesses crossed a site, and far more than the claim's traffic does.
// That share is the larger of what the topology allows and what surveys have seen, since hashes may be polarized.
func (c *check) concentrated(s route.Site) bool {
	f, surveyed, crossing := c.Fabric, 1.0, 0.5
	for _, l := range f.Members(c.Sites[0]) {
		for _, p := range c.Surveys.Across(l) {
			if !p.Chosen && f.Crosses(c.Sites[0], p.Route) > 0 && !slices.ContainsFunc(c.larger, func(o Claim) bool { return o.reach(f, p.Route) > 0 }) {
				surveyed, crossing = surveyed+1, crossing+float64(f.Crosses(s, p.Route))
			}
		}
	}
	var known, crossed, allowed float64
	for _, w := range c.witnesses {
		if p, r := f.Crosses(s, w.route), w.route.Untraced(); w.route.Traced() || p == 0 || p >= route.Certain {
			known, crossed = known+1, crossed+float64(p)
			allowed += min(float64(f.Crosses(s, r)/max(f.Crosses(c.Sites[0], r), 1e-6)), 1)
		}
	}
	seen, due := crossed/(known+1), crossing/surveyed
	if allowed < route.Certain*known {
		due = max(due, allowed/known)
	} else {
		known *= surveyed / (known + surveyed) // the topology does not say, so both shares are drawn
	}
	return seen > max(mostWitnessesFrom, due) && known*(seen*math.Log(seen/due)+(1-seen)*math.Log((1-seen)/(1-due))) > concentratedFrom
}

// harmsOthers reports whether trains that crossed a site and kept off the claim came to harm like the claim's.
func (c *check) harmsOthers(s route.Site) bool {
	rates, pairs, apart := c.rates(), map[pair]bool{}, c.apartFrom(s)
	for _, h := range pool.Spread(c.Nearby, mostNearby) {
		if !h.Mapped() || h.Retest || apart[h.Owner] || rates[h.Class()] <= avoidingShare*min(c.Rate, 1) {
			continue
		}
		r := h.Taken()
		if c.reach(c.Fabric, r) == 0 && c.Fabric.Crosses(s, r) >= total && !c.behindOutage(r) && !c.onWayBack(r, s) {
			pairs[pairOf(r)] = true
		}
	}
	return len(pairs) >= leastAvoiding
}

// masked reports whether a route probably crosses another fault, which is too heavy for it to show the claim's.
func (c *check) masked(r route.Route) bool {
	return c.crossesOther(r, func(o *Claim) bool { return o.Rate > min(c.Rate, 1)/2 })
}

// behindOutage reports whether a route probably crosses another fault that takes whole trains, and it or the claim's takes nearly all.
func (c *check) behindOutage(r route.Route) bool {
	return c.Whole && c.crossesOther(r, func(o *Claim) bool { return o.Whole && max(o.Rate, c.Rate) >= total })
}

func (c *check) crossesOther(r route.Route, counts func(*Claim) bool) bool {
	crosses := func(o Claim) bool { return counts(&o) && c.Fabric.Crosses(o.Sites[0], r) >= total }
	return slices.ContainsFunc(c.larger, crosses) || slices.ContainsFunc(c.peers, crosses)
}
