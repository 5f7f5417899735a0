package linux

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/veth"
)

// build makes the namespaces, cables them, and installs counters and routes.
func (f *linuxFabric) build() error {
	if err := f.openNodes(); err != nil {
		return err
	}
	for up := 0; up < len(f.clos.Links); up += 2 {
		if f.nodes[f.clos.Links[up].From] == nil {
			continue
		}
		if err := f.cable(up); err != nil {
			return fmt.Errorf("link %s: %w", f.clos.API(up), err)
		}
	}
	for d, n := range f.nodes {
		if n == nil {
			continue
		}
		if err := f.furnish(d); err != nil {
			return fmt.Errorf("%s: %w", f.clos.Devices[d].Name, err)
		}
	}
	return f.installRoutes()
}

func (f *linuxFabric) openNodes() error {
	rng := rand.New(rand.NewPCG(f.config.Seed, 0))
	for d, device := range f.clos.Devices {
		var err error
		seed := rng.Uint32()
		if device.Tier != clos.Host {
			f.nodes[d] = &node{}
			err = f.nodes[d].openSwitch(f.config.Hosts[0].Netns, seed, f.config.ReplyAddress == "ingress")
		} else if i := slices.IndexFunc(f.config.Hosts, func(h fabric.Host) bool { return h.Name == device.Name }); i >= 0 {
			f.nodes[d], f.hosts = &node{}, append(f.hosts, d)
			err = f.nodes[d].openHost(f.config.Hosts[i].Netns, seed)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", device.Name, err)
		}
	}
	return nil
}

func (f *linuxFabric) cable(up int) error {
	l := f.clos.Links[up]
	pair := netlink.NewVeth(netlink.NewLinkAttrs())
	pair.Name, pair.HardwareAddr, pair.MTU = l.Port, portMAC, f.clos.Spec.MTU
	pair.PeerName, pair.PeerHardwareAddr, pair.PeerNamespace = f.clos.Links[up^1].Port, portMAC, netlink.NsFd(f.nodes[l.To].ns)
	pair.NumTxQueues, pair.NumRxQueues, pair.PeerNumTxQueues, pair.PeerNumRxQueues = 1, 1, 1, 1
	if err := f.nodes[l.From].links.LinkAdd(pair); err != nil {
		return err
	}
	if err := f.bringUp(up); err != nil {
		return err
	}
	if err := f.bringUp(up ^ 1); err != nil {
		return err
	}
	return veth.AwaitCarrier(f.nodes[l.From].links, l.Port)
}

// bringUp configures the port that a link leaves by.
func (f *linuxFabric) bringUp(link int) error {
	l := f.clos.Links[link]
	n := f.nodes[l.From]
	port, err := n.links.LinkByName(l.Port)
	if err != nil {
		return err
	}
	f.ifindex[link] = port.Attrs().Index
	if err := n.disableOffloads(l.Port); err != nil {
		return err
	}
	return n.address(port, l.Addrs)
}

func (n *node) address(port netlink.Link, addrs []netip.Addr) error {
	if err := n.links.LinkSetUp(port); err != nil {
		return err
	}
	return fabric.AddAddrs(n.links, port, addrs)
}

// furnish gives a cabled device its loopback and its neighbours, and then a host
// its default routes or a switch its counters.
func (f *linuxFabric) furnish(d int) error {
	n, device := f.nodes[d], f.clos.Devices[d]
	if device.Tier != clos.Host || len(device.Up) > 1 {
		if err := n.address(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1, Name: "lo"}}, device.Addrs); err != nil {
			return err
		}
	}
	for _, a := range device.Addrs {
		// Permanent entries escape the limit on neighbours that all namespaces of a machine share.
		for _, link := range f.cabled(d) {
			neighbour := &netlink.Neigh{LinkIndex: f.ifindex[link], IP: peerOf(a), HardwareAddr: portMAC, State: netlink.NUD_PERMANENT}
			if err := n.links.NeighSet(neighbour); err != nil {
				return fmt.Errorf("add neighbour: %w", err)
			}
		}
		if device.Tier == clos.Host {
			if err := f.setRoute(d, a, fabric.Everywhere(a), device.Up); err != nil {
				return err
			}
		}
	}
	if device.Tier == clos.Host {
		return nil
	}
	return f.installCounters(d)
}

// cabled returns a device's outgoing links, except those to hosts that were left out.
func (f *linuxFabric) cabled(d int) []int {
	device := &f.clos.Devices[d]
	return slices.DeleteFunc(slices.Concat(device.Up, device.Down), func(link int) bool { return f.ifindex[link] == 0 })
}

func peerOf(a netip.Addr) net.IP {
	if a.Is4() {
		return peer4
	}
	return peer6
}
