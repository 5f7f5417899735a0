// Package route lays five-tuples and their traces over the topology. It does no I/O.
//
// The result is a probability for each link. A missing answer, a parallel cable or no trace at all only spreads it.
package route

import (
	"fmt"
	"net/netip"
	"slices"

	"dropsight/internal/topology"
)

// EndID indexes Fabric.Ends.
type EndID int32

// An End is an address that sends and receives probes.
type End struct {
	Addr netip.Addr
	Host topology.DeviceID
	Rack int32
	Up   []topology.LinkID // it receives on their reverses
}

// A Rack is the ends of one address family that hang off the same switches.
type Rack struct {
	Switches []topology.DeviceID
	Ends     []EndID

	distance []uint8 // to the nearest of Switches, by Fabric.index; nil until needed
}

// Fabric is a topology with what traces have shown of it. It is not safe for concurrent use.
type Fabric struct {
	*topology.Topology
	Ends  []End
	Racks []Rack
	// Switches lists the devices that are not hosts.
	Switches []topology.DeviceID

	ends    map[netip.Addr]EndID
	index   []int32   // by device: its place in Switches
	weights []float32 // by link: its part of its ECMP group, where 1 is an even part
	priors  map[[2]int32]*Way
	cached  int // links in priors
	replies replies
	walker  walker
}

// New returns a Fabric in which every ECMP group is taken to be even.
func New(t *topology.Topology) *Fabric {
	f := &Fabric{
		Topology: t, ends: map[netip.Addr]EndID{}, index: make([]int32, len(t.Devices)),
		weights: slices.Repeat([]float32{1}, len(t.Links)), priors: map[[2]int32]*Way{},
	}
	racks := map[string]int32{}
	for id, d := range t.Devices {
		if !d.Host {
			f.index[id], f.Switches = int32(len(f.Switches)), append(f.Switches, topology.DeviceID(id))
			continue
		}
		for _, addr := range t.Probed(topology.DeviceID(id)) {
			f.addEnd(End{Addr: addr, Host: topology.DeviceID(id), Up: t.Uplinks(addr)}, racks)
		}
	}
	f.replies = newReplies(t)
	f.walker = walker{forward: make([]float64, len(t.Devices)), backward: make([]float64, len(t.Devices))}
	return f
}

func (f *Fabric) addEnd(e End, racks map[string]int32) {
	var switches []topology.DeviceID
	for _, l := range e.Up {
		if to := f.Links[l].To; !f.Devices[to].Host {
			switches = append(switches, to)
		}
	}
	if len(switches) == 0 {
		return
	}
	slices.Sort(switches)
	switches = slices.Compact(switches)
	key := fmt.Sprint(e.Addr.Is4(), switches)
	rack, ok := racks[key]
	if !ok {
		rack = int32(len(f.Racks))
		racks[key], f.Racks = rack, append(f.Racks, Rack{Switches: switches})
	}
	id := EndID(len(f.Ends))
	e.Rack, f.ends[e.Addr] = rack, id
	f.Ends, f.Racks[rack].Ends = append(f.Ends, e), append(f.Racks[rack].Ends, id)
}

// End finds a probed address.
func (f *Fabric) End(a netip.Addr) (EndID, bool) {
	id, ok := f.ends[a.Unmap()]
	return id, ok
}

// EndsOf returns a host's ends.
func (f *Fabric) EndsOf(host topology.DeviceID) (ends []EndID) {
	for _, a := range f.Devices[host].Addrs {
		if id, ok := f.ends[a]; ok {
			ends = append(ends, id)
		}
	}
	return ends
}

// Left returns how many links lie between a switch and a rack, or topology.Unreachable.
func (f *Fabric) Left(d topology.DeviceID, rack int32) int {
	r := &f.Racks[rack]
	if r.distance == nil {
		r.distance = slices.Repeat([]uint8{topology.Unreachable}, len(f.Switches))
		for i, from := range f.Switches {
			for _, to := range r.Switches {
				r.distance[i] = min(r.distance[i], uint8(f.Distance(from, to)))
			}
		}
	}
	return int(r.distance[f.index[d]])
}

// Next appends the links by which a switch may forward towards a rack.
func (f *Fabric) Next(links []topology.LinkID, d topology.DeviceID, rack int32) []topology.LinkID {
	left := f.Left(d, rack)
	distance := f.Racks[rack].distance
	for _, l := range f.Trunks(d) {
		if int(distance[f.index[f.Links[l].To]]) == left-1 {
			links = append(links, l)
		}
	}
	return links
}

// Entries appends those of a rack's switches that are nearest to another rack, and returns their distance too.
func (f *Fabric) Entries(switches []topology.DeviceID, from, to int32) ([]topology.DeviceID, int) {
	least := topology.Unreachable
	for _, d := range f.Racks[from].Switches {
		least = min(least, f.Left(d, to))
	}
	for _, d := range f.Racks[from].Switches {
		if least != topology.Unreachable && f.Left(d, to) == least {
			switches = append(switches, d)
		}
	}
	return switches, least
}

// Weight returns a link's part of its ECMP group, where 1 is an even part and 0 is none.
func (f *Fabric) Weight(l topology.LinkID) float32 { return f.weights[l] }

// SetWeight changes the routes that are worked out from now on.
func (f *Fabric) SetWeight(l topology.LinkID, weight float32) {
	f.weights[l] = weight
	f.forgetPriors()
}

func (f *Fabric) forgetPriors() {
	clear(f.priors)
	f.cached = 0
}
