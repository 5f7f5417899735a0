package hostnet

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Drops are running totals of the packets that a host dropped by itself.
// Frames with a bad CRC are left out: those are the link's doing.
type Drops struct {
	// Overruns are arrivals that the device had no room for.
	Overruns uint64
	// Discards are arrivals dropped for want of room too, but also for harmless reasons, such as an unknown protocol.
	Discards uint64
	// Backlog are arrivals dropped from the CPUs' queues, in any network namespace. It is read only when Discards has risen.
	Backlog uint64
	// Outbound are departures that a qdisc or the device dropped.
	Outbound uint64
}

// DropReader reads the Drops of some interfaces and of the devices under them. It may block.
type DropReader struct {
	handle  *netlink.Handle
	indexes []int
	last    Drops
}

// OpenDrops returns a reader for the given interfaces.
func OpenDrops(ifaces []Interface) (*DropReader, error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("open netlink: %w", err)
	}
	links, err := handle.LinkList()
	if err != nil {
		handle.Close()
		return nil, fmt.Errorf("list interfaces: %w", err)
	}
	r := &DropReader{handle: handle}
	for _, iface := range ifaces {
		r.indexes = append(r.indexes, iface.Index)
	}
	for i := 0; i < len(r.indexes); i++ {
		for _, l := range links {
			a := l.Attrs()
			if a.MasterIndex == r.indexes[i] && l.Type() != "veth" && l.Type() != "tuntap" { // not a bridge's guests
				r.indexes = append(r.indexes, a.Index)
			}
			if a.Index == r.indexes[i] && l.Type() == "vlan" && !slices.Contains(r.indexes, a.ParentIndex) {
				r.indexes = append(r.indexes, a.ParentIndex)
			}
		}
	}
	return r, nil
}

// Read returns the totals as they are now.
func (r *DropReader) Read() (Drops, error) {
	d := Drops{Backlog: r.last.Backlog}
	for _, index := range r.indexes {
		link, err := r.handle.LinkByIndex(index)
		if err != nil {
			return d, fmt.Errorf("read interface %d: %w", index, err)
		}
		if s := link.Attrs().Statistics; s != nil {
			d.Overruns += s.RxMissedErrors + s.RxFifoErrors + s.RxOverErrors
			d.Discards += s.RxDropped
			d.Outbound += s.TxDropped + s.TxFifoErrors
		}
	}
	qdiscs, err := r.handle.QdiscList(nil)
	if err != nil {
		return d, fmt.Errorf("read qdiscs: %w", err)
	}
	for _, q := range qdiscs {
		// An ingress or clsact qdisc drops after the ring has looked, or fails the send.
		a := q.Attrs()
		if slices.Contains(r.indexes, a.LinkIndex) && a.Parent != netlink.HANDLE_INGRESS && a.Statistics != nil && a.Statistics.Queue != nil {
			d.Outbound += uint64(a.Statistics.Queue.Drops)
		}
	}
	if d.Discards != r.last.Discards {
		d.Backlog = backlogDrops()
	}
	r.last = d
	return d, nil
}

// backlogDrops adds up the second column of softnet_stat.
func backlogDrops() (total uint64) {
	text, _ := os.ReadFile("/proc/net/softnet_stat")
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 {
			n, _ := strconv.ParseUint(fields[1], 16, 64)
			total += n
		}
	}
	return total
}

// Close releases the reader.
func (r *DropReader) Close() { r.handle.Close() }
