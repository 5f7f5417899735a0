package locate

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// sightings is what traces have shown of the fabric's health:
// when each link carried traffic, which switches answer, and some five-tuples that came to no harm.
type sightings struct {
	times    [][]api.Instant // by link, in order
	clean    [][]*api.Survey // by link, the latest
	switches []answering     // by device
}

type answering struct {
	answers int
	missed  float64 // the recent share of traces that went through and drew no answer
}

const (
	maxSightings = 256
	maxClean     = 6
)

func newSightings(t *topology.Topology) *sightings {
	return &sightings{
		times:    make([][]api.Instant, len(t.Links)),
		clean:    make([][]*api.Survey, len(t.Links)),
		switches: make([]answering, len(t.Devices)),
	}
}

// note records a trace. survey is nil if its five-tuple was hit.
func (s *sightings) note(w *walk, p *api.Path, survey *api.Survey) {
	answered := lastAnswer(p)
	for i, stage := range w.stages {
		for _, c := range stage {
			if w.crossed(i, c) < certain {
				continue
			}
			if i <= answered {
				if !p.Pieced {
					s.sight(c.Link, p.At)
				}
				s.switches[w.Links[c.Link].To].note(w.answers[i] != unknown, unanswered(p, i))
			}
			if survey != nil {
				s.clean[c.Link] = appendBounded(s.clean[c.Link], survey, maxClean)
			}
		}
	}
}

func (a *answering) note(answered, missed bool) {
	const memory = 0.9
	if answered {
		a.answers++
		a.missed *= memory
	} else if missed {
		a.missed = a.missed*memory + 1 - memory
	}
}

func (s *sightings) sight(l topology.LinkID, at api.Instant) {
	if s.alive(l, window{at, at}.widen(grain/2)) {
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

// reticence is the probability that d does not answer a trace that reaches it.
func (s *sightings) reticence(d topology.DeviceID) float64 {
	if s.switches[d].answers == 0 {
		return 1
	}
	return max(s.switches[d].missed, 0.15)
}

// appendBounded appends v, and drops the oldest element if there would be more than limit.
func appendBounded[T any](list []T, v T, limit int) []T {
	if len(list) >= limit {
		list = slices.Delete(list, 0, 1)
	}
	return append(list, v)
}
