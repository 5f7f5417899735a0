package hostnet

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// neighbourNews holds the kernel's announcements about neighbours, which spare most readings a listing of the table.
// They have a socket of their own, since they can be many: nobody is woken for them, and an overflow costs one listing.
type neighbourNews struct {
	fd  int
	buf [4096]byte
}

func watchNeighbours() (*neighbourNews, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("watch neighbours: %w", err)
	}
	if err := unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_NEIGH}); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("watch neighbours: %w", err)
	}
	return &neighbourNews{fd: fd}, nil
}

// read passes on each entry that has changed since the last call. One that was deleted has no state.
func (n *neighbourNews) read(each func(*netlink.Neigh)) (missed bool) {
	for {
		size, err := unix.Read(n.fd, n.buf[:])
		if errors.Is(err, unix.ENOBUFS) {
			missed = true
			continue
		}
		if err != nil {
			return missed || !errors.Is(err, unix.EAGAIN)
		}
		messages, _ := syscall.ParseNetlinkMessage(slices.Clone(n.buf[:size])) // the kernel's are well formed
		for _, m := range messages {
			entry, err := netlink.NeighDeserialize(m.Data)
			if err != nil {
				missed = true
				continue
			}
			if m.Header.Type == unix.RTM_DELNEIGH {
				entry.State = netlink.NUD_NONE
			}
			each(entry)
		}
	}
}

func (n *neighbourNews) close() { unix.Close(n.fd) }
