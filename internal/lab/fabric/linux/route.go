package linux

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
)

// installRoutes brings every device's route to every host in line with f.routes.
func (f *linuxFabric) installRoutes() error {
	for d, n := range f.nodes {
		if n == nil {
			continue
		}
		for _, host := range f.hosts {
			if host == d {
				continue
			}
			live, _ := f.routes.Live(f.routes.Group(d, host), host, nil)
			if slices.Equal(live, n.routes[host]) {
				continue
			}
			for i, a := range f.clos.Devices[host].Addrs {
				if err := f.setRoute(d, f.clos.Devices[d].Addrs[i], fabric.Only(a), live); err != nil {
					return fmt.Errorf("%s: %w", f.clos.Devices[d].Name, err)
				}
			}
			n.routes[host] = live
		}
	}
	return nil
}

// setRoute routes dst over some of device d's links. own is d's address in that family.
func (f *linuxFabric) setRoute(d int, own netip.Addr, dst *net.IPNet, links []int) error {
	route := &netlink.Route{Dst: dst}
	if f.clos.Devices[d].Tier == clos.Host || f.config.ReplyAddress == "loopback" {
		route.Src = own.AsSlice()
	}
	for _, link := range links {
		route.MultiPath = append(route.MultiPath, &netlink.NexthopInfo{LinkIndex: f.ifindex[link], Gw: peerOf(own), Flags: unix.RTNH_F_ONLINK})
	}
	if err := f.nodes[d].links.RouteReplace(route); err != nil {
		return fmt.Errorf("route to %s: %w", dst, err)
	}
	return nil
}
