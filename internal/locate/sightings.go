package locate

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// sightings is what traces have shown of the fabric's health:
// when each link carried traffic, which switches answer, and some five-tuples that came to no harm.
type sightings struct {
	times   [][]api.Instant // by link, in order
	clean   [][]*api.Survey // by link, the latest
	answers []bool          // by device: it has answered a trace
}

const (
	maxSightings = 256
	maxClean     = 12
)

func newSightings(t *topology.Topology) *sightings {
	return &sightings{
		times:   make([][]api.Instant, len(t.Links)),
		clean:   make([][]*api.Survey, len(t.Links)),
		answers: make([]bool, len(t.Devices)),
	}
}

// note records a trace, whose route is r. survey is nil if its five-tuple was hit. If the train was lost whole,
// the trace may be pieced together across a route change without saying so.
func (s *sightings) note(f *fabric, r route, p *api.Path, survey *api.Survey, whole bool) {
	for _, hop := range p.Hops {
		if d, ok := f.Owner(hop); ok {
			s.answers[d] = true
		}
	}
	answered := lastAnswer(p)
	for i, c := range r {
		if f.isSwitch(c.site) || c.weight < certain {
			continue
		}
		if f.hops(r[:i]) <= answered && !p.Pieced && !whole {
			s.sight(topology.LinkID(c.site), p.At)
		}
		if survey != nil {
			s.clean[c.site] = appendBounded(s.clean[c.site], survey, maxClean)
		}
	}
}

func (s *sightings) sight(l topology.LinkID, at api.Instant) {
	if s.alive(l, window{at, at}) {
		return
	}
	times := s.times[l]
	if len(times) == maxSightings {
		times = times[1:]
	}
	i, _ := slices.BinarySearch(times, at)
	s.times[l] = slices.Insert(times, i, at)
}

// count is the number of separate times that a trace got across l during w.
func (s *sightings) count(l topology.LinkID, w window) int {
	first, _ := slices.BinarySearch(s.times[l], w.from)
	end, _ := slices.BinarySearch(s.times[l], w.until+1)
	return max(end-first, 0)
}

func (s *sightings) alive(l topology.LinkID, w window) bool { return s.count(l, w) > 0 }
