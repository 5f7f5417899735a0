package route

import (
	"cmp"
	"net/netip"
	"slices"

	"dropsight/internal/topology"
)

// Hosts in different subnets of one layer-2 leaf reach each other by way of their gateway: up a link, and down again.
// The topology has no subnets, but traces show it: a router answers between two hosts of a rack whose own switches never do.

// viaGateway is the share of such a rack's own traffic that is taken to be between subnets. It holds for two of one size.
const viaGateway = 0.5

// gateways returns the routers that an answer between two hosts of a rack may be from, if it is not the rack's own switches.
func (f *Fabric) gateways(rack int32, a netip.Addr) []topology.DeviceID {
	switches, routers := f.Racks[rack].Switches, slices.Clone(f.Owners(a))
	if !a.IsValid() || f.routes(rack) {
		return nil
	}
	if routers == nil { // an anycast address that is not listed
		for _, d := range switches {
			for _, l := range f.Trunks(d) {
				if to := f.Links[l].To; !slices.Contains(switches, to) {
					routers = append(routers, to)
				}
			}
		}
	}
	if slices.ContainsFunc(routers, func(d topology.DeviceID) bool {
		return f.Devices[d].Host || f.Left(d, rack) == 0 || f.Left(d, rack) == topology.Unreachable
	}) {
		return nil
	}
	return routers
}

// routes reports whether one of a rack's own switches has ever answered a trace.
func (f *Fabric) routes(rack int32) bool {
	return slices.ContainsFunc(f.Racks[rack].Switches, func(d topology.DeviceID) bool { return f.replies.count[d] > 0 })
}

// learnGateways reports whether a trace changes what is known of its receiver's gateways.
func (f *Fabric) learnGateways(t Trace) bool {
	r := &f.Racks[t.Prior.To]
	known := len(r.gateways)
	if f.routes(t.Prior.To) {
		r.gateways = nil
	}
	for _, d := range t.gateways {
		if !slices.Contains(r.gateways, d) {
			r.gateways = append(r.gateways, d)
		}
	}
	return len(r.gateways) != known
}

// Hairpin returns, in order of id, the links that traffic within a rack may cross on its way to its gateways and back.
func (f *Fabric) Hairpin(rack int32) (links []Crossing) {
	cross := func(l topology.LinkID, p float32) {
		if i, found := slices.BinarySearchFunc(links, l, func(c Crossing, l topology.LinkID) int { return cmp.Compare(c.Link, l) }); found {
			links[i].P += p
		} else {
			links = slices.Insert(links, i, Crossing{l, p, 1})
		}
	}
	var descend func(d topology.DeviceID, p float32)
	descend = func(d topology.DeviceID, p float32) {
		if f.Left(d, rack) == 0 {
			return
		}
		next := f.Next(d, rack)
		p /= float32(len(next))
		for _, l := range next {
			cross(l, p)
			cross(f.Links[l].Reverse, p)
			descend(f.Links[l].To, p)
		}
	}
	for _, d := range f.Racks[rack].gateways {
		descend(d, viaGateway/float32(len(f.Racks[rack].gateways)))
	}
	return links
}
