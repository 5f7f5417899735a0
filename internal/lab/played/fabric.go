// Package played makes up what agents would send, for checks that load collectors through their API.
package played

import (
	"math/rand/v2"
	"net/netip"
	"sync"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Fabric routes five-tuples over a topology, as ECMP would. It is safe for concurrent use.
type Fabric struct {
	*topology.Topology
	Hosts []topology.DeviceID // that can be probed

	rosters sync.Map // racks by version, which all agents share
	orders  sync.Map // rosters and settled links by version, likewise
	bursts  sync.Map // of link tests, by five-tuple
}

// Flow is a five-tuple and its route.
type Flow struct {
	api.Tuple
	From, To topology.DeviceID
	Links    []topology.LinkID
}

// NewFabric returns the fabric of a topology.
func NewFabric(t *topology.Topology) *Fabric {
	f := &Fabric{Topology: t}
	for d, device := range t.Devices {
		if device.Host && len(t.Probed(topology.DeviceID(d))) > 0 {
			f.Hosts = append(f.Hosts, topology.DeviceID(d))
		}
	}
	return f
}

// Other draws any host but the given one.
func (f *Fabric) Other(host topology.DeviceID, rng *rand.Rand) topology.DeviceID {
	for {
		if other := f.Hosts[rng.IntN(len(f.Hosts))]; other != host {
			return other
		}
	}
}

// Flow draws a five-tuple between two hosts. Its route depends on nothing else.
func (f *Fabric) Flow(from, to topology.DeviceID, rng *rand.Rand) Flow {
	return f.route(Flow{From: from, To: to, Tuple: api.Tuple{
		Src: f.Devices[from].Addrs[0], Dst: f.Devices[to].Addrs[0], Proto: "udp",
		SrcPort: uint16(api.DefaultPort + 32 + rng.IntN(api.PortSpan-32)), DstPort: uint16(api.DefaultPort + rng.IntN(16)),
	}})
}

// route fills in a flow's links.
func (f *Fabric) route(w Flow) Flow {
	from, to := w.From, w.To
	hash := rand.NewPCG(uint64(from)<<32|uint64(to), uint64(w.SrcPort)<<16|uint64(w.DstPort))
	first, last := f.Devices[from].Out[0], f.Devices[to].In[0]
	at, goal := f.Links[first].To, f.Links[last].From
	w.Links = append(make([]topology.LinkID, 0, 8), first)
	for left := f.Distance(at, goal); left > 0 && left != topology.Unreachable; {
		trunks := f.Trunks(at)
		if l := trunks[hash.Uint64()%uint64(len(trunks))]; f.Distance(f.Links[l].To, goal) < left {
			w.Links, at, left = append(w.Links, l), f.Links[l].To, left-1
		}
	}
	w.Links = append(w.Links, last)
	return w
}

// Trace returns the answers of every switch on a flow's way.
func (f *Fabric) Trace(w Flow, at api.Instant) *api.Path {
	path := &api.Path{At: at, Hops: make([]netip.Addr, len(w.Links)-1), Asked: 1<<(len(w.Links)-1) - 1}
	for i := range path.Hops {
		if addrs := f.Devices[f.Links[w.Links[i]].To].Addrs; len(addrs) > 0 {
			path.Hops[i] = addrs[0]
		}
	}
	return path
}

// racks returns a roster's racks as hosts.
func (f *Fabric) racks(roster *api.Roster) [][]topology.DeviceID {
	if known, ok := f.rosters.Load(roster.Version); ok {
		return known.([][]topology.DeviceID)
	}
	racks := make([][]topology.DeviceID, len(roster.Racks))
	for i, addresses := range roster.Racks {
		for _, address := range addresses {
			if host, ok := f.Owner(address); ok {
				racks[i] = append(racks[i], host)
			}
		}
	}
	f.rosters.Store(roster.Version, racks)
	return racks
}
