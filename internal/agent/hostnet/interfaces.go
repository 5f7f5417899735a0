package hostnet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// ErrNoAddress says that the host has none of the addresses asked for.
var ErrNoAddress = errors.New("no interface has the address")

// Device is a network interface that probes pass.
type Device struct {
	Index int
	Name  string
	Kind  string // as in `ip -d link`, or "device" for a NIC
	// Port marks the bottom of a stack of bonds, VLANs, bridges and the like.
	Port bool

	tapped bool // arrivals are read here: at the port, unless they still have two VLAN tags there
	guest  bool // one of a bridge's several veths, any of which may be the way out
}

// Layout is the devices between some of the host's addresses and the wire.
type Layout struct {
	Devices []Device
	// Bound is the interface that holds each address and sends its probes. It is 0 for a routed address:
	// one on a loopback or a dummy, which may be reached through any interface.
	Bound map[netip.Addr]int
	// Missing are the addresses that no interface has, or not yet for use. They are not in Bound.
	Missing []netip.Addr
	MTU     int // the least on the way; zero if none is known
	// Egress and MACs are set by a Monitor. MACs lists the Ethernet addresses of the Devices, but for guests'.
	Egress Egress
	MACs   string

	// mtus are the least under each address that is bound.
	mtus map[netip.Addr]int
	// above are the addresses that are bound to each device, or to one that lies on it.
	above map[int][]netip.Addr
	// taps are the tapped devices under each address, if the addresses are on several interfaces.
	taps map[netip.Addr][]int
	// repeats are the interfaces that only repeat the arrivals of those under them. It is set if an address is routed.
	repeats []int
	// subnets are those of the addresses.
	subnets []netip.Prefix
	// macs are the Ethernet addresses of the interfaces that lie on others, and of the NICs under those.
	macs []net.HardwareAddr
	// tags are the VLAN ids that the host takes, or nil if it may take any.
	tags []int
	// tagsAt are those of the VLANs that lie on each interface.
	tagsAt map[int][]int
}

// Present returns those of the addresses that are not missing.
func (l *Layout) Present(addrs []netip.Addr) []netip.Addr {
	return slices.DeleteFunc(slices.Clone(addrs), func(a netip.Addr) bool { return slices.Contains(l.Missing, a) })
}

// MTUOf returns the least MTU on one address's way, or zero if none is known.
func (l *Layout) MTUOf(addr netip.Addr) int { return cmp.Or(l.mtus[addr], l.MTU) }

func (l *Layout) routed() bool {
	for _, index := range l.Bound {
		if index == 0 {
			return true
		}
	}
	return false
}

func (l *Layout) indexes(keep func(Device) bool) (indexes []int) {
	for _, d := range l.Devices {
		if keep(d) {
			indexes = append(indexes, d.Index)
		}
	}
	return indexes
}

// Interfaces returns the layout under the given local addresses.
func Interfaces(addrs []netip.Addr) (*Layout, error) {
	r, err := openRtnl()
	if err != nil {
		return nil, err
	}
	defer r.close()
	c, err := r.config(new(table))
	if err != nil {
		return nil, err
	}
	return c.layout(addrs)
}

// layout follows each address down to its ports. A routed address uses the interfaces that have a gateway.
func (c *config) layout(addrs []netip.Addr) (*Layout, error) {
	s := newStack(c.links)
	l := &Layout{Bound: map[netip.Addr]int{}, mtus: map[netip.Addr]int{}, macs: s.macs(c.links), tags: tags(c.links), tagsAt: s.tagsAt(c.links)}
	for _, addr := range addrs {
		i := slices.IndexFunc(c.addrs, func(a netlink.Addr) bool { return a.IP.Equal(addr.AsSlice()) && a.Flags&unix.IFA_F_TENTATIVE == 0 })
		if i < 0 || s.links[c.addrs[i].LinkIndex] == nil {
			if l.Missing = append(l.Missing, addr); len(l.Missing) == len(addrs) {
				return nil, fmt.Errorf("%w %s", ErrNoAddress, addr)
			}
			continue
		}
		l.Bound[addr], l.subnets = 0, append(l.subnets, prefix(c.addrs[i].IPNet))
		if link := s.links[c.addrs[i].LinkIndex]; !s.leadsNowhere(link) {
			l.Bound[addr] = link.Attrs().Index
			s.descend(l, link, 0, false)
			var alone Layout
			s.descend(&alone, link, 0, false)
			l.mtus[addr] = alone.MTU
		}
	}
	l.above = s.above(addrs, l.Bound)
	if !l.routed() {
		l.taps = s.taps(l.Bound)
		return l, nil
	}
	someUsed := slices.ContainsFunc(c.links, func(link netlink.Link) bool { return c.uplinks[link.Attrs().Index] })
	for _, link := range c.links {
		// Probes may come in by a NIC that they do not leave by, but not by a container's interface.
		used, uplink := c.uplinks[link.Attrs().Index]
		if uplink && !s.leadsNowhere(link) && (used || !someUsed || s.onNIC(link)) {
			s.descend(l, link, 0, false)
		}
	}
	l.repeats = l.indexes(func(d Device) bool { return !d.tapped })
	inUse := l.indexes(func(Device) bool { return true })
	for _, link := range c.links {
		if index := link.Attrs().Index; len(s.under(link)) > 0 && !slices.Contains(inUse, index) {
			l.repeats = append(l.repeats, index)
		}
	}
	return l, nil
}

// stack knows which interface lies on which.
type stack struct {
	links   map[int]netlink.Link
	members map[int][]netlink.Link // by master
}

func newStack(links []netlink.Link) stack {
	s := stack{map[int]netlink.Link{}, map[int][]netlink.Link{}}
	for _, link := range links {
		a := link.Attrs()
		s.links[a.Index] = link
		s.members[a.MasterIndex] = append(s.members[a.MasterIndex], link)
	}
	return s
}

func (s stack) leadsNowhere(link netlink.Link) bool {
	kind := link.Type()
	return link.Attrs().Flags&net.FlagLoopback != 0 || kind == "dummy" || kind == "vrf" || kind == "bridge" && len(s.under(link)) == 0
}

// under returns the interfaces that carry link's frames as they are. It leaves out a bridge's guests.
func (s stack) under(link netlink.Link) []netlink.Link {
	a := link.Attrs()
	switch link.Type() {
	case "vlan", "macvlan", "macvtap", "ipvlan":
		if parent := s.links[a.ParentIndex]; parent != nil && a.NetNsID < 0 {
			return []netlink.Link{parent}
		}
	case "bond", "team":
		return s.members[a.Index]
	case "bridge":
		uplinks := slices.DeleteFunc(slices.Clone(s.members[a.Index]), func(m netlink.Link) bool { return virtualCable(m.Type()) })
		if len(uplinks) > 0 {
			return uplinks
		}
		return s.members[a.Index]
	}
	return nil
}

func (s stack) macs(links []netlink.Link) (macs []net.HardwareAddr) {
	for _, upper := range links {
		under := s.under(upper)
		if len(under) == 0 {
			continue
		}
		for _, link := range append([]netlink.Link{upper}, under...) {
			mac := link.Attrs().HardwareAddr
			if len(mac) == 6 && (link == upper || !virtualCable(link.Type())) && !slices.ContainsFunc(macs, func(m net.HardwareAddr) bool { return slices.Equal(m, mac) }) {
				macs = append(macs, mac)
			}
		}
	}
	return macs
}

// tags returns nil if a bridge may take tags off.
func tags(links []netlink.Link) []int {
	ids := []int{0} // a tag with only a priority
	for _, link := range links {
		if vlan, ok := link.(*netlink.Vlan); ok {
			ids = append(ids, vlan.VlanId)
		} else if bridge, ok := link.(*netlink.Bridge); ok && bridge.VlanFiltering != nil && *bridge.VlanFiltering {
			return nil
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (s stack) tagsAt(links []netlink.Link) map[int][]int {
	ids := map[int][]int{}
	for _, link := range links {
		if vlan, ok := link.(*netlink.Vlan); ok {
			var l Layout
			s.descend(&l, link, 0, false)
			for _, d := range l.Devices {
				ids[d.Index] = append(ids[d.Index], vlan.VlanId)
			}
		}
	}
	return ids
}

func (s stack) taps(bound map[netip.Addr]int) (taps map[netip.Addr][]int) {
	if len(slices.Compact(slices.Sorted(maps.Values(bound)))) < 2 {
		return nil
	}
	taps = map[netip.Addr][]int{}
	for addr, index := range bound {
		taps[addr] = s.tapsUnder(index)
	}
	return taps
}

func (s stack) above(addrs []netip.Addr, bound map[netip.Addr]int) map[int][]netip.Addr {
	above := map[int][]netip.Addr{}
	for _, addr := range addrs {
		for _, index := range s.devicesUnder(bound[addr], func(Device) bool { return true }) {
			above[index] = append(above[index], addr)
		}
	}
	return above
}

func (s stack) onNIC(link netlink.Link) bool {
	return len(s.devicesUnder(link.Attrs().Index, func(d Device) bool { return d.Kind == "device" })) > 0
}

func (s stack) tapsUnder(index int) []int {
	return s.devicesUnder(index, func(d Device) bool { return d.tapped })
}

func (s stack) devicesUnder(index int, keep func(Device) bool) []int {
	var l Layout
	if link := s.links[index]; link != nil {
		s.descend(&l, link, 0, false)
	}
	return l.indexes(keep)
}

func virtualCable(kind string) bool { return kind == "veth" || kind == "tuntap" }

// descend adds link and all under it. tags counts the VLANs above it.
func (s stack) descend(l *Layout, link netlink.Link, tags int, guest bool) {
	a, under := link.Attrs(), s.under(link)
	d := Device{Index: a.Index, Name: a.Name, Kind: link.Type(), Port: len(under) == 0, guest: guest}
	if d.Kind == "vlan" {
		tags++
	}
	// The kernel takes one tag off before a packet socket looks.
	d.tapped = d.Port && tags < 2 || d.Kind == "vlan" && tags == 2
	if i := slices.IndexFunc(l.Devices, func(old Device) bool { return old.Index == d.Index }); i >= 0 {
		l.Devices[i].tapped = l.Devices[i].tapped || d.tapped
	} else {
		l.Devices = append(l.Devices, d)
	}
	if !guest && (l.MTU == 0 || a.MTU < l.MTU) {
		l.MTU = a.MTU
	}
	for _, lower := range under {
		s.descend(l, lower, tags, d.Kind == "bridge" && len(under) > 1 && virtualCable(lower.Type()))
	}
}
