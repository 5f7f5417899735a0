package veto

import (
	"math"
	"slices"

	"dropsight/internal/locate/route"
)

// A fault harms the traffic across its site alike, so its witnesses are spread over the other sites as that traffic is.
// If most of them crossed one other site, or a few, which have far less of that traffic, the faults may well be there.
// This needs no loads, which are wrong while routes move, and wherever a heavier fault takes the trains.

// lopsided returns those of the suspects that the witnesses keep to: each that does so by itself, and two links that do together.
func (c *check) lopsided(suspects []suspect) (sites []route.Site) {
	traffic := c.surveysAcross()
	var parts []suspect
	for _, s := range suspects {
		switch seen, due, odds := c.keepTo(traffic, avoidingShare, s); {
		case seen > mostWitnessesFrom && odds > lopsidedFrom:
			sites = append(sites, s.site)
		case s.site.Kind == route.Link && seen > 2*due && seen > avoidingShare:
			parts = append(parts, s)
		}
	}
	parts = parts[:min(len(parts), mostPaired)]
	for i, a := range parts {
		for _, b := range parts[:i] {
			seen, _, odds := c.keepTo(traffic, bothWitnessesFrom, a, b)
			if seen > bothWitnessesFrom && odds > 2*lopsidedFrom {
				sites = append(sites, a.site, b.site)
			}
		}
	}
	return sites
}

// A sample is a survey's route, with how much it counts.
type sample struct {
	route route.Route
	worth float64
}

// surveysAcross returns the surveys that show how the claim's traffic is shared, as far as no larger fault takes it.
func (c *check) surveysAcross() (traffic []sample) {
	f := c.Fabric
	for _, l := range f.Members(c.Sites[0]) {
		for _, p := range c.Surveys.Across(l) {
			if !p.Chosen && f.Crosses(c.Sites[0], p.Route) > 0 && !slices.ContainsFunc(c.larger, func(o Claim) bool { return o.reach(f, p.Route) > 0 }) {
				traffic = append(traffic, sample{p.Route, c.Meter.Worth(p.Route.Src)})
			}
		}
	}
	return traffic
}

// keepTo returns the share of the witnesses that crossed any of some suspects, among those of which that is known;
// the share that is due; and the log of the odds against so many more. What is due is the larger of what the topology
// allows and what surveys have seen, since hashes may be polarized. A share up to least is not worth that comparison.
func (c *check) keepTo(traffic []sample, least float64, suspects ...suspect) (seen, due, odds float64) {
	var known, possible, crossed, allowed float64
	for i := range c.witnesses {
		var p, q float64 // by its trace, and without it
		for k := range suspects {
			chances := suspects[k].crossed[i]
			p, q = p+float64(chances.traced), q+float64(chances.anyways)
		}
		if p, q = min(p, 1), min(q, 1); p == 0 || p >= route.Certain || p > slack*q {
			known, crossed = known+1, crossed+p
			if q > 0 {
				possible, allowed = possible+1, allowed+min(q/max(float64(c.onClaim[i].anyways), 1e-6), 1)
			}
		}
	}
	if seen = crossed / (known + 1); seen <= least {
		return seen, 1, 0
	}
	surveyed, crossing := 1.0, 0.5
	for _, t := range traffic {
		p := 0.0
		for k := range suspects {
			p += float64(c.Fabric.Crosses(suspects[k].site, t.route))
		}
		surveyed, crossing = surveyed+t.worth, crossing+t.worth*min(p, 1)
	}
	due = crossing / surveyed
	if allowed < route.Certain*possible {
		due = max(due, allowed/known)
	} else {
		known *= surveyed / (known + surveyed) // the topology does not say, so both shares are drawn
	}
	if seen <= due {
		return seen, due, 0
	}
	return seen, due, known * (seen*math.Log(seen/due) + (1-seen)*math.Log((1-seen)/(1-due)))
}
