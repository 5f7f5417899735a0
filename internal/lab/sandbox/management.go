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

const (
	noLinkLocal = 1 // IN6_ADDR_GEN_MODE_NONE

	managementBase, managementBits = 198<<24 | 19<<16 | 240<<8, 20
)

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
	return m.JoinAs(ns, int(m.members.Add(1))-1)
}

// JoinAs is Join for a caller that numbers all members itself, from 0.
func (m *Management) JoinAs(ns Netns, member int) (netip.Addr, error) {
	if member >= MaxManaged {
		return netip.Addr{}, fmt.Errorf("the management network holds only %d hosts", MaxManaged)
	}
	addr, router := ManagementAddr(member), ManagementAddr(MaxManaged)
	mac := net.HardwareAddr{2, 0, 0, 0, 0, 1} // at both ends
	pair := netlink.NewVeth(netlink.NewLinkAttrs())
	pair.Name, pair.HardwareAddr, pair.NumTxQueues, pair.NumRxQueues = fmt.Sprintf("m%d", member+1), mac, 1, 1
	pair.PeerName, pair.PeerHardwareAddr, pair.PeerNamespace = "mgmt0", mac, netlink.NsFd(ns)
	pair.PeerNumTxQueues, pair.PeerNumRxQueues = 1, 1
	err := netlink.LinkAdd(pair)
	if err == nil {
		err = connect(pair.Name, mac, netip.Addr{}, addr, netip.PrefixFrom(addr, 32))
	}
	if err == nil {
		everyMember := netip.PrefixFrom(ManagementAddr(-1), managementBits)
		err = ns.Do(func() error { return connect("mgmt0", mac, addr, router, everyMember) })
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

// ManagementAddr returns the address of a member.
func ManagementAddr(member int) netip.Addr {
	var a [4]byte
	binary.BigEndian.PutUint32(a[:], uint32(managementBase+1+member))
	return netip.AddrFrom4(a)
}

func managementMember(addr [4]byte) int {
	return int(binary.BigEndian.Uint32(addr[:])) - managementBase - 1
}
