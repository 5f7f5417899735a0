package sandbox

import (
	"context"
	"fmt"
	"net"
	"runtime"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Netns is the file descriptor of a network namespace. It lasts as long as the sandbox.
type Netns int

// NewNetns makes a network namespace whose loopback is up.
func NewNetns() (ns Netns, err error) {
	err = onSpareThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		fd, err := unix.Open("/proc/thread-self/ns/net", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		ns = Netns(fd)
		return netlink.LinkSetUp(Loopback())
	})
	if err != nil {
		return 0, fmt.Errorf("new network namespace: %w", err)
	}
	return ns, nil
}

// Loopback is the loopback interface of whichever namespace it is used in.
func Loopback() netlink.Link {
	return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1, Name: "lo"}}
}

// Do runs f in the namespace. Sockets that f opens stay in it; goroutines that f starts do not.
func (ns Netns) Do(f func() error) error {
	return onSpareThread(func() error {
		if err := unix.Setns(int(ns), unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("enter network namespace: %w", err)
		}
		return f()
	})
}

// Dial connects from the namespace to a literal address.
func (ns Netns) Dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = ns.Do(func() error {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

// Listen listens in the namespace.
func (ns Netns) Listen(network, address string) (l net.Listener, err error) {
	err = ns.Do(func() error {
		l, err = net.Listen(network, address)
		return err
	})
	return l, err
}

// onSpareThread runs f on a thread that ends with it, so f may change the thread for good.
func onSpareThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // the main thread stands for the process, and never ends
			defer runtime.UnlockOSThread()
			done <- onSpareThread(f)
			return
		}
		done <- f()
	}()
	return <-done
}
