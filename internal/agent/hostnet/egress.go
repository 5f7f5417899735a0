package hostnet

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Egress is what a send meets between its socket and a port's driver.
type Egress struct {
	// Silent names something there that can drop a send without an error or a count.
	Silent string
	// Whole says that a train stays one packet all the way, so it leaves or is dropped as one.
	Whole bool
	// Diverted says that a filter hands sends to another device, which parts them from their socket and its stamps.
	Diverted bool
}

// splitting are the qdiscs that may cut a train into its packets, and then drop some.
var splitting = []string{"cake", "dualpi2", "netem", "taprio", "tbf"}

// surveyEgress fills in l.Egress, and adds the devices that sends are diverted through, such as an ifb.
func (m *Monitor) surveyEgress(l *Layout, links []netlink.Link) error {
	qdiscs, err := whole(func() ([][]byte, error) { return m.rtnl.request(unix.RTM_GETQDISC, unix.NLM_F_DUMP, &nl.TcMsg{}) })
	if err != nil {
		return fmt.Errorf("list qdiscs: %w", err)
	}
	e, s, inUse := Egress{Whole: true}, newStack(links), l.indexes(func(Device) bool { return true })
	for _, d := range l.Devices {
		if d.Kind == "bridge" {
			e.Silent = "the firewall of the bridge " + d.Name
		}
		if !d.Port {
			features, _ := m.ethtool.Features(d.Name) // one that does not say is taken to split
			e.Whole = e.Whole && features["tx-udp-segmentation"]
		}
	}
	for _, message := range qdiscs {
		q, kind := nl.DeserializeTcMsg(message), parseQueue(message[nl.SizeofTcMsg:]).kind
		link := s.links[int(q.Ifindex)]
		if !slices.Contains(inUse, int(q.Ifindex)) {
			continue
		}
		if kind == "ingress" || kind == "clsact" {
			if filters, _ := m.rtnl.FilterList(link, netlink.HANDLE_MIN_INGRESS); len(filters) > 0 {
				l.tags = nil // one may take tags off
			}
		}
		if kind == "ingress" {
			continue
		}
		e.Whole = e.Whole && !slices.Contains(splitting, kind)
		parent := q.Handle
		if kind == "clsact" {
			parent = netlink.HANDLE_MIN_EGRESS
		} else if q.Handle == 0 {
			continue // a default qdisc, which has no filters
		}
		filters, _ := whole(func() ([]netlink.Filter, error) { return m.rtnl.FilterList(link, parent) }) // if the qdisc has gone, that is announced
		targets := redirects(filters)
		if len(targets) > 0 || kind == "clsact" && len(filters) > 0 {
			e.Silent = cmp.Or(e.Silent, "a tc filter on "+link.Attrs().Name)
		}
		for _, index := range targets {
			e.Whole, e.Diverted = false, true
			if to := s.links[index]; to != nil && !slices.ContainsFunc(l.Devices, func(d Device) bool { return d.Index == index }) {
				l.Devices = append(l.Devices, Device{Index: index, Name: to.Attrs().Name, Kind: to.Type()})
			}
		}
	}
	l.Egress = e
	return nil
}

// redirects returns the interfaces that filters send packets out of.
func redirects(filters []netlink.Filter) (indexes []int) {
	for _, filter := range filters {
		var actions []netlink.Action
		switch f := filter.(type) {
		case *netlink.U32:
			actions = f.Actions
		case *netlink.MatchAll:
			actions = f.Actions
		case *netlink.Flower:
			actions = f.Actions
		case *netlink.FwFilter:
			actions = f.Actions
		}
		for _, action := range actions {
			if a, ok := action.(*netlink.MirredAction); ok && a.MirredAction == netlink.TCA_EGRESS_REDIR {
				indexes = append(indexes, a.Ifindex)
			}
		}
	}
	return indexes
}
