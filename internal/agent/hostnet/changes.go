package hostnet

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// changes listens to the kernel's announcements, since an interface or a route can go and come back between two readings.
type changes struct {
	// Routes can come in bursts that overflow conn, so the rest has a socket of its own.
	conn, links *nl.NetlinkSocket
	// unread is set when conn has overflowed.
	unread atomic.Bool
	routes table
	inUse  atomic.Pointer[inUse]
	// pending is set by any change to interfaces, addresses, rules, qdiscs or their filters, and to the routes that matter.
	pending atomic.Bool
	// caughtUp gets the sequence number of each request of catchUp, once the listener has come to its answer.
	caughtUp chan uint32

	mu      sync.Mutex
	running map[int]bool // of the interfaces that matter
	outages map[int]uint64
	// rerouted is when the routes in use first changed since they were last read. unseen says that one has changed again.
	rerouted map[routeKey]time.Time
	unseen   bool
}

// routeKey is a prefix in one table, a next hop object or a rule.
type routeKey struct {
	to            netip.Prefix
	table, object uint32
	rule          string // as announced, which is the same when it comes and when it goes
}

func watchChanges(reader *rtnl) (*changes, error) {
	own, err := reader.own.Socket.GetPid()
	if err != nil {
		return nil, fmt.Errorf("watch interfaces: %w", err)
	}
	conn, err := nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_NEXTHOP,
		unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV6_RULE)
	if err != nil {
		return nil, fmt.Errorf("watch interfaces: %w", err)
	}
	links, err := nl.Subscribe(unix.NETLINK_ROUTE,
		unix.RTNLGRP_LINK, unix.RTNLGRP_TC, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV6_IFADDR)
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("watch interfaces: %w", err)
	}
	c := &changes{conn: conn, links: links, running: map[int]bool{}, outages: map[int]uint64{}, rerouted: map[routeKey]time.Time{}}
	c.caughtUp = make(chan uint32, 8)
	c.inUse.Store(new(inUse))
	go c.listen(conn, own)
	go c.listen(links, own)
	return c, nil
}

func (c *changes) close() {
	c.conn.Close()
	c.links.Close()
}

// listen skips what is announced for the given port: the kernel announces its answers about qdiscs too.
func (c *changes) listen(conn *nl.NetlinkSocket, own uint32) {
	for {
		messages, _, err := conn.Receive()
		if err != nil && !errors.Is(err, unix.ENOBUFS) { // which says that some were lost
			return
		}
		if err != nil {
			c.missed(conn)
		}
		for _, m := range messages {
			if m.Header.Type == unix.NLMSG_ERROR {
				select {
				case c.caughtUp <- m.Header.Seq:
				default:
				}
			} else if m.Header.Pid != own && c.take(&m) {
				c.pending.Store(true)
			}
		}
	}
}

// take reports whether an announcement may matter.
func (c *changes) take(m *syscall.NetlinkMessage) bool {
	used := c.inUse.Load()
	switch m.Header.Type {
	case unix.RTM_NEWLINK:
		if len(m.Data) >= unix.SizeofIfInfomsg {
			link := nl.DeserializeIfInfomsg(m.Data)
			c.note(int(link.Index), running(link.Flags), false)
		}
	case unix.RTM_NEWROUTE, unix.RTM_DELROUTE:
		r := parseRoute(m.Data)
		if !c.routes.note(&r) {
			return false
		}
		if used.hasRoute(&r) {
			c.reroute(routeKey{to: r.to, table: r.table})
		}
	case unix.RTM_NEWNEXTHOP, unix.RTM_DELNEXTHOP:
		r := parseNextHop(m.Data)
		c.routes.note(&r)
		if m.Header.Type == unix.RTM_DELNEXTHOP {
			c.routes.forgetObject(r.object)
		}
		if used.objects[r.object] {
			c.reroute(routeKey{object: r.object})
		}
	case unix.RTM_NEWRULE, unix.RTM_DELRULE:
		if used.hasRule(parseRule(m.Data)) {
			c.reroute(routeKey{rule: string(m.Data)})
		}
	}
	return true
}

func (c *changes) reroute(key routeKey) {
	const oneChange = 20 * time.Millisecond // it may take several announcements, and so short a loss makes no finding
	c.mu.Lock()
	defer c.mu.Unlock()
	if first, again := c.rerouted[key]; !again {
		c.rerouted[key] = time.Now()
	} else if time.Since(first) > oneChange {
		c.unseen = true
	}
}

// missed says that announcements were lost.
func (c *changes) missed(conn *nl.NetlinkSocket) {
	c.routes.setListed(false)
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn == c.links {
		c.unseen = true
	} else {
		c.unread.Store(true)
	}
	c.pending.Store(true)
}

// catchUp waits until the listener has taken all that the kernel has announced so far, and reports whether it has.
// The kernel's answer to an empty request queues behind those announcements.
func (c *changes) catchUp() bool {
	const longestWait = 200 * time.Millisecond
	request := nl.NewNetlinkRequest(unix.NLMSG_NOOP, unix.NLM_F_ACK)
	if unix.Sendto(c.conn.GetFd(), request.Serialize(), 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}) != nil {
		return false
	}
	for timeout := time.After(longestWait); ; {
		select {
		case seq := <-c.caughtUp:
			if seq == request.Seq {
				return true
			}
		case <-timeout:
			return false
		}
	}
}

// takeReroutes reports whether routes that matter have changed since the last call, and whether they went through a state that has passed.
func (c *changes) takeReroutes() (changed, unseen bool) {
	c.mu.Lock()
	changed = len(c.rerouted) > 0
	c.mu.Unlock()
	// A change may have been undone already, with the announcement of that still on its way.
	behind := changed && !c.catchUp()

	c.mu.Lock()
	defer c.mu.Unlock()
	changed, unseen, c.unseen = len(c.rerouted) > 0 || c.unseen, c.unseen || behind, false
	clear(c.rerouted)
	return changed, unseen
}

// note takes an interface's state. It is ignored until it has once been given as one that matters.
func (c *changes) note(index int, running, matters bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	was, known := c.running[index]
	if known && was != running {
		c.outages[index]++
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
		c.outages[index]++
	}
	delete(c.running, index)
}

// takeOutages returns how often each interface that matters has gone down or come back since the last call.
func (c *changes) takeOutages() map[int]uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken := maps.Clone(c.outages)
	clear(c.outages)
	return taken
}
