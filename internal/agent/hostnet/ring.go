package hostnet

import (
	"errors"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/rotation"
)

const (
	// A block holds the longest train. The kernel closes one every RingLag, full or not, so larger ones would be half empty.
	blockSize = 64 << 10
	leastRing = 48 * blockSize
	// The ring holds at least this much traffic while the reader does not run.
	ringHolds = 300 * time.Millisecond
)

// Ring receives probes, messages and switches' replies. A packet socket sees what a UDP socket
// never would: packets with a bad checksum or a wrong port, and those that a firewall is about to drop.
type Ring struct {
	sightings []Sighting
	layout    *Layout
	tap       *tap
	next      *tap     // a larger one that is being set up, or nil
	overlap   *overlap // with the one before, or nil
	ports     rotation.Ports
	sinks     *sinks
	stats     unix.TpacketStatsV3
	optLen    uint32
}

// RingBytes returns the size of a ring for the given probes a second.
func RingBytes(inbound float64) int {
	const (
		probeBytes = 250 // a mean probe that arrives alone, with its slot's header
		most       = 64 << 20
	)
	return min(max(int(inbound*probeBytes*ringHolds.Seconds()), leastRing), most)
}

// OpenRing listens at the layout's ports for packets to the given addresses' probe ports.
func OpenRing(l *Layout, addrs []netip.Addr, ports rotation.Ports, bytes int) (*Ring, error) {
	size := blockSize
	if ports.Src.Count == 1 { // receive offload may then join trains, up to 64 KiB without the block's headers
		size *= 2
	}
	t, err := openTap(size, bytes/size)
	if err != nil {
		return nil, err
	}
	r := &Ring{tap: t, ports: ports}
	if r.sinks, err = openSinks(addrs, ports); err != nil {
		t.close()
		return nil, err
	}
	if _, err = r.Follow(l); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Follow moves to a new layout, and reports whether arrivals may have been missed meanwhile. It must follow each outage too.
func (r *Ring) Follow(l *Layout) (gap bool, err error) {
	r.layout = l
	return r.tap.listen(arrivalsFilter(l, r.ports, r.sinks.shared), l.indexes(func(d Device) bool { return d.tapped && !l.routed() }))
}

// Grow moves to a ring of the given size without blocking, and must be called until it is done.
// Receive still passes on each arrival once, but for RingLag not in their order.
func (r *Ring) Grow(bytes int) (done bool, err error) {
	if r.next == nil {
		r.next, err = openTap(r.tap.blockSize, bytes/r.tap.blockSize)
		return false, err
	}
	if r.overlap != nil {
		return false, nil
	}
	select {
	case <-r.next.ready:
	default:
		return false, nil
	}
	old := r.tap
	r.tap, r.next = r.next, nil
	_, err = r.Follow(r.layout)
	err = errors.Join(err, reject.attach(old.fd))
	r.overlap = newOverlap(old)
	return true, err
}

func (r *Ring) packets(yield func(*unix.Tpacket3Hdr, []byte) bool) {
	if r.overlap != nil {
		r.overlap.packets(r.tap, yield)
	} else {
		r.tap.packets(yield)
	}
}

// Receive passes each waiting IP packet to each, with its kernel timestamp in Unix nanoseconds.
// summed says that its UDP checksum was verified or never filled in. A packet is valid only during the call.
// It returns how many packets the ring has dropped since the last call.
func (r *Ring) Receive(each func(packet []byte, stamp int64, summed bool)) (dropped int) {
	const mostSightings = 128
	wanted, odd := len(r.sightings) < mostSightings, len(r.sightings) < 2*mostSightings
	direct := odd
	overlapEnds := r.overlap != nil && time.Now().After(r.overlap.until)
	for p, packet := range r.packets {
		if p.Snaplen < p.Len {
			dropped++
		}
		r.sinks.note(packet)
		if s, ok := sight(p, packet); ok && wanted {
			r.sightings, wanted = append(r.sightings, s), false
		} else if ok && odd && s.routedWithin(r.layout.subnets) {
			r.sightings, odd = append(r.sightings, s), false
		} else if ok && direct && !s.routed {
			r.sightings, direct = append(r.sightings, s), false
		}
		each(packet, int64(p.Sec)*1e9+int64(p.Nsec), p.Status&(unix.TP_STATUS_CSUMNOTREADY|unix.TP_STATUS_CSUM_VALID) != 0)
	}
	dropped += r.drops(r.tap)
	if r.overlap != nil {
		dropped += r.drops(r.overlap.old)
	}
	if overlapEnds {
		go r.overlap.old.close()
		r.overlap = nil
	}
	r.sinks.empty(dropped > 0)
	return dropped
}

// drops returns how many packets a tap has had no room for since the last call.
func (r *Ring) drops(t *tap) int {
	r.optLen = uint32(unsafe.Sizeof(r.stats))
	if _, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(t.fd), unix.SOL_PACKET, unix.PACKET_STATISTICS,
		uintptr(unsafe.Pointer(&r.stats)), uintptr(unsafe.Pointer(&r.optLen)), 0); errno != 0 {
		r.stats.Drops = 1 // a ring that cannot count cannot vouch
	}
	return int(r.stats.Drops)
}

// Sightings returns a sample of the arrivals since the last call: one from each Receive,
// one more if it came through a router from inside the host's own subnet, and one of the few that came through none.
func (r *Ring) Sightings() []Sighting {
	taken := r.sightings
	r.sightings = nil
	return taken
}

// Close releases the ring and the ports.
func (r *Ring) Close() {
	r.sinks.close()
	if r.tap.close(); r.next != nil {
		r.next.close()
	}
	if r.overlap != nil {
		r.overlap.old.close()
	}
}
