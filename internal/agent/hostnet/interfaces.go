package hostnet

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
)

// Interface is a network interface that probes use.
type Interface struct {
	Index int
	Name  string
	MTU   int // zero if no probe is known to leave by it
	// Routed marks a loopback or a dummy. Its addresses may be reached through any interface, also one added later.
	Routed bool
	Slaves []int
}

func routed(ifaces []Interface) bool {
	return slices.ContainsFunc(ifaces, func(i Interface) bool { return i.Routed })
}

// Interfaces returns the interfaces that packets for the given local addresses arrive on.
// For a routed address, those are all that have a gateway or could get one.
func Interfaces(addrs []netip.Addr) ([]Interface, error) {
	links, err := netlink.LinkList()
	if err != nil {
		return nil, fmt.Errorf("list interfaces: %w", err)
	}
	held, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if err != nil {
		return nil, fmt.Errorf("list addresses: %w", err)
	}
	wanted := map[int]bool{}
	for _, addr := range addrs {
		i := slices.IndexFunc(held, func(a netlink.Addr) bool { return a.IP.Equal(addr.AsSlice()) })
		if i < 0 {
			return nil, fmt.Errorf("no interface has the address %s", addr)
		}
		wanted[held[i].LinkIndex] = true
	}
	anywhere := slices.ContainsFunc(links, func(l netlink.Link) bool { return wanted[l.Attrs().Index] && virtual(l) })
	if anywhere {
		routes, err := netlink.RouteList(nil, netlink.FAMILY_ALL)
		if err != nil {
			return nil, fmt.Errorf("list routes: %w", err)
		}
		for _, r := range routes {
			wanted[r.LinkIndex] = wanted[r.LinkIndex] || r.Gw != nil || r.Via != nil || isDefault(r.Dst)
			for _, hop := range r.MultiPath {
				wanted[hop.LinkIndex] = true
			}
		}
	}
	var found []Interface
	for _, l := range links {
		a := l.Attrs()
		iface := Interface{Index: a.Index, Name: a.Name, Routed: virtual(l)}
		if wanted[a.Index] && !iface.Routed {
			iface.MTU = a.MTU
		}
		for _, slave := range links {
			if slave.Attrs().MasterIndex == a.Index && slave.Type() != "tuntap" && (slave.Type() != "veth" || l.Type() != "bridge") { // not a bridge's guests
				iface.Slaves = append(iface.Slaves, slave.Attrs().Index)
			}
		}
		spare := anywhere && a.MasterIndex == 0 && !iface.Routed && slices.Contains([]string{"device", "bond", "vlan"}, l.Type())
		if wanted[a.Index] || spare {
			found = append(found, iface)
		}
	}
	return found, nil
}

func virtual(l netlink.Link) bool {
	return l.Attrs().Flags&net.FlagLoopback != 0 || l.Type() == "dummy"
}

func isDefault(dst *net.IPNet) bool { return dst == nil || dst.IP.IsUnspecified() }
