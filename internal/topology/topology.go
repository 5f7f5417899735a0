// Package topology is the graph of hosts, switches and cables, read from the topology file.
//
// Traffic takes shortest paths, and hosts never forward.
package topology

import (
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"

	"dropsight/internal/api"
)

// DeviceID indexes Topology.Devices.
type DeviceID int32

// LinkID indexes Topology.Links.
type LinkID int32

// Device is a host or a switch.
type Device struct {
	Name    string
	Host    bool
	Tier    int          // links to the nearest host: 0 for a host, 1 for its switch
	Addrs   []netip.Addr // sorted, so IPv4 comes first
	Out, In []LinkID     // In[i] is the reverse of Out[i]
}

// Link is one direction of a cable.
type Link struct {
	From, To         DeviceID
	FromPort, ToPort string
	Reverse          LinkID
}

// Topology is immutable and safe for concurrent use. Callers must not change the slices that it hands out.
type Topology struct {
	Devices []Device // in the order of their first rows
	Links   []Link

	named     map[string]DeviceID // by folded name
	addresses map[netip.Addr]address
	portAddrs []map[string][]netip.Addr // by device and port name
	trunks    [][]LinkID                // by device: the links from a switch to other switches

	switchIndex []int32                   // by device: a dense number for each switch, and -1 for hosts
	switchID    []DeviceID                // its inverse
	neighbours  [][]int32                 // by switch index: the switch index that each trunk leads to
	distances   []atomic.Pointer[[]uint8] // by switch index, filled on demand

	twins  func() map[LinkID][]LinkID // worked out on first use
	stable func() *stableIDs          // likewise
	losses func() losses              // likewise
}

type address struct {
	owners  []DeviceID // sorted; only switches share an address
	vrf     string     // of a host's address, in lower case
	virtual bool       // on a bond or loopback
	links   []LinkID   // out of the cabled ports that have it; all of a host's links if it is virtual
}

// fold makes names match whatever their letter case.
func fold(name string) string { return strings.ToLower(name) }

// Named finds a device by name, in any letter case.
func (t *Topology) Named(name string) (DeviceID, bool) {
	d, ok := t.named[fold(name)]
	return d, ok
}

// Owner finds the one device that has an address. An address that switches share has no owner.
func (t *Topology) Owner(a netip.Addr) (DeviceID, bool) {
	if owners := t.Owners(a); len(owners) == 1 {
		return owners[0], true
	}
	return 0, false
}

// Owners returns every device that has an address: several switches for an anycast gateway or a shared VTEP.
func (t *Topology) Owners(a netip.Addr) []DeviceID { return t.addresses[a.Unmap()].owners }

// PortLink returns the link out of the one cabled port that has an address.
// It is false if any other interface has the address too, as when unnumbered ports borrow the loopback's.
func (t *Topology) PortLink(a netip.Addr) (LinkID, bool) {
	if found := t.addresses[a.Unmap()]; !found.virtual && len(found.links) == 1 {
		return found.links[0], true
	}
	return 0, false
}

// Uplinks returns the links by which a host's address sends; it receives on their reverses.
// That is the address's own port or, for a bond or loopback, all of the host's links.
func (t *Topology) Uplinks(a netip.Addr) []LinkID {
	if found, ok := t.addresses[a.Unmap()]; ok && t.Devices[found.owners[0]].Host {
		return found.links
	}
	return nil
}

// Network is the addresses of one family in one VRF. No probe passes from one network to another.
type Network struct {
	IPv6 bool
	VRF  string
}

// Network returns the network of a host's address.
func (t *Topology) Network(a netip.Addr) Network {
	a = a.Unmap()
	return Network{a.Is6(), t.addresses[a].vrf}
}

// Probed returns the addresses of a host that carry probes. In each network that is the address of its only link,
// or else its bond or loopback, or else one address for each port.
func (t *Topology) Probed(host DeviceID) []netip.Addr {
	d := &t.Devices[host]
	rank := func(a netip.Addr) int {
		if found := t.addresses[a]; !found.virtual {
			return 2*len(found.links) + 1
		}
		return 2 * len(d.Out)
	}
	candidates := slices.Clone(d.Addrs)
	slices.SortStableFunc(candidates, func(a, b netip.Addr) int { return rank(b) - rank(a) })
	var chosen []netip.Addr
	covered := map[Network][]LinkID{}
	for _, a := range candidates {
		network, uplinks := t.Network(a), t.Uplinks(a)
		if len(uplinks) > 0 && !slices.ContainsFunc(uplinks, func(l LinkID) bool { return slices.Contains(covered[network], l) }) {
			chosen, covered[network] = append(chosen, a), append(covered[network], uplinks...)
		}
	}
	slices.SortFunc(chosen, netip.Addr.Compare)
	return chosen
}

// Trunks returns the links from a switch to other switches.
func (t *Topology) Trunks(d DeviceID) []LinkID { return t.trunks[d] }

// HostLink reports whether either end of l is a host.
func (t *Topology) HostLink(l LinkID) bool {
	return t.Devices[t.Links[l].From].Host || t.Devices[t.Links[l].To].Host
}

// Parallel returns the links that join the same two devices as l, in the same direction, l included.
// A trace names devices, so it cannot choose among them.
func (t *Topology) Parallel(l LinkID) []LinkID {
	var bundle []LinkID
	for _, m := range t.Devices[t.Links[l].From].Out {
		if t.Links[m].To == t.Links[l].To {
			bundle = append(bundle, m)
		}
	}
	return bundle
}

// API names a link as findings do.
func (t *Topology) API(l LinkID) api.Link {
	link := &t.Links[l]
	return api.Link{
		FromDevice: t.Devices[link.From].Name, FromPort: link.FromPort,
		ToDevice: t.Devices[link.To].Name, ToPort: link.ToPort,
	}
}

// Find is the inverse of API.
func (t *Topology) Find(l api.Link) (LinkID, bool) {
	from, fromOK := t.Named(l.FromDevice)
	to, toOK := t.Named(l.ToDevice)
	if !fromOK || !toOK {
		return 0, false
	}
	for _, id := range t.Devices[from].Out {
		link := &t.Links[id]
		if link.To == to && strings.EqualFold(link.FromPort, l.FromPort) && strings.EqualFold(link.ToPort, l.ToPort) {
			return id, true
		}
	}
	return 0, false
}
