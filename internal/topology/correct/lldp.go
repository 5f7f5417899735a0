package correct

import (
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/discover"
	"dropsight/internal/topology"
)

// hostsByLLDP finds the hosts that hear another switch, or another port, than the topology gives them.
func hostsByLLDP(s *sightings) (edits []edit) {
	moved, claimed := map[topology.LinkID]bool{}, map[end]bool{}
	for address, neighbours := range inOrder(s.observed.Neighbours, netip.Addr.Compare) {
		for _, n := range neighbours {
			leg, leaf, port, ok := s.heardOn(address, n)
			if !ok || moved[leg] || claimed[endAt(leaf, port)] {
				continue
			}
			claimed[endAt(leaf, port)] = true
			if listed := s.API(leg); farEnd(listed) != endAt(leaf, port) {
				edits, moved[leg] = append(edits, moveFarEnd(listed, leaf, port)), true
			}
		}
	}
	for id := range topology.LinkID(len(s.Links)) {
		if l := s.API(id); claimed[farEnd(l)] && !moved[id] && !s.confirmedByLLDP(id) {
			edits = append(edits, moveFarEnd(l, l.ToDevice, topology.UnknownPort(l.FromDevice)))
		}
	}
	return edits
}

// heardOn returns a host's cable, and the switch and port that LLDP has at its far end.
// It fails for what the file calls otherwise, since ports have aliases.
func (s *sightings) heardOn(
	address netip.Addr, n discover.Neighbour,
) (leg topology.LinkID, leaf, port string, ok bool) {
	host, known := s.hostAt(address)
	d, named := s.Named(n.Switch)
	if short, _, _ := strings.Cut(n.Switch, "."); !named {
		d, named = s.Named(short)
	}
	if !known || !named || s.Devices[d].Host {
		return 0, "", "", false
	}
	legs := s.Devices[host].Out
	i := slices.IndexFunc(legs, func(l topology.LinkID) bool {
		return strings.EqualFold(s.Links[l].FromPort, n.Interface)
	})
	if i < 0 {
		return 0, "", "", false
	}
	listed := s.Links[legs[i]]
	if listed.To == d && !topology.PortIsUnknown(listed.ToPort) {
		return legs[i], s.name(d), n.Port, isCabled(s.file, d, n.Port)
	}
	return legs[i], s.name(d), n.Port, s.validPort(d, n.Port) && s.tracesAllow(host, listed.To, d)
}

// tracesAllow reports whether a host's traces have asked its switch, and do not favour the listed one over LLDP's.
// A bridge between them may pass LLDP on, and a switch may have taken another's name.
func (s *sightings) tracesAllow(host, listed, named topology.DeviceID) bool {
	return s.askedLeaf[host] && s.steps[step{host, listed}].last() <= s.steps[step{host, named}].last()
}

func (s *sightings) validPort(d topology.DeviceID, port string) bool {
	_, err := topology.New([]topology.Row{{Device: s.name(d), Role: topology.RoleSwitch, Port: port}})
	return err == nil
}

func (s *sightings) confirmedByLLDP(l topology.LinkID) bool {
	listed := s.API(l)
	return slices.ContainsFunc(s.Devices[s.Links[l].From].Addrs, func(a netip.Addr) bool {
		return slices.ContainsFunc(s.observed.Neighbours[a], func(n discover.Neighbour) bool {
			leg, leaf, port, ok := s.heardOn(a, n)
			return ok && leg == l && farEnd(listed) == endAt(leaf, port)
		})
	})
}

func isCabled(t *topology.Topology, d topology.DeviceID, port string) bool {
	return slices.ContainsFunc(t.Devices[d].Out, func(l topology.LinkID) bool {
		return strings.EqualFold(t.Links[l].FromPort, port)
	})
}
