package exposure

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// shareDelay is how long a survey waits before it counts against the links that it did not take.
	// A dead link looks unused too, and its losses have to be reported first.
	shareDelay = 6 * time.Second
	// shareMemory is the time in which surveys fade by 1/e.
	shareMemory = 40 * time.Second
	// A link is unused once unusedAfter surveys that should have crossed it have not.
	unusedAfter = 14
	// A weight departs from an even share on unevenOdds, as a natural log, and stays apart down to evenOdds.
	unevenOdds, evenOdds = 8, 2
	keptCrossings        = 64
)

// shares is each link's part of its ECMP group, from the traces of trains that were drawn at random.
type shares struct {
	links   []share
	waiting []survey
	weighed api.Instant
	version int
}

type share struct {
	crossed, expected float64 // fading counts
	missed            float64 // expected since the last crossing
	held              api.Instant
	crossings         []api.Instant // the latest, in order of arrival
	last              api.Instant
}

type survey struct {
	way, prior *route.Way
	at         api.Instant // its arrival
}

func newShares(f *route.Fabric) shares { return shares{links: make([]share, len(f.Links))} }

// Survey takes in the trace of a train that was drawn at random.
func (m *Meter) Survey(t route.Trace, now api.Instant) {
	if t.Traced() {
		m.waiting = append(m.waiting, survey{t.Way, t.Prior, now})
	}
}

// Cross notes the links that any trace, made at the given time, is known to have got across.
func (m *Meter) Cross(t route.Trace, at api.Instant) {
	for _, c := range t.Way.Links {
		if c.P < route.Certain && (len(t.Way.Links) > 4*t.Way.Switches || m.fabric.BundleP(t.Way, c.Link) < route.Certain) {
			continue
		}
		s := &m.links[c.Link]
		// Beyond the last answer the path is only inferred, which shows that it is in use but not that it works.
		s.last, s.missed = max(s.last, at), 0
		if int(c.Into) < t.Reached && c.P >= route.Certain {
			s.crossings = append(s.crossings[max(0, len(s.crossings)+1-keptCrossings):], at)
		}
		if m.fabric.Weight(c.Link) == 0 {
			s.crossed, s.expected = 0, 0
			m.setWeight(c.Link, 1)
		}
	}
}

// LastCrossed returns the time of the latest trace whose path took a link.
func (m *Meter) LastCrossed(l topology.LinkID) api.Instant { return m.links[l].last }

// Crossed counts the traces that got across a site's links during v.
func (m *Meter) Crossed(s route.Site, v interval.Interval) (n int) {
	for _, l := range m.fabric.Members(s) {
		for _, at := range m.links[l].crossings {
			if v.Holds(at) {
				n++
			}
		}
	}
	return n
}

// Hold keeps the weight of a link that loses trains. Traces that die on it do not mean that it is unused.
func (m *Meter) Hold(l topology.LinkID, until api.Instant) {
	m.links[l].held = max(m.links[l].held, until)
}

// Weigh brings the fabric's weights up to date. Call it about once a second.
func (m *Meter) Weigh(now api.Instant) {
	f := m.fabric
	fade := math.Exp(-now.Sub(m.weighed).Seconds() / shareMemory.Seconds())
	m.weighed = now
	for len(m.waiting) > 0 && now.Sub(m.waiting[0].at) >= shareDelay {
		s := m.waiting[0]
		m.waiting = m.waiting[1:]
		for _, c := range s.way.Links {
			if len(s.way.Links) > 4*s.way.Switches || f.BundleP(s.way, c.Link) < route.Certain {
				continue
			}
			next := f.Next(f.Links[c.Link].From, s.way.To)
			if slices.ContainsFunc(next, func(l topology.LinkID) bool { return m.links[l].held > s.at }) {
				continue
			}
			m.links[c.Link].crossed += float64(c.P)
			for _, l := range next {
				part := float64(c.P) / float64(len(next))
				m.links[l].expected += part
			}
		}
		for _, c := range s.prior.Links {
			if link := &m.links[c.Link]; link.last < s.at.Add(-time.Second) && link.held <= s.at && s.way.P(c.Link) == 0 {
				link.missed += float64(c.P)
			}
		}
	}
	for id := range m.links {
		s, l := &m.links[id], topology.LinkID(id)
		s.crossed, s.expected = s.crossed*fade, s.expected*fade
		if was, is := f.Weight(l), s.weight(f.Weight(l)); is > 1.25*was || is < 0.8*was || is == 1 && was != 1 {
			m.setWeight(l, is)
		}
	}
}

func (s *share) weight(was float32) float32 {
	if s.missed >= unusedAfter || was == 0 {
		return 0
	}
	crossed, expected := s.crossed+0.5, s.expected+0.5
	if odds := crossed*math.Log(crossed/expected) - crossed + expected; odds > unevenOdds || was != 1 && odds > evenOdds {
		return float32(crossed / expected)
	}
	return 1
}

func (m *Meter) setWeight(l topology.LinkID, weight float32) {
	m.fabric.SetWeight(l, weight)
	m.Rerouted()
}

// Rerouted says that the fabric's routes have changed.
func (m *Meter) Rerouted() {
	m.version++
	m.outdate(0)
}
