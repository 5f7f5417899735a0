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
	ends    [][]api.Instant // likewise: when a trace was last heard of just before the link, which it may have taken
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
		ends:    make([][]api.Instant, len(t.Links)),
		clean:   make([][]*api.Survey, len(t.Links)),
		answers: make([]bool, len(t.Devices)),
	}
}

// note records a trace, whose route is r. survey is nil if its five-tuple was hit. If the train was lost whole,
// the trace may be pieced together across a route change without saying so.
func (s *sightings) note(f *fabric, r route, p *api.Path, survey *api.Survey, whole bool) {
	lastHeard := unknown
	for _, hop := range p.Hops {
		if d, ok := f.Owner(hop); ok {
			s.answers[d], lastHeard = true, d
		}
	}
	answered := lastAnswer(p)
	for i, c := range r {
		if !f.isSwitch(c.site) && (whole || survey != nil) && f.Links[c.site].From == lastHeard {
			s.ends[c.site] = withInstant(s.ends[c.site], p.At)
		}
		if f.isSwitch(c.site) || c.weight < certain {
			continue
		}
		if f.hops(r[:i]) <= answered && !p.Pieced && !whole {
			s.times[c.site] = withInstant(s.times[c.site], p.At)
		}
		if survey != nil {
			s.clean[c.site] = appendBounded(s.clean[c.site], survey, maxClean)
		}
	}
}

// withInstant adds at to times, which are in order, unless it is there.
func withInstant(times []api.Instant, at api.Instant) []api.Instant {
	if within(times, window{at, at}) > 0 {
		return times
	}
	if len(times) == maxSightings {
		times = times[1:]
	}
	i, _ := slices.BinarySearch(times, at)
	return slices.Insert(times, i, at)
}

// within counts the times, which are in order, that fall in w.
func within(times []api.Instant, w window) int {
	first, _ := slices.BinarySearch(times, w.from)
	end, _ := slices.BinarySearch(times, w.until+1)
	return max(end-first, 0)
}

// count is the number of separate times that a trace got across l during w.
func (s *sightings) count(l topology.LinkID, w window) int { return within(s.times[l], w) }

// tuples lists some five-tuples that surveys have traced over l.
func (s *sightings) tuples(l topology.LinkID) (tuples []api.Tuple) {
	for _, survey := range s.clean[l] {
		tuples = append(tuples, survey.Tuple)
	}
	return tuples
}

// last is the latest time before t at which a trace got across l, or 0.
func (s *sightings) last(l topology.LinkID, t api.Instant) api.Instant {
	if i, _ := slices.BinarySearch(s.times[l], t); i > 0 {
		return s.times[l][i-1]
	}
	return 0
}

func (s *sightings) alive(l topology.LinkID, w window) bool { return s.count(l, w) > 0 }
