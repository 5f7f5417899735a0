package linux

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strconv"
	"unsafe"

	"github.com/google/nftables"
	rawnetlink "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"dropsight/internal/lab/fabric"
)

// node is a device's network namespace, with the sockets that control it.
type node struct {
	ns     int
	links  *netlink.Handle
	routes map[int][]int // by host: the next hops that are installed

	tracer int // a host's packet socket, which only sends; 0 if there is none

	// Only a switch has these, and owns its namespace.
	nft *nftables.Conn
	log *rawnetlink.Conn
}

// hashSysctls make the kernel hash the real five-tuple, and accept replies on any port.
func hashSysctls(seed uint32) map[string]string {
	const fiveTuple = "55"
	return map[string]string{
		"ipv4/fib_multipath_hash_policy": "3", "ipv4/fib_multipath_hash_fields": fiveTuple,
		"ipv6/fib_multipath_hash_policy": "3", "ipv6/fib_multipath_hash_fields": fiveTuple,
		"ipv4/fib_multipath_hash_seed": strconv.Itoa(int(seed>>1 | 1)), // for both families; 0 would mean a random one
		"ipv4/conf/all/rp_filter":      "0", "ipv4/conf/default/rp_filter": "0",
	}
}

// openHost attaches to a namespace that the runner made.
func (n *node) openHost(ns int, seed uint32) error {
	n.ns = ns
	return fabric.Inside(ns, func() error {
		fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("open packet socket: %w", err)
		}
		n.tracer = fd
		return errors.Join(unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_QDISC_BYPASS, 1), n.open(hashSysctls(seed)))
	})
}

// openSwitch makes a namespace that has no name, so it ends with the process.
func (n *node) openSwitch(like int, seed uint32, replyFromIngress bool) error {
	sysctls := hashSysctls(seed)
	maps.Copy(sysctls, map[string]string{
		"ipv4/ip_forward": "1", "ipv6/conf/all/forwarding": "1", "ipv6/conf/default/forwarding": "1",
		"ipv6/conf/default/addr_gen_mode": "1", // no link-local addresses to answer from
	})
	if replyFromIngress {
		sysctls["ipv4/icmp_errors_use_inbound_ifaddr"] = "1"
	}
	return fabric.Inside(like, func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("new network namespace: %w", err)
		}
		if n.ns, err = unix.Open("/proc/thread-self/ns/net", unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
			return err
		}
		if n.nft, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(enlargeBuffers)); err != nil {
			unix.Close(n.ns)
			return fmt.Errorf("the Linux fabric needs nftables: %w", err)
		}
		if n.log, err = openLog(); err != nil {
			return fmt.Errorf("the Linux fabric needs nfnetlink_log: %w", err)
		}
		return n.open(sysctls)
	})
}

func (n *node) open(sysctls map[string]string) (err error) {
	for _, name := range slices.Sorted(maps.Keys(sysctls)) {
		if err := os.WriteFile("/proc/sys/net/"+name, []byte(sysctls[name]), 0); err != nil {
			return fmt.Errorf("the Linux fabric needs IPv6, multipath routing and Linux 6.11 or later: %w", err)
		}
	}
	n.routes = map[int][]int{}
	n.links, err = netlink.NewHandle(unix.NETLINK_ROUTE)
	return err
}

// enlargeBuffers goes past the system's limit where the process may.
func enlargeBuffers(c *rawnetlink.Conn) error {
	if err := c.SetWriteBuffer(4 << 20); err != nil {
		return err
	}
	return c.SetReadBuffer(64 << 20)
}

func (n *node) close() {
	if n.links != nil {
		n.links.Close()
	}
	if n.tracer != 0 {
		unix.Close(n.tracer)
	}
	if n.log != nil {
		n.log.Close()
	}
	if n.nft != nil {
		_ = n.nft.CloseLasting()
		unix.Close(n.ns)
	}
}

// disableOffloads turns transmit checksumming off, and with it segmentation, which depends on it.
func (n *node) disableOffloads(port string) error {
	return fabric.Inside(n.ns, func() error {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		request := struct {
			name  [unix.IFNAMSIZ]byte
			value *[2]uint32
			_     [24]byte
		}{value: &[2]uint32{unix.ETHTOOL_STXCSUM, 0}}
		copy(request.name[:], port)
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request))); errno != 0 {
			return fmt.Errorf("turn offloads off: %w", errno)
		}
		return nil
	})
}

// Every port has the same hardware address, and knows its peer by the same link-local addresses.
var (
	portMAC      = net.HardwareAddr{2, 0, 0, 0, 0, 2}
	peer4, peer6 = net.IPv4(169, 254, 0, 1).To4(), net.ParseIP("fe80::1")
)
