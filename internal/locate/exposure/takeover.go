package exposure

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A Share is what a leader has learnt of a link that does not carry its even part, or seems not to.
type Share struct {
	Link        topology.LinkID
	Weight      float32
	Least, Most [2]float64 // the estimator's tallies
	Missed      float64
	Held, Fell  api.Instant
	Name        api.Link // of Link. Up to version 0.3.0 it is empty
	// Supposed is the sign of its return, if that is only Supposed.
	Supposed api.Instant `cbor:",omitempty"`
}

// Shares returns what the next leader needs to weigh the links as this one does.
func (m *Meter) Shares(now api.Instant) (shares []Share) {
	for l := range topology.LinkID(len(m.links)) {
		s, weight := &m.links[l], m.fabric.Weight(l)
		var supposed api.Instant
		if m.Supposed(l, now) {
			supposed = s.returned
		}
		if weight != 1 || supposed != 0 || s.missed > unusedAfter/2 || now.Sub(max(s.held, s.fell)) < shareMemory {
			least, most := [2]float64{s.least.took, s.least.passed}, [2]float64{s.most.took, s.most.passed}
			shares = append(shares, Share{l, weight, least, most, s.missed, s.held, s.fell, m.fabric.API(l), supposed})
		}
	}
	return shares
}

// Renumbered returns those of another topology's Shares whose links this one has too.
func (m *Meter) Renumbered(shares []Share) (kept []Share) {
	for _, s := range shares {
		if l, found := m.fabric.Find(s.Name); found {
			s.Link = l
			kept = append(kept, s)
		}
	}
	return kept
}

// Inherit takes over the Shares that a former leader had at the given time. Call it once the old reports have been
// read again, since their traces may be from before a drain.
func (m *Meter) Inherit(shares []Share, at api.Instant) {
	m.waiting = slices.DeleteFunc(m.waiting, func(s survey) bool { return at.Sub(s.at) >= shareDelay })
	slices.SortStableFunc(m.waiting, func(a, b survey) int { return int(a.at - b.at) })
	for _, was := range shares {
		s := &m.links[was.Link]
		s.returned = max(s.returned, was.Supposed)
		if s.held, s.fell, m.lastFall = was.Held, was.Fell, max(m.lastFall, was.Fell); s.last <= at {
			s.missed = was.Missed
		} else if was.Weight == 0 {
			continue // it is back in use
		}
		s.least, s.most = tally{was.Least[0], was.Least[1]}, tally{was.Most[0], was.Most[1]}
		m.fabric.SetWeight(was.Link, was.Weight)
	}
	m.weighed = at
	m.Rerouted()
}
