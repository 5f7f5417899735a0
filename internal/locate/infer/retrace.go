package infer

import (
	"slices"
	"time"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// A Retrace is the path of a five-tuple after it lost a train whole, and those of others of the same hosts at that moment.
type Retrace struct {
	Route    route.Route
	Controls []route.Route
}

// aftermath is the cost of what traces showed just after one of the times that a site is said to have lost whole trains.
func (s *search) aftermath(f *fault, r run) float64 {
	if !s.hole(f) {
		return 0
	}
	return s.bypassed(f, r) + s.stillInUse(f, r)
}

// bypassed is the cost of the lost five-tuples that went round a site, while their controls crossed it.
// A five-tuple keeps its path unless routes move, and they cannot have moved off a site that is still in use.
// They may have moved for another reason, so all of them count for no more than that.
func (s *search) bypassed(f *fault, r run) (cost float64) {
	const each, moved = 3, 9
	crosses := func(r route.Route) bool { return s.Fabric.Crosses(f.site, r) > 0 }
	for i := r.lo; i <= r.hi; i++ {
		e := &f.entries[i]
		again := s.Hits[e.hit].Retrace
		if again == nil || e.stray {
			continue
		}
		switch own := f.harm(e) / (s.intensity[e.hit] + f.harm(e)); {
		case crosses(again.Route):
			cost -= own // a few of its hits may be another fault's
		case slices.ContainsFunc(again.Controls, crosses):
			cost += each * own
		}
	}
	return min(max(cost, 0), moved)
}

// stillInUse is the cost of a cable between switches that worked as soon as its loss had ended. Most such losses end because routes have moved.
func (s *search) stillInUse(f *fault, r run) float64 {
	const soon, cameBack = 400 * time.Millisecond, 5
	end := s.times(f, r).Until
	if f.site.Kind != route.Cable || s.Fabric.HostLink(f.site.Link) || s.Exposure.Crossed(f.site, interval.Of(end.Add(interval.Grain), end.Add(soon))) == 0 {
		return 0
	}
	return cameBack
}

// shed gives the times of a fault that traces speak most against to the best of the sites. If all are alike, it returns false.
// The first fault to be fitted takes every spell that it can, and no second one would pay beside it.
func (s *search) shed(f *fault, sites []route.Site) bool {
	if len(f.on) < 2 || !s.hole(f) {
		return false
	}
	s.remove(f)
	costs := make([]float64, len(f.on))
	for i, r := range f.on {
		costs[i] = s.aftermath(f, r)
	}
	rest, least := &fault{column: f.column}, slices.Min(costs)
	for i, r := range f.on {
		if costs[i] < least+s.Margin/2 {
			rest.on = append(rest.on, r)
		}
	}
	if len(rest.on) == len(f.on) {
		s.add(f)
		return false
	}
	s.fitRates(rest)
	s.price(rest)
	s.add(rest)
	s.grow(sites, rest)
	if i := slices.IndexFunc(s.faults, func(g *fault) bool { return g.site == f.site }); i >= 0 { // another site may suit the rest better now
		s.remove(s.faults[i])
		s.grow(sites, nil)
	}
	return true
}
