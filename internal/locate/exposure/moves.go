package exposure

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// A five-tuple that has moved shows that some cable between its racks was out of use at one of its two traces, and not at the other.
// That need be on neither of its ways, since a rehash moves the others' five-tuples too. So each cable that had no trace just then is in doubt.
// Doubt only keeps a time from passing for watched: no finding goes by it.

const (
	// leastGap is the shortest drain that is looked for. From plainGap on, a gap explains a move, and shorter ones are left to chance.
	leastGap, plainGap = 2 * time.Second, 6 * time.Second
	mostMoves          = 1024
)

// A gap is a time in which no trace crossed a cable either way.
type gap struct {
	interval.Interval
	doubted bool
}

// A move is a five-tuple that took different ways at the two ends of an interval.
type move struct {
	interval.Interval
	prior *route.Way
}

// cable returns the direction that keeps the gaps of a link's cable, and the last trace across that.
func (m *Meter) cable(l topology.LinkID) (keeper *share, shown api.Instant) {
	back := m.fabric.Links[l].Reverse
	return &m.links[min(l, back)], max(m.links[l].shown, m.links[back].shown)
}

// endGap takes in a trace across a link, before that is recorded. One that comes late splits the gap that it falls in.
func (m *Meter) endGap(l topology.LinkID, at api.Instant) {
	s, shown := m.cable(l)
	if shown != 0 && at.Sub(shown) >= leastGap {
		s.gaps = append(s.gaps[max(0, len(s.gaps)+1-mostLulls):], gap{Interval: interval.Of(shown, at)})
	} else if i := slices.IndexFunc(s.gaps, func(g gap) bool { return !g.doubted && g.From < at && at < g.Until }); i >= 0 {
		parts := []gap{{Interval: interval.Of(s.gaps[i].From, at)}, {Interval: interval.Of(at, s.gaps[i].Until)}}
		s.gaps = slices.Replace(s.gaps, i, i+1, slices.DeleteFunc(parts, func(g gap) bool { return g.Length() < leastGap })...)
	}
}

// weighMoves doubts the gaps that may explain each move, once those have ended or are plain.
func (m *Meter) weighMoves(now api.Instant) {
	m.moves = slices.DeleteFunc(m.moves, func(v move) bool {
		due := now.Sub(v.Until) >= plainGap
		if due && !m.doubt(v, plainGap, now) {
			m.doubt(v, leastGap, now)
		}
		return due
	})
}

// doubt marks the gaps of at least a length that hold just one end of a move, and reports whether there are any.
func (m *Meter) doubt(v move, least time.Duration, now api.Instant) (found bool) {
	explains := func(g interval.Interval) bool { return g.Length() >= least && g.Holds(v.From) != g.Holds(v.Until) }
	for _, c := range v.prior.Links {
		s, shown := m.cable(c.Link)
		for i := range s.gaps {
			if explains(s.gaps[i].Interval) {
				s.gaps[i].doubted, found = true, true
			}
		}
		if shown != 0 && explains(interval.Of(shown, now)) {
			m.links[c.Link].unsure, found = max(m.links[c.Link].unsure, lapseOdds), true
		}
	}
	return found
}

// doubted returns the recent gaps of a link's cable that a move has put in doubt.
func (m *Meter) doubted(l topology.LinkID, now api.Instant) (lapses []seam.Lapse) {
	s, _ := m.cable(l)
	for _, g := range s.gaps {
		if g.doubted && now.Sub(g.Until) < lapsesLast {
			lapses = append(lapses, seam.Lapse{Link: l, Interval: g.Interval, Unshown: true})
		}
	}
	return lapses
}
