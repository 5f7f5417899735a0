package impact

import (
	"math/bits"
	"slices"

	"dropsight/internal/topology"
)

// A drain moves the traffic of each pair of racks that has a way across it. A rack is a switch with hosts, and a way is
// one of the topology's shortest paths. Longer ones do not count, since routing policy mostly forbids them.

// pair is two racks, with the state of the best way that a drain leaves them. A way is as good as its worst cable.
type pair struct {
	a, b topology.DeviceID
	best State
}

// racks is a set of up to 64 racks, which are searched from together.
type racks uint64

// ways says which racks have a way of each sort to one switch.
type ways struct {
	cabled racks // any way
	used   racks // one that is in service, or would be but for the drained cables
	moved  racks // one of those that crosses a drained cable
	// After the drain:
	left    racks // one that is in service
	healthy racks // one with no place of a finding
	shown   racks // a healthy one that traces show to be in use
}

// search finds the pair of racks that a drain leaves worst off.
type search struct {
	Fabric
	gone     []bool // by link, in both directions
	networks map[topology.DeviceID][]topology.Network
	worst    pair
}

// worstPair returns a pair whose best way is Inferred if all keep one at least so good.
func (f Fabric) worstPair(gone []topology.LinkID) pair {
	s := &search{Fabric: f, gone: make([]bool, len(f.Links)), worst: pair{best: Inferred}}
	s.networks = map[topology.DeviceID][]topology.Network{}
	for _, l := range gone {
		s.gone[l], s.gone[f.Links[l].Reverse] = true, true
	}
	for sources := range slices.Chunk(s.sources(gone), 64) {
		s.from(sources)
	}
	return s.worst
}

// isRack leaves out a switch that is itself being drained. Its hosts are judged by their cables.
func (s *search) isRack(d topology.DeviceID) bool {
	device := &s.Devices[d]
	return device.Tier == 1 && slices.ContainsFunc(device.Out, func(l topology.LinkID) bool { return !s.gone[l] })
}

// sources returns one rack of each pair that has a way across the links. Such a pair has a rack on each side of a
// cable, so the side with fewer will do. In a Clos fabric those are the racks below it.
func (s *search) sources(links []topology.LinkID) (sources []topology.DeviceID) {
	var all []topology.DeviceID
	for d := range topology.DeviceID(len(s.Devices)) {
		if s.isRack(d) {
			all = append(all, d)
		}
	}
	for _, l := range links {
		if s.HostLink(l) {
			continue
		}
		var near, far []topology.DeviceID
		for _, rack := range all {
			switch s.Distance(rack, s.Links[l].To) - s.Distance(rack, s.Links[l].From) {
			case 1:
				near = append(near, rack)
			case -1:
				far = append(far, rack)
			}
		}
		if len(far) < len(near) {
			near = far
		}
		sources = append(sources, near...)
	}
	slices.Sort(sources)
	return slices.Compact(sources)
}

// from searches by breadth from all the sources at once, one hop in each round.
func (s *search) from(sources []topology.DeviceID) {
	reached := make([]racks, len(s.Devices)) // in earlier rounds
	now, next := map[topology.DeviceID]*ways{}, make([]*ways, len(s.Devices))
	for i, rack := range sources {
		own := racks(1) << i
		now[rack], reached[rack] = &ways{cabled: own, used: own, left: own, healthy: own, shown: own}, own
	}
	for hop := 0; len(now) > 0; hop++ {
		var found []topology.DeviceID
		for d, w := range now {
			if hop > 0 && s.Faulty[d] { // A rack's own switch is on all of its ways, drain or no drain.
				w.healthy, w.shown = 0, 0
			}
			for _, l := range s.Trunks(d) {
				to := s.Links[l].To
				onward := w.cabled &^ reached[to]
				if onward == 0 {
					continue
				}
				if next[to] == nil {
					next[to], found = &ways{}, append(found, to)
				}
				s.extend(next[to], w, l, onward)
			}
		}
		clear(now)
		slices.Sort(found) // so that the same pair is named each time
		for _, d := range found {
			now[d], next[d] = next[d], nil
			reached[d] |= now[d].cabled
			if s.isRack(d) {
				s.judge(sources, d, now[d])
			}
		}
	}
}

// extend carries the ways of some racks across a link.
func (s *search) extend(to, from *ways, l topology.LinkID, onward racks) {
	to.cabled |= onward
	if s.gone[l] {
		to.used |= from.used & onward
		to.moved |= from.used & onward
		return
	}
	if s.States[l] > Out || s.States[s.Links[l].Reverse] > Out {
		to.used |= from.used & onward
		to.moved |= from.moved & onward
	}
	state := s.cable(l)
	if state > Out {
		to.left |= from.left & onward
	}
	if state > Suspected {
		to.healthy |= from.healthy & onward
	}
	if state >= Inferred {
		to.shown |= from.shown & onward
	}
}

// judge weighs the pairs that a rack makes with the sources.
func (s *search) judge(sources []topology.DeviceID, rack topology.DeviceID, w *ways) {
	for lacking := w.moved &^ w.shown; lacking != 0; lacking &= lacking - 1 {
		i := bits.TrailingZeros64(uint64(lacking))
		p := pair{sources[i], rack, Untraced}
		if w.left>>i&1 == 0 {
			p.best = Out
		} else if w.healthy>>i&1 == 0 {
			p.best = Suspected
		}
		if p.best < s.worst.best && s.matters(p) {
			s.worst = p
		}
	}
}

// matters is false for racks that share no network. A dark rack can show nothing, and needs only a way to return by.
func (s *search) matters(p pair) bool {
	if p.best > Out && s.Dark != nil && (s.Dark(p.a) || s.Dark(p.b)) {
		return false
	}
	others := s.networksOf(p.b)
	return slices.ContainsFunc(s.networksOf(p.a), func(n topology.Network) bool { return slices.Contains(others, n) })
}

func (s *search) networksOf(rack topology.DeviceID) []topology.Network {
	networks, known := s.networks[rack]
	if known {
		return networks
	}
	for _, l := range s.Devices[rack].In {
		for _, a := range s.Devices[s.Links[l].From].Addrs {
			if n := s.Network(a); slices.Contains(s.Uplinks(a), l) && !slices.Contains(networks, n) {
				networks = append(networks, n)
			}
		}
	}
	s.networks[rack] = networks
	return networks
}
