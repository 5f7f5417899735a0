package table

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
)

// stability follows whether traces show where a five-tuple's probes go. They do not if switches spray packets,
// which makes repeated traces differ, or hash the TTL, which makes one trace mix several paths.
type stability struct {
	repeats, long    share
	unstable, sprays bool
	reviewed         api.Instant
	restless         int // seconds in a row in which many repeats differed
}

// share counts some events among all.
type share struct{ some, all float64 }

func (s *share) add(is bool) {
	s.all++
	if is {
		s.some++
	}
}

func (s *share) over(line, least float64) bool { return s.all >= least && s.some > line*s.all }

func (s *stability) noteRepeat(differs bool) { s.repeats.add(differs) }

func (s *stability) noteAnswers(laid *route.Trace, raw *api.Path) {
	answers := 0
	for _, hop := range raw.Hops {
		if hop.IsValid() {
			answers++
		}
	}
	if answers > 3 {
		s.long.add(laid.Conflict != nil && laid.Conflict.Level)
	}
}

// review reports whether the verdict has changed. A route change moves each five-tuple once, and spraying goes on.
func (s *stability) review(now api.Instant) bool {
	const often, enough, lasting, fade = 0.35, 10, 6, 0.97
	if now.Sub(s.reviewed) < time.Second {
		return false
	}
	s.reviewed = now
	if s.repeats.all >= enough {
		if s.repeats.over(often, enough) {
			s.restless = min(s.restless+1, 2*lasting)
		} else {
			s.restless /= 2
		}
		s.repeats = share{}
	}
	was := s.unstable
	s.sprays = s.restless >= lasting
	s.unstable = s.sprays || s.long.over(often, enough)
	s.long = share{fade * s.long.some, fade * s.long.all}
	return s.unstable != was
}

// Unstable reports whether traces are set aside, because a five-tuple does not keep to the path that they show.
func (t *Table) Unstable() bool { return t.stability.unstable }
