package infer

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
)

// spellGap parts two spells of harm.
const spellGap = 300 * time.Millisecond

// goesDown reports whether a cable lost trains both ways each time, or most times. It would take a burst on each of its links.
func (s *search) goesDown(f *fault) bool {
	const least, most = 0.15, 0.7
	if f.site.Kind != route.Cable {
		return false
	}
	both := 0.0
	for _, r := range f.on {
		var ways [2]float64
		for _, e := range f.entries[r.lo : r.hi+1] {
			way := 0
			if s.Fabric.Crosses(route.LinkSite(f.site.Link), s.Hits[e.hit].Untraced()) > 0 {
				way = 1
			}
			ways[way] += f.harm(&e) / s.intensity[e.hit]
		}
		if min(ways[0], ways[1]) > least*(ways[0]+ways[1]) {
			both++
		}
	}
	return both > most*float64(len(f.on))
}

// blacksOut reports whether trains that surely crossed a link were lost whole in several spells. No queue does that: it spares some probes.
func (s *search) blacksOut(f *fault) bool {
	const several = 3
	if f.site.Kind != route.Link || !s.hole(f) {
		return false
	}
	var last api.Instant
	spells := 0
	f.each(func(e *entry) {
		if at := s.Hits[e.hit].At; e.class == Whole && e.p >= route.Certain && 2*f.harm(e) > s.intensity[e.hit] {
			if at.Sub(last) > spellGap {
				spells++
			}
			last = at
		}
	})
	return spells >= several
}

// spares reports whether a fault lets most trains through, or its hits fall in brief spells with silence between them.
// Unanswered visits are reported too seldom to tell.
func (s *search) spares(f *fault) bool {
	const little = 0.2 // of its trains, or of its time
	var last api.Instant
	var on time.Duration
	patchy := false
	f.each(func(e *entry) {
		h := &s.Hits[e.hit]
		if h.At.Sub(last) < spellGap {
			on += h.At.Sub(last)
		}
		last, patchy = h.At, patchy || h.Patchy
	})
	return !patchy && (f.raw[Whole] < little || on.Seconds() < little*s.hull(f).Length().Seconds())
}
