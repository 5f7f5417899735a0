package hostnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// rtnl asks the kernel about the network namespace that it was opened in.
//
// Links and qdiscs have requests of their own. The library's ask for every virtual function's counters,
// which are calls to the NIC's firmware, and for the qdiscs of all interfaces at once.
type rtnl struct {
	*netlink.Handle
	own *nl.SocketHandle
}

func openRtnl() (*rtnl, error) {
	socket, err := nl.GetNetlinkSocketAt(netns.None(), netns.None(), unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("open netlink: %w", err)
	}
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("open netlink: %w", err)
	}
	return &rtnl{handle, &nl.SocketHandle{Socket: socket}}, nil
}

func (r *rtnl) close() {
	r.Close()
	r.own.Close()
}

func (r *rtnl) prepare(kind, flags int, body ...nl.NetlinkRequestData) *nl.NetlinkRequest {
	req := nl.NewNetlinkRequest(kind, flags)
	req.Sockets = map[int]*nl.SocketHandle{unix.NETLINK_ROUTE: r.own}
	req.Data = body
	return req
}

func (r *rtnl) request(kind, flags int, body ...nl.NetlinkRequestData) ([][]byte, error) {
	return r.prepare(kind, flags, body...).Execute(unix.NETLINK_ROUTE, 0)
}

// dump passes on each reply as it comes, and keeps none.
func (r *rtnl) dump(kind int, header nl.NetlinkRequestData, each func(body []byte)) error {
	return r.prepare(kind, unix.NLM_F_DUMP, header).ExecuteIter(unix.NETLINK_ROUTE, 0, func(body []byte) bool {
		each(body)
		return true
	})
}

// links returns one interface, or all for index 0.
func (r *rtnl) links(index int) (links []netlink.Link, err error) {
	body, flags := nl.NewIfInfomsg(unix.AF_UNSPEC), 0
	if body.Index = int32(index); index == 0 {
		flags = unix.NLM_F_DUMP
	}
	replies, err := whole(func() ([][]byte, error) { return r.request(unix.RTM_GETLINK, flags, body) })
	if err != nil {
		return nil, fmt.Errorf("read interfaces: %w", err)
	}
	for _, m := range replies {
		link, err := netlink.LinkDeserialize(nil, m)
		if err != nil {
			return nil, fmt.Errorf("read interfaces: %w", err)
		}
		links = append(links, link)
	}
	return links, nil
}

// queue is a qdisc's state, which includes its children's.
type queue struct {
	kind           string
	packets, drops uint32
}

func (q queue) none() bool { return q.kind == "noqueue" }

// qdisc returns the zero queue if the interface has no qdisc at that parent.
func (r *rtnl) qdisc(index int, parent uint32) (q queue, err error) {
	const flags = unix.NLM_F_ECHO | unix.NLM_F_ACK // an interface that is down only acknowledges
	replies, err := r.request(unix.RTM_GETQDISC, flags, &nl.TcMsg{Ifindex: int32(index), Parent: parent})
	switch {
	case len(replies) > 0:
		return parseQueue(replies[0][nl.SizeofTcMsg:]), nil
	case err == nil, errors.Is(err, unix.ENOENT), errors.Is(err, unix.EOPNOTSUPP):
		return q, nil
	}
	return q, fmt.Errorf("read qdiscs: %w", err)
}

func parseQueue(attributes []byte) (q queue) {
	outer, _ := nl.ParseRouteAttrAsMap(attributes)
	inner, _ := nl.ParseRouteAttrAsMap(outer[nl.TCA_STATS2].Value)
	if stats := inner[nl.TCA_STATS_QUEUE].Value; len(stats) >= 12 { // struct gnet_stats_queue
		q.packets, q.drops = binary.NativeEndian.Uint32(stats), binary.NativeEndian.Uint32(stats[8:])
	}
	q.kind = unix.ByteSliceToString(outer[nl.TCA_KIND].Value)
	return q
}

// whole repeats a dump that a change has interrupted.
func whole[T any](dump func() ([]T, error)) (all []T, err error) {
	for range 10 {
		if all, err = dump(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			return all, err
		}
	}
	return all, nil // the change is announced, and then it is read again
}

// config is the host's network configuration.
type config struct {
	links []netlink.Link
	addrs []netlink.Addr
	rules []netlink.Rule
	// As in a table.
	prefixes map[netip.Prefix]bool
	uplinks  map[int]bool
}

func (r *rtnl) config(routes *table) (c config, err error) {
	if c.links, err = r.links(0); err != nil {
		return c, err
	}
	if c.addrs, err = whole(func() ([]netlink.Addr, error) { return r.AddrList(nil, netlink.FAMILY_ALL) }); err != nil {
		return c, fmt.Errorf("list addresses: %w", err)
	}
	if c.prefixes, c.uplinks, err = routes.read(r); err != nil {
		return c, err
	}
	c.rules, _ = whole(func() ([]netlink.Rule, error) { return r.RuleList(netlink.FAMILY_ALL) }) // a kernel may have none
	return c, nil
}
