package correct

import (
	"cmp"
	"net/netip"
	"slices"

	"dropsight/internal/discover"
	"dropsight/internal/topology"
)

// A file that lacks a numbered cable lacks the addresses of its ports too. Traces across it are then answered by
// strangers, and the switches before and after those tell whose they are.

// A stranger is an address that answers traces, and that no device has.
type stranger struct {
	after map[topology.DeviceID]int // how often it came right after each device
	fits  map[topology.DeviceID]int // how often the rest of the trace could have gone on from each switch
	tried int                       // the traces that showed how they went on
}

func (s *sightings) noteStranger(trace *discover.Trace, hop int, before topology.DeviceID) {
	const mostKept = 1 << 14
	address, receiver := trace.Hops[hop], trace.Tuple.Dst
	if s.strangers[address] == nil {
		if len(s.strangers) >= mostKept {
			return
		}
		s.strangers[address] = &stranger{after: map[topology.DeviceID]int{}, fits: map[topology.DeviceID]int{}}
	}
	st := s.strangers[address]
	st.after[before]++
	var owners []topology.DeviceID
	if hop+1 == len(trace.Hops) {
		for _, l := range s.Uplinks(receiver) {
			owners = append(owners, s.Links[l].To)
		}
	} else if next, known := s.switchAfter(trace, hop); known {
		left := s.distanceTo(receiver, next)
		for d := range s.neighbours(next) {
			if s.distanceTo(receiver, d) > left {
				owners = append(owners, d)
			}
		}
	} else {
		return
	}
	st.tried++
	slices.Sort(owners)
	for _, d := range slices.Compact(owners) {
		st.fits[d]++
	}
}

// switchAfter returns the switch after a hop. The last is seldom asked, and is then the receiver's, if it has only one.
func (s *sightings) switchAfter(trace *discover.Trace, hop int) (topology.DeviceID, bool) {
	lastUnasked := hop+2 == len(trace.Hops) && trace.Asked>>(hop+1) == 0
	if up := s.Uplinks(trace.Tuple.Dst); lastUnasked && len(up) == 1 {
		return s.Links[up[0]].To, true
	}
	return s.switchAt(trace.Hops[hop+1])
}

// owners returns the switches that fit most of its traces. Other errors of the file may spoil some.
func (st *stranger) owners() (owners []topology.DeviceID) {
	for d, n := range inOrder(st.fits, cmp.Compare) {
		if 3*n >= 2*st.tried {
			owners = append(owners, d)
		}
	}
	return owners
}

// stepsToStrangers counts the steps over unlisted cables that strangers' answers may stand for.
func (s *sightings) stepsToStrangers() map[step]int {
	steps := map[step]int{}
	for _, st := range s.strangers {
		for _, owner := range st.owners() {
			for before, n := range st.after {
				if s.heard[owner] && !s.Devices[before].Host && before != owner && !s.joined(before, owner) {
					steps[step{before, owner}] += n
				}
			}
		}
	}
	return steps
}

// unlistedAddresses gives strangers to the unknown ports that they fit.
func unlistedAddresses(s *sightings) (edits []edit) {
	for address, st := range inOrder(s.strangers, netip.Addr.Compare) {
		if l, ok := s.portOf(st); ok {
			port := topology.Row{Device: s.name(s.Links[l].From), Role: topology.RoleSwitch, Port: s.Links[l].FromPort}
			port.Address = address.String()
			edits = append(edits, edit{addresses: []topology.Row{port}})
		}
	}
	return edits
}

// portOf returns the link out of the one unknown port of a trunk that a stranger fits, if no listed port may have it.
func (s *sightings) portOf(st *stranger) (topology.LinkID, bool) {
	var facing, others []topology.LinkID
	for _, owner := range st.owners() {
		if !s.followsAll(owner, st.after) {
			continue
		}
		unknown := slices.DeleteFunc(slices.Clone(s.Trunks(owner)), func(l topology.LinkID) bool {
			_, listed := s.file.Find(s.API(l))
			return listed || !topology.PortIsUnknown(s.Links[l].FromPort)
		})
		if len(unknown) == 0 && !s.answeredAfterAny(owner, st.after) {
			return 0, false
		}
		for _, l := range unknown {
			if st.after[s.Links[l].To] > 0 {
				facing = append(facing, l)
			} else {
				others = append(others, l)
			}
		}
	}
	if len(facing) == 0 && len(st.after) > 1 { // a switch may answer from the port by which its reply leaves
		facing = others
	}
	if len(facing) != 1 {
		return 0, false
	}
	return facing[0], true
}

func (s *sightings) followsAll(d topology.DeviceID, devices map[topology.DeviceID]int) bool {
	for before := range devices {
		if !s.joined(before, d) {
			return false
		}
	}
	return true
}

func (s *sightings) answeredAfterAny(d topology.DeviceID, devices map[topology.DeviceID]int) bool {
	for before := range devices {
		if s.steps[step{before, d}] != nil {
			return true
		}
	}
	return false
}
