package fabric

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// HostDevice is a host's one interface on the fast fabric.
const HostDevice = "eth0"

// Inside runs do on a thread that is in the network namespace ns. Sockets and devices that do
// opens stay in that namespace.
func Inside(ns int, do func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := netns.Get()
	if err != nil {
		return fmt.Errorf("open own network namespace: %w", err)
	}
	defer home.Close()
	if err := netns.Set(netns.NsHandle(ns)); err != nil {
		return fmt.Errorf("enter network namespace: %w", err)
	}
	defer func() {
		if err := netns.Set(home); err != nil {
			panic(fmt.Errorf("return to own network namespace: %w", err)) // other goroutines would inherit the thread
		}
	}()
	return do()
}

// Only returns the prefix that holds a and nothing else.
func Only(a netip.Addr) *net.IPNet {
	return &net.IPNet{IP: a.AsSlice(), Mask: net.CIDRMask(a.BitLen(), a.BitLen())}
}

// Everywhere returns the default route's prefix in a's family.
func Everywhere(a netip.Addr) *net.IPNet {
	return &net.IPNet{IP: make(net.IP, a.BitLen()/8), Mask: net.CIDRMask(0, a.BitLen())}
}

// AddAddrs gives an interface addresses that can be used at once.
func AddAddrs(nl *netlink.Handle, link netlink.Link, addrs []netip.Addr) error {
	for _, a := range addrs {
		err := nl.AddrAdd(link, &netlink.Addr{IPNet: Only(a), Flags: unix.IFA_F_NODAD})
		if err == nil && a.Is6() {
			err = awaitLocal(nl, a)
		}
		if err != nil {
			return fmt.Errorf("add address %s: %w", a, err)
		}
	}
	return nil
}

// awaitLocal waits for the kernel, which takes up an IPv6 address in the background and drops its packets until then.
func awaitLocal(nl *netlink.Handle, a netip.Addr) error {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if routes, err := nl.RouteGet(a.AsSlice()); err == nil && routes[0].Type == unix.RTN_LOCAL {
			return nil
		}
	}
	return os.ErrDeadlineExceeded
}
