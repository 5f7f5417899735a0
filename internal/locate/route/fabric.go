// Package route lays five-tuples and their traces over the topology. It does no I/O.
//
// The result is a probability for each link. A missing answer, a parallel cable or no trace at all only spreads it.
package route

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"dropsight/internal/api"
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

	handover *handover // as traces have shown
}

// An attachment is an end's only cable. Its links are -1 if the end has several.
type attachment struct {
	up, down   topology.LinkID
	host, leaf topology.DeviceID
}

// near reports whether a site may have a link by which the end sends or receives.
func (a *attachment) near(s Site) bool {
	if a.up < 0 {
		return true
	}
	if s.Kind <= Cable {
		return s.Link == a.up || s.Link == a.down
	}
	return s.Device == a.host || s.Device == a.leaf
}

// A Rack is the ends of one address family that hang off the same switches.
type Rack struct {
	Switches []topology.DeviceID
	Ends     []EndID

	peers    []peer              // as traces have shown
	gateways []topology.DeviceID // likewise: see Hairpin
	distance []uint8             // to the nearest of Switches and peers, by Fabric.index; nil until needed
	groups   []int32             // likewise: see Fabric.group
}

// Fabric is a topology with what traces have shown of it. It is not safe for concurrent use.
type Fabric struct {
	*topology.Topology
	Ends  []End
	Racks []Rack
	// Switches lists the devices that are not hosts.
	Switches []topology.DeviceID

	tiers        int // of switches
	ends         map[netip.Addr]EndID
	index        []int32   // by device: its place in Switches
	weights      []float32 // by link: its part of its ECMP group, where 1 is an even part
	priors       priors
	groups       [][]topology.LinkID
	groupNumbers map[string]int32
	endsOf       [][]EndID                                   // by device
	attached     []attachment                                // by end
	atHost       []bool                                      // by link
	slopes       []slope                                     // by link
	joins        [][2]topology.DeviceID                      // by link: From and To, packed closer than in Links
	tags         [][4]api.PortTag                            // by link: of the port that it leads into, as portTags gives them
	idle         []EndID                                     // bonded ends that have a leg which carries nothing
	handedOver   map[topology.LinkID][]EndID                 // whose handovers have ever had the link
	members      [][Downwards - Switch + 1][]topology.LinkID // by device and kind of site; nil until needed
	replies      replies
	weighing
	walker walker
}

// New returns a Fabric in which every ECMP group is taken to be even.
func New(t *topology.Topology) *Fabric {
	f := &Fabric{
		Topology: t, ends: map[netip.Addr]EndID{}, index: make([]int32, len(t.Devices)),
		weights:      slices.Repeat([]float32{1}, len(t.Links)),
		groupNumbers: map[string]int32{}, endsOf: make([][]EndID, len(t.Devices)), handedOver: map[topology.LinkID][]EndID{},
	}
	racks := map[string]int32{}
	for id, d := range t.Devices {
		if !d.Host {
			f.tiers = max(f.tiers, d.Tier)
			f.index[id], f.Switches = int32(len(f.Switches)), append(f.Switches, topology.DeviceID(id))
			continue
		}
		for _, addr := range t.Probed(topology.DeviceID(id)) {
			f.addEnd(End{Addr: addr, Host: topology.DeviceID(id), Up: t.Uplinks(addr)}, racks)
		}
	}
	for _, l := range t.Links {
		f.joins = append(f.joins, [2]topology.DeviceID{l.From, l.To})
		f.slopes = append(f.slopes, slope(cmp.Compare(t.Devices[l.To].Tier, t.Devices[l.From].Tier)))
		f.atHost = append(f.atHost, t.Devices[l.From].Host || t.Devices[l.To].Host)
		f.tags = append(f.tags, portTags(l.ToPort, t.Devices[l.To].Name))
	}
	f.members = make([][Downwards - Switch + 1][]topology.LinkID, len(t.Devices))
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
	key := fmt.Sprint(f.Network(e.Addr), switches)
	rack, ok := racks[key]
	if !ok {
		rack = int32(len(f.Racks))
		racks[key], f.Racks = rack, append(f.Racks, Rack{Switches: switches})
	}
	id, sole := EndID(len(f.Ends)), attachment{up: -1, down: -1}
	if len(e.Up) == 1 {
		sole = attachment{e.Up[0], f.Links[e.Up[0]].Reverse, e.Host, switches[0]}
	}
	f.attached = append(f.attached, sole)
	e.Rack, f.ends[e.Addr], f.endsOf[e.Host] = rack, id, append(f.endsOf[e.Host], id)
	f.Ends, f.Racks[rack].Ends = append(f.Ends, e), append(f.Racks[rack].Ends, id)
}

// OneBridge reports whether the topology has a single switch, and no address for it.
func (f *Fabric) OneBridge() bool {
	return len(f.Switches) == 1 && len(f.Devices[f.Switches[0]].Addrs) == 0
}

// End finds a probed address.
func (f *Fabric) End(a netip.Addr) (EndID, bool) {
	id, ok := f.ends[a.Unmap()]
	return id, ok
}

// EndsOf returns a host's ends. Callers must not change them.
func (f *Fabric) EndsOf(host topology.DeviceID) []EndID { return f.endsOf[host] }

// Left returns how many links lie between a switch and a rack, or topology.Unreachable.
func (f *Fabric) Left(d topology.DeviceID, rack int32) int {
	r := &f.Racks[rack]
	if r.distance == nil {
		r.distance = slices.Repeat([]uint8{topology.Unreachable}, len(f.Switches))
		for i, from := range f.Switches {
			for _, to := range r.Switches {
				r.distance[i] = min(r.distance[i], uint8(f.Distance(from, to)))
			}
			for _, p := range r.peers {
				r.distance[i] = min(r.distance[i], uint8(f.Distance(from, p.device)))
			}
		}
	}
	return int(r.distance[f.index[d]])
}

// Next returns the links by which a switch may forward towards a rack. Callers must not change them.
func (f *Fabric) Next(d topology.DeviceID, rack int32) []topology.LinkID {
	r := &f.Racks[rack]
	if r.groups == nil {
		r.groups = make([]int32, len(f.Switches))
	}
	number := &r.groups[f.index[d]]
	if *number == 0 {
		*number = f.group(d, rack)
	}
	return f.groups[*number-1]
}

// group numbers, from 1, a switch's ECMP group towards a rack. Most racks get the same one.
func (f *Fabric) group(d topology.DeviceID, rack int32) int32 {
	left := f.Left(d, rack)
	links := slices.DeleteFunc(slices.Clone(f.Trunks(d)), func(l topology.LinkID) bool { return f.Left(f.Links[l].To, rack) != left-1 })
	links = append(links, f.PeerLinks(d, rack)...)
	key, _ := binary.Append(nil, binary.NativeEndian, links)
	if f.groupNumbers[string(key)] == 0 {
		f.groups = append(f.groups, slices.Clone(links))
		f.groupNumbers[string(key)] = int32(len(f.groups))
	}
	return f.groupNumbers[string(key)]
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

// Mates returns the hosts in the named host's racks.
func (f *Fabric) Mates(host string) (names []string) {
	if id, ok := f.Named(host); ok {
		for _, own := range f.EndsOf(id) {
			for _, end := range f.Racks[f.Ends[own].Rack].Ends {
				names = append(names, f.Devices[f.Ends[end].Host].Name)
			}
		}
	}
	return names
}
