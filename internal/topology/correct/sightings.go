package correct

import (
	"cmp"
	"iter"
	"maps"
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/discover"
	"dropsight/internal/topology"
)

// A step is a device, and the switch that answered right after it.
type step struct{ from, to topology.DeviceID }

func (s step) reverse() step { return step{s.to, s.from} }

// eitherWay is the same for a step and its reverse.
func (s step) eitherWay() step { return step{min(s.from, s.to), max(s.from, s.to)} }

func compareSteps(a, b step) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) }

// times are oldest first.
type times []api.Instant

func (t times) last() api.Instant {
	if len(t) == 0 {
		return 0
	}
	return t[len(t)-1]
}

func (t times) countAfter(at api.Instant) int {
	first, _ := slices.BinarySearch(t, at+1)
	return len(t) - first
}

// sightings are observations in the terms of one topology.
type sightings struct {
	*topology.Topology
	file     *topology.Topology
	observed discover.Observations

	cabled    map[step]topology.LinkID // one of the links from one device to another
	heard     []bool                   // by device: it has answered from an address that is its alone
	askedLeaf []bool                   // by host: a trace of its own has asked the first hop
	steps     map[step]times           // from a sender to its first switch, and between switches
	arrivals  map[step]times           // from a receiver to the last switch that a trace asked
	answers   map[netip.Addr]*answers
	strangers map[netip.Addr]*stranger

	// soleLeaves has the switch of each sender with one cable, if that answered when it was last asked.
	soleLeaves map[netip.Addr]topology.DeviceID
	// leafTrunks counts the steps, either way, next to the only leaf of a sender or a receiver.
	// No trace that mixes two paths can make one up.
	leafTrunks map[step]int
}

func gather(file, t *topology.Topology, observed discover.Observations) *sightings {
	s := &sightings{
		Topology: t, file: file, observed: observed,
		cabled: make(map[step]topology.LinkID, len(t.Links)), heard: make([]bool, len(t.Devices)),
		askedLeaf: make([]bool, len(t.Devices)), steps: map[step]times{}, arrivals: map[step]times{},
		answers: map[netip.Addr]*answers{}, strangers: map[netip.Addr]*stranger{},
		soleLeaves: map[netip.Addr]topology.DeviceID{}, leafTrunks: map[step]int{},
	}
	for id, l := range t.Links {
		s.cabled[step{l.From, l.To}] = topology.LinkID(id)
	}
	for i := range observed.Traces {
		s.add(&observed.Traces[i])
	}
	return s
}

func (s *sightings) add(trace *discover.Trace) {
	sender, senderKnown := s.hostAt(trace.Tuple.Src)
	receiver, receiverKnown := s.hostAt(trace.Tuple.Dst)
	if !senderKnown || !receiverKnown {
		return
	}
	if trace.Asked&1 != 0 {
		s.askedLeaf[sender] = true
	}
	before, beforeKnown := sender, true
	for i, address := range trace.Hops {
		d, known := s.switchAt(address)
		if known {
			s.heard[d] = true
		}
		if i == 0 && trace.Asked&1 == 0 { // agents seldom ask their own switch, which limits its replies
			before, beforeKnown = s.soleLeaves[trace.Tuple.Src]
			continue
		} else if i == 0 {
			s.noteLeaf(trace.Tuple.Src, d, known)
		}
		if _, sole := s.soleLeaves[trace.Tuple.Src]; sole && i == 1 && known {
			s.leafTrunks[step{before, d}.eitherWay()]++
		} else if i > 1 && known && beforeKnown && s.isSoleLeaf(d, trace.Tuple.Dst) {
			s.leafTrunks[step{before, d}.eitherWay()]++
		}
		switch {
		case known && beforeKnown && d != before: // a chassis answers several times
			s.steps[step{before, d}] = append(s.steps[step{before, d}], trace.At)
			s.noteAnswer(trace, i, step{before, d})
		case beforeKnown && address.IsValid() && s.Owners(address) == nil:
			s.noteStranger(trace, i, before)
		}
		before, beforeKnown = d, known
	}
	if beforeKnown && len(trace.Hops) > 1 {
		s.arrivals[step{receiver, before}] = append(s.arrivals[step{receiver, before}], trace.At)
	}
}

// noteLeaf takes the answer, if any, of the first switch after an address.
func (s *sightings) noteLeaf(sender netip.Addr, d topology.DeviceID, known bool) {
	if known && s.isSoleLeaf(d, sender) {
		s.soleLeaves[sender] = d
	} else {
		delete(s.soleLeaves, sender)
	}
}

func (s *sightings) isSoleLeaf(d topology.DeviceID, host netip.Addr) bool {
	up := s.Uplinks(host)
	return len(up) == 1 && s.Links[up[0]].To == d
}

func (s *sightings) hostAt(a netip.Addr) (topology.DeviceID, bool) {
	d, ok := s.Owner(a)
	return d, ok && s.Devices[d].Host
}

func (s *sightings) switchAt(a netip.Addr) (topology.DeviceID, bool) {
	d, ok := s.Owner(a)
	return d, ok && !s.Devices[d].Host
}

func (s *sightings) name(d topology.DeviceID) string { return s.Devices[d].Name }

func (s *sightings) joined(a, b topology.DeviceID) bool {
	_, ok := s.cabled[step{a, b}]
	return ok
}

// neighbours yields the switches that a device is cabled to, once for each cable.
func (s *sightings) neighbours(d topology.DeviceID) iter.Seq[topology.DeviceID] {
	return func(yield func(topology.DeviceID) bool) {
		for _, l := range s.Devices[d].Out {
			if to := s.Links[l].To; !s.Devices[to].Host && !yield(to) {
				return
			}
		}
	}
}

func (s *sightings) hasHosts(d topology.DeviceID) bool {
	return len(s.Trunks(d)) < len(s.Devices[d].Out)
}

// distanceTo counts the links from a switch to the nearest switch of a host's address.
func (s *sightings) distanceTo(host netip.Addr, from topology.DeviceID) int {
	least := topology.Unreachable
	for _, l := range s.Uplinks(host) {
		least = min(least, s.Distance(from, s.Links[l].To))
	}
	return least
}

// joinedUnseen reports whether the topology leads from one device to another through switches that never answer.
// Those may take no TTL either, as at layer 2 or under an overlay.
func (s *sightings) joinedUnseen(from, to topology.DeviceID) bool {
	reached := map[topology.DeviceID]bool{}
	for queue := []topology.DeviceID{from}; len(queue) > 0; queue = queue[1:] {
		for d := range s.neighbours(queue[0]) {
			if d == to {
				return true
			}
			if !s.heard[d] && !reached[d] {
				queue, reached[d] = append(queue, d), true
			}
		}
	}
	return false
}

// lastBetween returns when a trace last passed between two devices, either way, or 0.
func (s *sightings) lastBetween(a, b topology.DeviceID) api.Instant {
	return max(s.steps[step{a, b}].last(), s.steps[step{b, a}].last())
}

// lastCrossed returns when a trace last passed between two devices that edits part.
func (s *sightings) lastCrossed(edits []edit) (last api.Instant) {
	for _, e := range edits {
		for _, l := range e.unplug {
			from, _ := s.Named(l.FromDevice)
			to, _ := s.Named(l.ToDevice)
			staysJoined := slices.ContainsFunc(e.plug, func(m api.Link) bool { return sameDevices(l, m) })
			if !staysJoined {
				last = max(last, s.lastBetween(from, to))
			}
		}
	}
	return last
}

func sameDevices(a, b api.Link) bool {
	return a.FromDevice == b.FromDevice && a.ToDevice == b.ToDevice ||
		a.FromDevice == b.ToDevice && a.ToDevice == b.FromDevice
}

// inOrder yields a map's entries in the order of its keys, so that the same observations give the same correction.
func inOrder[K comparable, V any](m map[K]V, compare func(a, b K) int) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, key := range slices.SortedFunc(maps.Keys(m), compare) {
			if !yield(key, m[key]) {
				return
			}
		}
	}
}
