package loop

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// mayPickPairs reports whether the fault could as well be in a switch, and harm all pairs of hosts there or only some.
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
		if site.Kind != route.Switch || slices.ContainsFunc(harmed, func(s sample) bool { return !slices.Contains(s.sites, site) }) {
			return false
		}
		own, _ := pairsAt(harmed, site, 0)
		others, spared := pairsAt(tr.controls, site, short/trains)
		if others >= leastHarmed && others >= spared/2 { // the switch is at fault, whatever else is
			return true
		}
		return (others > 0 || tr.harmsOthers(site)) && luck(own+others, spared)-luck(others, spared) < overPairs
	})
}

// harmsOthers reports whether there have lately been hits through a switch that kept off the place.
func (tr *trial) harmsOthers(site route.Site) bool {
	const lately = 5 * time.Second // a worse fault may have hidden them since
	others := map[*pool.Hit]bool{}
	for _, link := range tr.Fabric.Members(site) {
		for _, h := range tr.links[link].hits {
			if tr.now.Sub(h.At) < lately && tr.oddsAt(link, h.At) >= tr.bar && tr.Fabric.Crosses(route.LinkSite(tr.link), h.Route) == 0 {
				others[h] = true
			}
		}
	}
	return tr.independent(slices.Collect(maps.Keys(others))) >= leastHarmed
}

// independent counts hits that kept off the place. Those that only their traces keep off it count once for each change
// of routes that it would take to make those wrong: a cable that comes back moves all that are yet to be traced.
func (tr *trial) independent(hits []*pool.Hit) (n int) {
	var doubts []interval.Interval
	for _, h := range hits {
		if h.Path == nil || tr.Fabric.Crosses(route.LinkSite(tr.link), h.Route.Untraced()) == 0 {
			n++
		} else {
			doubts = append(doubts, interval.At(h.At).Join(interval.At(h.Path.At)))
		}
	}
	slices.SortFunc(doubts, func(a, b interval.Interval) int { return cmp.Compare(a.Until, b.Until) })
	var changed api.Instant
	for _, doubt := range doubts {
		if doubt.From > changed {
			n, changed = n+1, doubt.Until
		}
	}
	return n
}

// pairsAt counts the pairs of hosts whose samples through a switch lost at about a rate, and those that were sure to and did not.
func pairsAt(samples []sample, site route.Site, rate float64) (harmed, spared float64) {
	const sure = 3 // trains that were due to be harmed
	pairs := map[[2]route.EndID]bool{}
	for _, s := range samples {
		pair, due := [2]route.EndID{s.Route.Src, s.Route.Dst}, rate*s.trains
		if alike := s.short > 0 && s.short >= due/2; slices.Contains(s.sites, site) && (alike || due >= sure) {
			pairs[pair] = pairs[pair] || alike
		}
	}
	for _, alike := range pairs {
		if alike {
			harmed++
		}
	}
	return harmed, float64(len(pairs)) - harmed
}

// luck returns the odds against a switch's picking just these pairs, at the share that suits it best.
func luck(picked, spared float64) (odds float64) {
	for _, n := range [...]float64{picked, spared} {
		if n > 0 {
			odds -= n * math.Log(n/(picked+spared))
		}
	}
	return odds
}
