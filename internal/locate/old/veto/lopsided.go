package veto

import (
	"math"
	"slices"

	"dropsight/internal/locate/old/survey"
	"dropsight/internal/locate/route"
)

// A fault harms the traffic across its site alike, so its witnesses are spread over the other sites as that traffic is.
// If most of them crossed one other site, or a few, which have far less of that traffic, the faults may well be there.
// This needs no loads, which are wrong while routes move, and wherever a heavier fault takes the trains.

// lopsided returns those of the suspects that the witnesses keep to: each that does so by itself, and two links that do together.
func (c *check) lopsided(suspects []suspect) (sites []route.Site) {
	traffic := c.surveysAcross()
	var parts []route.Site
	for _, s := range suspects {
		switch seen, due, odds := c.keepTo(traffic, s.site); {
		case seen > mostWitnessesFrom && odds > lopsidedFrom:
			sites = append(sites, s.site)
		case s.site.Kind == route.Link && seen > 2*due && seen > avoidingShare:
			parts = append(parts, s.site)
		}
	}
	parts = parts[:min(len(parts), mostPaired)]
	for i, a := range parts {
		for _, b := range parts[:i] {
			if seen, _, odds := c.keepTo(traffic, a, b); seen > bothWitnessesFrom && odds > 2*lopsidedFrom {
				sites = append(sites, a, b)
			}
		}
	}
	return sites
}

// surveysAcross returns the surveys that show how the claim's traffic is shared, as far as no larger fault takes it.
func (c *check) surveysAcross() (paths []*survey.Path) {
	f := c.Fabric
	for _, l := range f.Members(c.Sites[0]) {
		for _, p := range c.Surveys.Across(l) {
			if !p.Chosen && f.Crosses(c.Sites[0], p.Route) > 0 && !slices.ContainsFunc(c.larger, func(o Claim) bool { return o.reach(f, p.Route) > 0 }) {
				paths = append(paths, p)
			}
		}
	}
	return paths
}

// keepTo returns the share of the witnesses that crossed any of some sites, among those of which that is known; the share that is due;
// and the log of the odds against so many more. What is due is the larger of what the topology allows and what surveys have seen,
// since hashes may be polarized.
func (c *check) keepTo(traffic []*survey.Path, sites ...route.Site) (seen, due, odds float64) {
	f := c.Fabric
	crosses := func(r route.Route) (p float64) {
		for _, s := range sites {
			p += float64(f.Crosses(s, r))
		}
		return min(p, 1)
	}
	surveyed, crossing := 1.0, 0.5
	for _, p := range traffic {
		worth := c.Meter.Worth(p.Route.Src)
		surveyed, crossing = surveyed+worth, crossing+worth*crosses(p.Route)
	}
	var known, possible, crossed, allowed float64
	for _, w := range c.witnesses {
		r := w.route.Untraced()
		if p := crosses(w.route); p == 0 || p >= route.Certain || p > slack*crosses(r) {
			known, crossed = known+1, crossed+p
			if q := crosses(r); q > 0 {
				possible, allowed = possible+1, allowed+min(q/max(float64(f.Crosses(c.Sites[0], r)), 1e-6), 1)
			}
		}
	}
	seen, due = crossed/(known+1), crossing/surveyed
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
