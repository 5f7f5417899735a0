package fast

import (
	"fmt"
	"net/netip"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"dropsight/internal/lab/fabric"
)

const tunName = fabric.HostDevice

// queueLen is how many frames of one host may wait for a forwarder. The hosts share a budget,
// so that a lab which is overloaded drops packets, and says so, before it runs out of memory.
func queueLen(c fabric.Config, hosts int) int {
	const least, most = 2048, 1<<15 - 1 // the kernel allows no more
	budget := 1 << 18                   // trains of about 9 KB
	if c.NoOffloads {
		budget *= 16
	}
	return min(max(budget/hosts, least), most)
}

// tun is a host's interface. It vanishes when fd is closed.
type tun struct {
	host       int
	name       string
	fd         int
	nl         *netlink.Handle // in the host's namespace
	overflowed uint64          // as last read
}

func openTUN(c fabric.Config, h fabric.Host, queue int) (*tun, error) {
	t := &tun{name: h.Name, fd: -1}
	t.host, _ = c.Clos.Named(h.Name)
	err := fabric.Inside(h.Netns, func() (err error) {
		if t.nl, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
			return err
		}
		return t.create(!c.NoOffloads)
	})
	if err == nil {
		err = t.configure(c.Clos.Devices[t.host].Addrs, c.Clos.Spec.MTU, queue)
	}
	if err != nil {
		t.close()
		return nil, fmt.Errorf("interface of %s: %w", h.Name, err)
	}
	return t, nil
}

func (t *tun) create(offloads bool) (err error) {
	if t.fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return fmt.Errorf("the fast fabric needs /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(tunName)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(t.fd, unix.TUNSETIFF, request); err != nil {
		return fmt.Errorf("create TUN device: %w", err)
	}
	if offloads {
		if err := unix.IoctlSetInt(t.fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_USO4|unix.TUN_F_USO6); err != nil {
			return fmt.Errorf("UDP offloads on a TUN device need Linux 6.2 or later: %w", err)
		}
	}
	return nil
}

func (t *tun) configure(addrs []netip.Addr, mtu, queue int) error {
	link, err := t.nl.LinkByName(tunName)
	if err != nil {
		return err
	}
	if err := t.nl.LinkSetMTU(link, mtu); err != nil {
		return fmt.Errorf("set MTU: %w", err)
	}
	if err := t.nl.LinkSetTxQLen(link, queue); err != nil {
		return fmt.Errorf("set queue length: %w", err)
	}
	// With no qdisc, the device's own counter holds every overflow, and none of a shaper that a scenario adds.
	root := netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT}
	if err := t.nl.QdiscReplace(&netlink.GenericQdisc{QdiscAttrs: root, QdiscType: "noqueue"}); err != nil {
		return fmt.Errorf("remove qdisc: %w", err)
	}
	if err := t.nl.LinkSetUp(link); err != nil {
		return fmt.Errorf("set up: %w", err)
	}
	if err := fabric.AddAddrs(t.nl, link, addrs); err != nil {
		return err
	}
	for _, a := range addrs {
		if err := t.nl.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: fabric.Everywhere(a)}); err != nil {
			return fmt.Errorf("add default route: %w", err)
		}
	}
	return nil
}

// transfer reads or writes one frame. Neither blocks, so the Go scheduler need not be told.
func (t *tun) transfer(call uintptr, frame []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall(call, uintptr(t.fd), uintptr(unsafe.Pointer(&frame[0])), uintptr(len(frame)))
	return int(n), errno
}

// overflows returns how many trains or packets found the queue full since the last call.
func (t *tun) overflows() (uint64, error) {
	link, err := t.nl.LinkByName(tunName)
	if err != nil {
		return 0, err
	}
	before := t.overflowed
	t.overflowed = link.Attrs().Statistics.TxDropped
	return t.overflowed - before, nil
}

func (t *tun) close() {
	if t.nl != nil {
		t.nl.Close()
	}
	if t.fd >= 0 {
		unix.Close(t.fd)
	}
}
