package sandbox

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync/atomic"

	"github.com/vishvananda/netlink"

	"dropsight/internal/lab/veth"
)

// MaxManaged is how many namespaces the management network holds.
const MaxManaged = 1<<12 - 3

const noLinkLocal = 1 // IN6_ADDR_GEN_MODE_NONE

// Management is the out-of-band network, 198.19.240.0/20. The sandbox's own namespace
// routes between one veth pair for each member. Its neighbour entries are permanent,
// which exempts them from the limit that all namespaces of a machine share.
type Management struct {
	members atomic.Uint32
}

// NewManagement turns the sandbox's own namespace into the router.
func NewManagement() (*Management, error) {
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0); err != nil {
		return nil, fmt.Errorf("management network: %w", err)
	}
	return &Management{}, nil
}

// Join gives ns an interface mgmt0, and returns its address.
func (m *Management) Join(ns Netns) (netip.Addr, error) {
	n := m.members.Add(1)
	if n > MaxManaged {
		return netip.Addr{}, fmt.Errorf("the management network holds only %d hosts", MaxManaged)
	}
	addr, router := managementAddr(n), managementAddr(MaxManaged+1)
	mac := net.HardwareAddr{2, 0, 0, 0, 0, 1} // at both ends
	pair := netlink.NewVeth(netlink.NewLinkAttrs())
	pair.Name, pair.HardwareAddr, pair.NumTxQueues, pair.NumRxQueues = fmt.Sprintf("m%d", n), mac, 1, 1
	pair.PeerName, pair.PeerHardwareAddr, pair.PeerNamespace = "mgmt0", mac, netlink.NsFd(ns)
	pair.PeerNumTxQueues, pair.PeerNumRxQueues = 1, 1
	err := netlink.LinkAdd(pair)
	if err == nil {
		err = connect(pair.Name, mac, netip.Addr{}, addr, netip.PrefixFrom(addr, 32))
	}
	if err == nil {
		err = ns.Do(func() error { return connect("mgmt0", mac, addr, router, netip.PrefixFrom(managementAddr(0), 20)) })
	}
	if err == nil {
		err = veth.AwaitCarrier(&netlink.Handle{}, pair.Name)
	}
	if err != nil {
		return netip.Addr{}, fmt.Errorf("management network: %w", err)
	}
	return addr, nil
}

// connect brings one end of a pair up, with a route to dst through the peer.
func connect(name string, peerMAC net.HardwareAddr, own, peer netip.Addr, dst netip.Prefix) error {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	// No link-local chatter. A kernel without IPv6 refuses. The sysctl for this takes seconds among 1,000 namespaces.
	_ = netlink.LinkSetIP6AddrGenMode(link, noLinkLocal)
	if own.IsValid() {
		if err := netlink.AddrAdd(link, &netlink.Addr{IPNet: netlink.NewIPNet(own.AsSlice())}); err != nil {
			return err
		}
	}
	if err := netlink.LinkSetUp(link); err != nil {
		return err
	}
	index := link.Attrs().Index
	if err := netlink.NeighAdd(&netlink.Neigh{LinkIndex: index, IP: peer.AsSlice(), HardwareAddr: peerMAC, State: netlink.NUD_PERMANENT}); err != nil {
		return err
	}
	route := &netlink.Route{LinkIndex: index, Dst: &net.IPNet{IP: dst.Addr().AsSlice(), Mask: net.CIDRMask(dst.Bits(), 32)}}
	if !dst.IsSingleIP() {
		route.Gw, route.Flags = peer.AsSlice(), int(netlink.FLAG_ONLINK)
	}
	return netlink.RouteAdd(route)
}

func managementAddr(n uint32) netip.Addr {
	var a [4]byte
	binary.BigEndian.PutUint32(a[:], 198<<24|19<<16|240<<8+n)
	return netip.AddrFrom4(a)
}
