// Package express joins the fast fabric's hosts in the kernel, so that forwarders copy only what they change.
//
// A BPF program draws one random number for each frame, its luck, and compares it with the chance that the frame's path
// leaves it whole. It delivers an unharmed frame at once, and leaves a receipt that a forwarder counts. It diverts the
// others to a forwarder, where the same luck says which packet is hit first.
//
// Hosts learn nothing from that. Only harm, a short TTL or another protocol diverts a frame, and then those behind it
// for the same receiver, which stay in order. Its arrival is stamped with the time at which it was diverted.
package express

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/veth"
)

const (
	hostDevice = fabric.HostDevice
	// firstPort plus a host's device number is the interface index of its port.
	firstPort   = 1000
	noLinkLocal = 1 // IN6_ADDR_GEN_MODE_NONE
)

var (
	hostMAC, gatewayMAC = net.HardwareAddr{2, 0, 0, 0, 1, 1}, net.HardwareAddr{2, 0, 0, 0, 1, 2}
	gateway             = netip.MustParseAddr("198.19.239.254")
	etherTypeIPv4       = []byte{0x08, 0x00}
)

// Hub is a network namespace with a port for each host and a device for each lane.
type Hub struct {
	Lanes []*Lane

	*tables
	ns      netns.NsHandle
	links   *netlink.Handle
	shared  *ebpf.Map // holds the tables
	mapped  []byte
	owned   []io.Closer
	dropped uint64 // as last read
}

// Check returns an error if this process may not load the programs.
func Check() error {
	p, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: exit()})
	if err != nil {
		return fmt.Errorf("it needs root and BPF: %w", err)
	}
	return p.Close()
}

// Open gives each host its interface, and deals the hosts out to so many lanes. They must use IPv4 alone.
func Open(c fabric.Config, router Router, lanes int) (*Hub, error) {
	var hosts []int
	for _, host := range c.Hosts {
		d, _ := c.Clos.Named(host.Name)
		hosts = append(hosts, d)
	}
	h := &Hub{ns: netns.None(), tables: newTables(c.Clos, router, hosts)}
	err := fabric.Inside(c.Hosts[0].Netns, func() error { return h.build(lanes) }) // which brings the thread home
	for i := 0; err == nil && i < len(hosts); i++ {
		err = h.join(hosts[i], c.Hosts[i], h.Lanes[i%lanes])
	}
	for i := 0; err == nil && i < len(hosts); i++ {
		err = fabric.Inside(c.Hosts[i].Netns, func() error { return veth.AwaitCarrier(&netlink.Handle{}, hostDevice) })
	}
	if err != nil {
		h.Close()
		return nil, err
	}
	return h, nil
}

// build leaves the thread in the new namespace.
func (h *Hub) build(lanes int) (err error) {
	if h.ns, err = netns.New(); err != nil {
		return err
	}
	if h.links, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
		return err
	}
	if err := h.shareTables(); err != nil {
		return err
	}
	for i := range lanes {
		l, err := h.openLane(fmt.Sprintf("lane%d", i))
		if err != nil {
			return err
		}
		h.Lanes = append(h.Lanes, l)
	}
	return nil
}

// shareTables moves them to memory that the programs see too.
func (h *Hub) shareTables() (err error) {
	size := 4 * len(h.words)
	spec := ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: uint32(size), MaxEntries: 1, Flags: unix.BPF_F_MMAPABLE}
	if h.shared, err = h.newMap(spec); err != nil {
		return err
	}
	h.mapped, err = unix.Mmap(h.shared.FD(), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map the tables: %w", err)
	}
	shared := unsafe.Slice((*uint32)(unsafe.Pointer(&h.mapped[0])), len(h.words))
	copy(shared, h.words)
	h.words = shared
	return nil
}

func (h *Hub) newMap(spec ebpf.MapSpec) (*ebpf.Map, error) {
	m, err := ebpf.NewMap(&spec)
	if err == nil {
		h.owned = append(h.owned, m)
	}
	return m, err
}

func (h *Hub) newProgram(instructions code) (*ebpf.Program, error) {
	p, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: instructions})
	if err == nil {
		h.owned = append(h.owned, p)
	}
	return p, err
}

// start runs p on all that arrives at one of the hub's devices, and sets that up.
// Unlike tcx, clsact does not wait for every CPU.
func (h *Hub) start(link netlink.Link, p *ebpf.Program) error {
	index := link.Attrs().Index
	_ = h.links.LinkSetIP6AddrGenMode(link, noLinkLocal) // a kernel without IPv6 refuses
	qdisc := netlink.QdiscAttrs{LinkIndex: index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}
	filter := netlink.FilterAttrs{LinkIndex: index, Parent: netlink.HANDLE_MIN_INGRESS, Protocol: unix.ETH_P_ALL}
	return errors.Join(
		h.links.QdiscAdd(&netlink.Clsact{QdiscAttrs: qdisc}),
		h.links.FilterAdd(&netlink.BpfFilter{FilterAttrs: filter, Fd: p.FD(), DirectAction: true}),
		h.links.LinkSetUp(link))
}

func (h *Hub) join(device int, host fabric.Host, l *Lane) error {
	pair := netlink.NewVeth(netlink.NewLinkAttrs())
	pair.Name, pair.Index, pair.HardwareAddr = fmt.Sprintf("port%d", device), firstPort+device, gatewayMAC
	pair.PeerName, pair.PeerNamespace, pair.PeerHardwareAddr = hostDevice, netlink.NsFd(host.Netns), hostMAC
	pair.NumTxQueues, pair.NumRxQueues, pair.PeerNumTxQueues, pair.PeerNumRxQueues = 1, 1, 1, 1
	pair.MTU = h.clos.Spec.MTU
	err := h.links.LinkAdd(pair)
	if err == nil {
		err = h.start(pair, l.entry)
	}
	if err == nil {
		err = fabric.Inside(host.Netns, func() error { return configure(h.clos.Devices[device].Addrs[0]) })
	}
	if err != nil {
		return fmt.Errorf("interface of %s: %w", host.Name, err)
	}
	return nil
}

// configure runs in a host's namespace.
func configure(addr netip.Addr) error {
	link, err := netlink.LinkByName(hostDevice)
	if err != nil {
		return err
	}
	index, via := link.Attrs().Index, gateway.AsSlice()
	_ = netlink.LinkSetIP6AddrGenMode(link, noLinkLocal) // a kernel without IPv6 refuses
	return errors.Join(
		netlink.LinkSetUp(link),
		fabric.AddAddrs(&netlink.Handle{}, link, []netip.Addr{addr}),
		netlink.NeighAdd(&netlink.Neigh{LinkIndex: index, IP: via, HardwareAddr: gatewayMAC, State: netlink.NUD_PERMANENT}),
		netlink.RouteAdd(&netlink.Route{
			LinkIndex: index, Dst: fabric.Everywhere(addr), Gw: via, Flags: int(netlink.FLAG_ONLINK),
		}))
}

// SetChance sets each packet's chance of harm on a link. Calls must not overlap each other, or Close.
func (h *Hub) SetChance(link int, chance float64) {
	if h.mapped != nil {
		h.setChance(link, chance)
	}
}

// Overflows returns how many frames the hub's devices have dropped since the last call.
func (h *Hub) Overflows() (uint64, error) {
	links, err := h.links.LinkList()
	if err != nil {
		return 0, err
	}
	before := h.dropped
	h.dropped = 0
	for _, link := range links {
		h.dropped += link.Attrs().Statistics.RxDropped + link.Attrs().Statistics.TxDropped
	}
	return h.dropped - before, nil
}

// Close removes the interfaces. No lane may be in use.
func (h *Hub) Close() {
	for _, c := range h.owned {
		c.Close()
	}
	if h.mapped != nil {
		_ = unix.Munmap(h.mapped) // fails only for a range that is not mapped
	}
	if h.mapped = nil; h.links != nil {
		h.links.Close()
	}
	h.ns.Close()
}
