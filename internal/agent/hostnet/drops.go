package hostnet

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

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
	// Outages rises when an interface goes down or comes back, and with each reading while one that holds an address is down.
	Outages uint64
}

// DropReader reads the Drops of some interfaces and of the devices under them. It may block.
type DropReader struct {
	handle  *netlink.Handle
	indexes []int
	needed  int // the first indexes, which must be up
	outages atomic.Uint64
	closed  chan struct{}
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
	r := &DropReader{handle: handle, closed: make(chan struct{})}
	for _, iface := range ifaces {
		r.indexes = append(r.indexes, iface.Index)
	}
	if !routed(ifaces) {
		r.needed = len(ifaces)
	}
	for _, iface := range ifaces {
		r.indexes = append(r.indexes, iface.Slaves...)
	}
	wasUp := map[int]bool{}
	for _, l := range links {
		if a := l.Attrs(); slices.Contains(r.indexes, a.Index) {
			wasUp[a.Index] = up(l)
			if l.Type() == "vlan" && !slices.Contains(r.indexes, a.ParentIndex) {
				r.indexes = append(r.indexes, a.ParentIndex)
			}
		}
	}

	// An interface can go down and come back between two readings.
	updates := make(chan netlink.LinkUpdate)
	if err := netlink.LinkSubscribe(updates, r.closed); err != nil {
		r.Close()
		return nil, fmt.Errorf("watch interfaces: %w", err)
	}
	go func() {
		for u := range updates {
			if was, ours := wasUp[u.Attrs().Index]; ours && was != up(u.Link) {
				wasUp[u.Attrs().Index] = !was
				r.outages.Add(1)
			}
		}
	}()
	return r, nil
}

func up(l netlink.Link) bool { return l.Attrs().RawFlags&unix.IFF_RUNNING != 0 }

// Read returns the totals as they are now.
func (r *DropReader) Read() (Drops, error) {
	d := Drops{Backlog: r.last.Backlog}
	for i, index := range r.indexes {
		link, err := r.handle.LinkByIndex(index)
		if err != nil {
			return d, fmt.Errorf("read interface %d: %w", index, err)
		}
		if i < r.needed && !up(link) {
			r.outages.Add(1)
		}
		if s := link.Attrs().Statistics; s != nil {
			d.Overruns += s.RxMissedErrors + s.RxFifoErrors + s.RxOverErrors
			d.Discards += s.RxDropped
			d.Outbound += s.TxDropped + s.TxFifoErrors
		}
	}
	d.Outages = r.outages.Load()
	qdiscs, err := r.handle.QdiscList(nil)
	for errors.Is(err, netlink.ErrDumpInterrupted) { // interfaces came or went meanwhile
		qdiscs, err = r.handle.QdiscList(nil)
	}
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
func (r *DropReader) Close() {
	close(r.closed)
	r.handle.Close()
}
