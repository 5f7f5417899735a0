package exposure

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A leg is a link between a host and one of several switches that share its address. Loads give each an even part,
// so only surveys show whether it is in use. Each direction is judged alone: a switch whose leg is down may still answer, and pass traffic to its peer.

// passedLegs takes in what a survey says of the legs of its two ends.
func (m *Meter) passedLegs(r route.Route, at api.Instant) {
	f := m.fabric
	note := func(end route.EndID, prior, traced []float32, down bool) {
		e := &f.Ends[end]
		for _, l := range e.Up {
			i := slices.Index(f.Racks[e.Rack].Switches, f.Links[l].To)
			if i < 0 || prior[i] == 0 || prior[i] >= route.Certain {
				continue
			}
			if down {
				l = f.Links[l].Reverse
			}
			s := &m.links[l]
			switch s.optional = true; {
			case at <= s.shown:
			case m.singlesOut(l, prior[i], traced[i]):
				m.show(l, at)
				s.alone = 0
			case traced[i] > 0:
				s.unsure += traced[i]
			default:
				if s.alone += missOdds(prior[i]); s.alone >= lapseOdds {
					s.avoidedAt(at)
				}
			}
		}
	}
	note(r.Src, r.Prior.First, r.Way.First, false)
	note(r.Dst, r.Prior.Last, r.Way.Last, true)
}

// LegUnusedSince is LegUnused, for a leg that no survey can have shown after a time.
func (m *Meter) LegUnusedSince(l topology.LinkID, at api.Instant) bool {
	return m.LegUnused(l) && m.lull(l, at).From <= at
}

// LegUnused reports whether surveys show that traffic has left a leg.
func (m *Meter) LegUnused(l topology.LinkID) bool { return m.links[l].alone >= lapseOdds }
