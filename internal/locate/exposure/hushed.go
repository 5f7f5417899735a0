package exposure

import (
	"math"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A switch that stops answering traces goes on forwarding. Its place is then silent in just its share of the surveys, which a drain does not bring about.
// That shows its links to be in use, and nothing else: a storm that uses up its siblings' answers can look the same, so no harm is placed by it.

// A hush is what surveys say of a switch that routes can avoid.
type hush struct {
	lately, usual silences // since its last answer, and before
	odds          float64  // the log of those that it has been silent since, and not drained
	left          bool     // since then, a five-tuple has moved off it or a link to it has lost weight
	moved         bool     // the first of those; silence alone can bring about the second
}

// silences counts the surveys that should have taken a switch, and those that may have and got no answer there.
type silences struct{ due, silent float32 }

func (s *silences) add(more silences) {
	const memory = 64
	kept := 1 - min(more.due/memory, 1)
	s.due, s.silent = kept*s.due+more.due, kept*s.silent+more.silent
}

// add takes in a survey that the switch did not answer, and would take with a chance.
// If it is drained, its siblings have its traces too, and may leave as many unanswered as that puts over their limit.
func (h *hush) add(chance float32, silent bool) {
	const planned, leastPart, mostOdds = 0.8, 0.25, 12 // of a switch's answers; of the chance
	p := float64(min(chance, route.Certain))
	ifDrained := min(max(1-(1-p)/planned, leastPart*p), p)
	if silent {
		h.lately.add(silences{chance, 1})
		h.odds = min(h.odds+math.Log(p/ifDrained), mostOdds)
	} else {
		h.lately.add(silences{due: chance})
		h.odds = max(h.odds+math.Log((1-p)/(1-ifDrained)), -mostOdds)
	}
}

// stopped reports whether the switch has stopped answering: silence began where its answers ended, and makes up for them.
func (h *hush) stopped() bool {
	const enough, odds, few = 8, 4, 0.25
	return !h.left && h.odds >= odds && h.lately.silent >= enough && h.usual.silent < few*h.usual.due
}

// mayHaveStopped reports whether silence is so far a likelier reason than a drain for the lack of the switch's answers.
func (h *hush) mayHaveStopped() bool { return !h.moved && h.lately.silent > h.lately.due/2 }

// passedSwitches takes in what a survey says of each switch that it could have taken.
// It returns the one that accounts for a silence in it, if just one does.
func (m *Meter) passedSwitches(r route.Route) (silent topology.DeviceID, ok bool) {
	f, found := m.fabric, 0
	for _, c := range r.Prior.Links {
		_, to := f.Joins(c.Link)
		m.choices.add(to, c, r.Way.P(c.Link))
	}
	for _, d := range m.choices.devices {
		c, h := m.choices.take(d), &m.hushes[d]
		switch quiet := r.Way.Silent&(1<<c.place) != 0; {
		case c.traced >= route.Certain && !quiet:
			h.lately.due += c.prior
			h.usual.add(h.lately)
			*h = hush{usual: h.usual}
		case c.traced > 0 && quiet:
			if h.add(c.prior, true); h.stopped() || f.Mute(d) {
				silent, found = d, found+1
			}
		default:
			h.add(c.prior, false)
		}
	}
	m.choices.devices = m.choices.devices[:0]
	return silent, found == 1 && !f.Mute(silent)
}

// choices is the scratch space of passedSwitches.
type choices struct {
	devices  []topology.DeviceID
	byDevice []choice // zero between uses
}

// A choice is the chance that a survey passed a switch, without and with its trace.
type choice struct {
	prior, traced float32
	place         uint8
}

func (cs *choices) add(d topology.DeviceID, prior route.Crossing, traced float32) {
	c := &cs.byDevice[d]
	if c.prior == 0 {
		cs.devices = append(cs.devices, d)
	}
	*c = choice{c.prior + prior.P, c.traced + traced, prior.Into}
}

func (cs *choices) take(d topology.DeviceID) (c choice) {
	c, cs.byDevice[d] = cs.byDevice[d], c
	return c
}

// joins reports whether a link leads between a switch and one that a route is known to pass.
func (m *Meter) joins(l topology.LinkID, d topology.DeviceID, r route.Route) bool {
	f, link := m.fabric, &m.fabric.Links[l]
	return link.From == d && f.Through(link.To, r) >= route.Certain || link.To == d && f.Through(link.From, r) >= route.Certain
}
