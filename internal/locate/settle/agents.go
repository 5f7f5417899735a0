// Package settle deals with the faults that have been named and go on. It does no I/O and reads no clock.
package settle

import (
	"hash/fnv"
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// ForAgents describes some links, which are in order, in the terms that agents know: addresses and racks.
func ForAgents(f *route.Fabric, roster *api.Roster, links []topology.LinkID) *api.Settled {
	if len(links) == 0 {
		return &api.Settled{Version: api.NoneSettled}
	}
	s, listed := &api.Settled{Roster: roster.Version}, map[topology.DeviceID]int{}
	for _, link := range links {
		if f.HostLink(link) {
			s.Senders = append(s.Senders, soleAddresses(f, f.Links[link].From)...)
			s.Receivers = append(s.Receivers, soleAddresses(f, f.Links[link].To)...)
			continue
		}
		from, to := f.Sides(nil, nil, []topology.LinkID{link})
		trunk := api.SettledTrunk{From: inRoster(f, roster, from), To: inRoster(f, roster, to)}
		for _, d := range telltales(f, link, from, to) {
			if _, ok := listed[d]; !ok {
				listed[d], s.Switches = len(s.Switches), append(s.Switches, f.Devices[d].Addrs)
			}
			trunk.Via = append(trunk.Via, listed[d])
		}
		s.Trunks = append(s.Trunks, trunk)
	}
	data, _ := api.Marshal(s) // it holds only numbers and addresses
	hash := fnv.New64a()
	hash.Write(data)
	s.Version = api.NoneSettled + 1 + hash.Sum64()>>12 // exact in any JSON
	return s
}

// soleAddresses returns those of a host that has one cable. Any other device has none.
func soleAddresses(f *route.Fabric, d topology.DeviceID) (addrs []netip.Addr) {
	if len(f.Devices[d].Out) != 1 {
		return nil
	}
	for _, end := range f.EndsOf(d) {
		addrs = append(addrs, f.Ends[end].Addr)
	}
	return addrs
}

// inRoster turns a choice of the fabric's racks into one of the roster's.
func inRoster(f *route.Fabric, roster *api.Roster, chosen []bool) (set api.RackSet) {
	for rack, addrs := range roster.Racks {
		if len(addrs) == 0 {
			continue
		}
		if end, ok := f.End(addrs[0]); ok && chosen[f.Ends[end].Rack] {
			set = set.With(rack)
		}
	}
	return set
}

// telltales returns the switches whose answer shows that a train between a link's two sides crossed it.
// Those are the switches whose every path to the racks below the link takes its cable.
func telltales(f *route.Fabric, link topology.LinkID, from, to []bool) (switches []topology.DeviceID) {
	down, below := link, to
	switch l := &f.Links[link]; {
	case f.Devices[l.From].Tier == f.Devices[l.To].Tier:
		return nil
	case f.Devices[l.From].Tier < f.Devices[l.To].Tier:
		down, below = l.Reverse, from
	}
	rack := int32(slices.Index(below, true))
	if rack < 0 {
		return nil
	}
	known := map[topology.DeviceID]bool{}
	var mustCross func(topology.DeviceID) bool
	mustCross = func(d topology.DeviceID) bool {
		if _, asked := known[d]; !asked {
			known[d] = false // in case routes lead back to it
			next := f.Next(d, rack)
			known[d] = len(next) > 0 && !slices.ContainsFunc(next, func(l topology.LinkID) bool {
				return l != down && !mustCross(f.Links[l].To)
			})
		}
		return known[d]
	}
	for _, d := range f.Switches {
		if mustCross(d) {
			switches = append(switches, d)
		}
	}
	return switches
}
