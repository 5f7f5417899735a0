package loop

import (
	"math"
	"slices"

	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// mayPickPairs reports whether the fault could as well be in a switch, and harm only some pairs of hosts.
// A few witnesses may all be such pairs by chance. That takes other hits through the switch, and shows only in heavy loss.
func (tr *trial) mayPickPairs() bool {
	var short, trains float64
	harmed := slices.DeleteFunc(slices.Clone(tr.witnesses), func(s sample) bool { return s.short == 0 })
	for _, s := range harmed {
		short, trains = short+s.short, trains+s.trains
	}
	if short/trains < heavyFrom*floorRate*tr.trainLength {
		return false
	}
	return slices.ContainsFunc(harmed[0].sites, func(site route.Site) bool {
		return site.Kind == route.Switch && !slices.ContainsFunc(harmed, func(s sample) bool { return !slices.Contains(s.sites, site) }) &&
			tr.harmsOthers(site) && tr.againstPairs(site, short/trains) < overPairs
	})
}

// harmsOthers reports whether there have just been hits through a switch that kept off the place.
func (tr *trial) harmsOthers(site route.Site) bool {
	others := map[*pool.Hit]bool{}
	for _, link := range tr.Fabric.Members(site) {
		for _, h := range tr.links[link].hits {
			if tr.now.Sub(h.At) < SpellGap && tr.oddsAt(link, h.At) >= tr.bar && tr.Fabric.Crosses(route.LinkSite(tr.link), h.Route) == 0 {
				others[h] = true
			}
		}
	}
	return len(others) >= leastHarmed
}

// againstPairs returns the odds against the witnesses' pairs being harmed, and the controls' spared, by the luck of the draw.
func (tr *trial) againstPairs(site route.Site, rate float64) (odds float64) {
	const sure = 3 // trains that were due to be harmed
	var pairs [2]map[[2]route.EndID]bool
	for i, samples := range [...][]sample{tr.witnesses, tr.controls} {
		pairs[i] = map[[2]route.EndID]bool{}
		for _, s := range samples {
			if slices.Contains(s.sites, site) && (i == 0 && s.short > 0 || i == 1 && s.short == 0 && rate*s.trains >= sure) {
				pairs[i][[2]route.EndID{s.Route.Src, s.Route.Dst}] = true
			}
		}
	}
	for _, some := range pairs {
		if n := float64(len(some)); n > 0 {
			odds -= n * math.Log(n/float64(len(pairs[0])+len(pairs[1])))
		}
	}
	return odds
}
