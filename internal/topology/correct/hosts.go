package correct

import (
	"cmp"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A host has moved once so many of its own traces in a row have begun at another switch,
// or so many of other hosts' have ended there.
const firstHopsToMove, lastHopsToMove = 3, 8

// movedHosts finds the hosts that are under another switch.
func movedHosts(s *sightings) (edits []edit) {
	firstHops, lastHops := s.byHost(s.steps), s.byHost(s.arrivals)
	for id := range s.Devices {
		host := topology.DeviceID(id)
		seen, enough := firstHops[host], firstHopsToMove
		if seen == nil { // its gateway is anycast, or has an address that is not listed
			seen, enough = lastHops[host], lastHopsToMove
		}
		if leg, leaf, moved := s.movedLeg(host, seen, enough); moved {
			edits = append(edits, moveFarEnd(s.API(leg), s.name(leaf), s.portOrUnknown(step{leaf, host})))
		}
	}
	return edits
}

// leafSightings say when a host was seen under each switch.
type leafSightings map[topology.DeviceID]times

func (s *sightings) byHost(steps map[step]times) map[topology.DeviceID]leafSightings {
	hosts := map[topology.DeviceID]leafSightings{}
	for st, at := range steps {
		if !s.Devices[st.from].Host {
			continue
		}
		if hosts[st.from] == nil {
			hosts[st.from] = leafSightings{}
		}
		hosts[st.from][st.to] = at
	}
	return hosts
}

// movedLeg returns the one cable of a host whose switch has given way to another, and that other.
func (s *sightings) movedLeg(
	host topology.DeviceID, seen leafSightings, enough int,
) (leg topology.LinkID, leaf topology.DeviceID, moved bool) {
	var latest api.Instant
	for d, at := range inOrder(seen, cmp.Compare) {
		if at.last() > latest && len(at) >= enough && s.couldHaveMovedTo(host, d) {
			leaf, latest = d, at.last()
		}
	}
	if latest == 0 {
		return 0, 0, false
	}
	replaced := slices.DeleteFunc(slices.Clone(s.Devices[host].Out), func(l topology.LinkID) bool {
		listed := s.Links[l].To
		byOthers := enough == lastHopsToMove // a wrong route can lead their traces astray for a while
		return seen[leaf].countAfter(seen[listed].last()) < enough || byOthers && seen[listed] != nil
	})
	if len(replaced) != 1 {
		return 0, 0, false
	}
	return replaced[0], leaf, true
}

// couldHaveMovedTo reports whether only a move explains that a switch answers next to a host.
func (s *sightings) couldHaveMovedTo(host, d topology.DeviceID) bool {
	for listed := range s.neighbours(host) {
		// Its own switch may bridge to a gateway: its MLAG peer, or one beyond an overlay, whose underlay never answers.
		bridges := s.joined(listed, d) || !s.hasWorkingTrunk(listed) && s.joinedUnseen(listed, d)
		if listed == d || !s.heard[listed] || bridges {
			return false
		}
	}
	for below := range s.neighbours(d) {
		if !s.heard[below] && s.hasHosts(below) { // it may be under this one
			return false
		}
	}
	return true
}
