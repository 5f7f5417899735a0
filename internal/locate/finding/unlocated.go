package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// placedElsewhere reports whether the latest harm that the topology cannot place is that of faults which have a place:
// it is a misplaced host's, and their links are on the ways that its trains really took.
func (t *Tracker) placedElsewhere(f *finding) bool {
	const latest, nearlyAll = 64, 0.8
	if f.why != outOfDate || f.kind != api.Loss || t.TrueWay == nil || len(f.hits) == 0 {
		return false
	}
	hits := f.hits[max(0, len(f.hits)-latest):]
	causes := slices.DeleteFunc(slices.Clone(t.all), func(g *finding) bool {
		return g.kind != f.kind || g.Published == "" || g.Published == api.Withdrawn || f.critical && !g.critical || !g.resembles(hits)
	})
	var all, explained [2]float64 // without and with a trace
	for _, h := range filter(hits, (*pool.Hit).Mapped) {
		way, known := t.TrueWay(h)
		side := 0
		if known && way.Traced() {
			side = 1
		}
		if all[side]++; known && slices.ContainsFunc(causes, func(g *finding) bool {
			return g.span(reportLag).Holds(h.At) && slices.ContainsFunc(g.links, func(l topology.LinkID) bool { return way.Way.P(l) > 0 })
		}) {
			explained[side]++
		}
	}
	return explained[0]+explained[1] > nearlyAll*float64(len(hits)) && explained[1] >= nearlyAll*all[1]
}

// betweenOthers reports whether hits came after a finding's harm, and mostly spare the few hosts or racks that it kept to.
func (f *finding) betweenOthers(hits []*pool.Hit) bool {
	const most, hitsEach = 256, 4
	own := spread(filter(f.hits, (*pool.Hit).Mapped), most)
	if len(own) == 0 || hits[len(hits)/4].At.Sub(f.total.during.Until) < loop.SpellGap {
		return false
	}
	for by := route.ToRack; by <= route.FromEnd; by++ {
		harmed := map[route.Scope]bool{}
		for _, h := range own {
			harmed[h.Route.Scope(by)] = true
		}
		if hitsEach*len(harmed) <= len(own) && 2*count(hits, func(h *pool.Hit) bool { return harmed[h.Route.Scope(by)] }) < len(hits) {
			return true
		}
	}
	return false
}
