package hostnet

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// changes listens to the kernel's announcements, since an interface or a route can go and come back between two readings.
type changes struct {
	conn *nl.NetlinkSocket
	// pending is set by any change to interfaces, addresses, routes, rules, qdiscs or their filters.
	pending atomic.Bool

	mu      sync.Mutex
	running map[int]bool // of the interfaces that matter
	outages uint64
}

func watchChanges(reader *rtnl) (*changes, error) {
	own, err := reader.own.Socket.GetPid()
	if err != nil {
		return nil, fmt.Errorf("watch interfaces: %w", err)
	}
	conn, err := nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK, unix.RTNLGRP_TC,
		unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV6_RULE)
	if err != nil {
		return nil, fmt.Errorf("watch interfaces: %w", err)
	}
	c := &changes{conn: conn, running: map[int]bool{}}
	go c.listen(own)
	return c, nil
}

// listen skips what is announced for the given port: the kernel announces its answers about qdiscs too.
func (c *changes) listen(own uint32) {
	for {
		messages, _, err := c.conn.Receive()
		if err != nil && !errors.Is(err, unix.ENOBUFS) { // which says that some were lost
			return
		}
		for _, m := range messages {
			if m.Header.Type == unix.RTM_NEWLINK && len(m.Data) >= unix.SizeofIfInfomsg {
				link := nl.DeserializeIfInfomsg(m.Data)
				c.note(int(link.Index), running(link.Flags), false)
			}
		}
		if err != nil || slices.ContainsFunc(messages, func(m syscall.NetlinkMessage) bool { return m.Header.Pid != own }) {
			c.pending.Store(true)
		}
	}
}

// note takes an interface's state. It is ignored until it has once been given as one that matters.
func (c *changes) note(index int, running, matters bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	was, known := c.running[index]
	if known && was != running {
		c.outages++
	}
	if known || matters {
		c.running[index] = running
	}
}

// forget takes an interface that has left the layout, which may have cost probes too.
func (c *changes) forget(index int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running[index] {
		c.outages++
	}
	delete(c.running, index)
}

// takeOutages returns how often an interface that matters has gone down or come back since the last call.
func (c *changes) takeOutages() (n uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, c.outages = c.outages, 0
	return n
}
