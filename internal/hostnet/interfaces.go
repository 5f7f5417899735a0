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
	MTU   int
}

// Interfaces returns the interfaces that packets for the given local addresses arrive on.
// An address on a loopback or a dummy is routed, and may be reached through any uplink.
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
	if slices.ContainsFunc(links, func(l netlink.Link) bool { return wanted[l.Attrs().Index] && virtual(l) }) && !addrs[0].IsLoopback() {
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
		if a := l.Attrs(); wanted[a.Index] {
			found = append(found, Interface{a.Index, a.Name, a.MTU})
		}
	}
	return found, nil
}

func virtual(l netlink.Link) bool {
	return l.Attrs().Flags&net.FlagLoopback != 0 || l.Type() == "dummy"
}

func isDefault(dst *net.IPNet) bool { return dst == nil || dst.IP.IsUnspecified() }
