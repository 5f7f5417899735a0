package veto

import (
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

// picksTuples reports whether a hole takes a few trains of each pair that has much of the site's traffic. A small fleet has few such pairs.
func (c *check) picksTuples() bool {
	const several, few, tuplesEach = 3, 0.25, 8
	return c.Whole && c.Rate < few && c.pairs >= several && len(c.witnesses) >= tuplesEach*c.pairs && !c.picksPairs()
}

// othersHarmed counts, by pair of hosts, the hits like the claim's that crossed a site and kept off the claim, but for those that are accounted for.
func (c *check) othersHarmed(s route.Site, accounted func(*pool.Hit) bool) map[pair]float64 {
	nearby, rates, apart, hits := pool.Spread(c.Nearby, mostNearby), c.rates(), c.apartFrom(s), map[pair]float64{}
	for _, h := range nearby {
		if !h.Mapped() || h.Retest || apart[h.Owner] || rates[h.Class()] <= avoidingShare*min(c.Rate, 1) {
			continue
		}
		r := h.Taken()
		if c.Fabric.Crosses(s, r) >= total && c.reach(c.Fabric, r) == 0 && !c.behindOutage(r) && !c.onWayBack(r, s) && !accounted(h) {
			hits[pairOf(r)] += float64(len(c.Nearby)) / float64(len(nearby))
		}
	}
	return hits
}

// harmsOthers reports whether other pairs of hosts came to harm across a site, as the claim's did.
func (c *check) harmsOthers(s route.Site) bool {
	const part = 0.25 // of the hits that each of the claim's pairs has; the baseline gives a pair one at most
	const stray = 0.1 // of all of the claim's hits
	others, pairs, all := c.othersHarmed(s, c.accounted), 0, 0.0
	for _, hits := range others {
		if all += hits; hits >= part*float64(len(c.Hits))/float64(c.pairs) {
			pairs++
		}
	}
	if c.Whole && (c.Rate >= total || all >= stray*float64(len(c.Hits))) {
		pairs = len(others) // the baseline takes no train whole
	}
	return pairs >= leastAvoiding
}

// harmedBeside reports whether the traffic that would clear a site came to so much harm that it cannot.
func (c *check) harmedBeside(s route.Site) bool {
	const least = 8
	if c.Whole {
		return false
	}
	all := 0.0
	for _, hits := range c.othersHarmed(s, func(h *pool.Hit) bool { // by another finding, or by a trace that is out of date
		return h.Owner != 0 && h.Owner != c.witnesses[0].Owner || c.reach(c.Fabric, h.Route.Untraced()) > 0 || c.accounted(h)
	}) {
		all += hits
	}
	return all >= least+avoidingShare*float64(len(c.Hits))+c.Background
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
