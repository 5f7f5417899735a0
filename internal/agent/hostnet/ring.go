package hostnet

import (
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/rotation"
)

const (
	blockSize = 128 << 10 // holds the longest train
	// The ring holds this much traffic while the reader does not run.
	ringHolds = 300 * time.Millisecond
)

// Ring receives probes, messages and switches' replies. A packet socket sees what a UDP socket
// never would: packets with a bad checksum or a wrong port, and those that a firewall is about to drop.
type Ring struct {
	tap    *tap
	ports  rotation.Ports
	sinks  *sinks
	stats  unix.TpacketStatsV3
	optLen uint32
}

// RingBytes returns the size of a ring for the given probes a second.
func RingBytes(inbound float64) int {
	const (
		probeBytes = 250 // a mean probe that arrives alone, with its slot's header
		most       = 64 << 20
	)
	blocks := max(ringHolds/RingLag, time.Duration(inbound*probeBytes*ringHolds.Seconds()/blockSize))
	return min(int(blocks)*blockSize, most)
}

// OpenRing listens at the layout's ports for packets to the given addresses' probe ports.
func OpenRing(l *Layout, addrs []netip.Addr, ports rotation.Ports, bytes int) (*Ring, error) {
	t, err := openTap(blockSize, bytes/blockSize, option{unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1})
	if err != nil {
		return nil, err
	}
	r := &Ring{tap: t, ports: ports}
	if _, err = r.Follow(l); err == nil {
		r.sinks, err = openSinks(addrs, ports)
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return r, nil
}

// Follow moves to a new layout, and reports whether arrivals may have been missed meanwhile.
func (r *Ring) Follow(l *Layout) (gap bool, err error) {
	return r.tap.listen(arrivalsFilter(l, r.ports), l.indexes(func(d Device) bool { return d.tapped && !l.routed() }))
}

// Receive passes each waiting IP packet to each, with its kernel timestamp in Unix nanoseconds.
// summed says that its UDP checksum was verified or never filled in. A packet is valid only during the call.
// It returns how many packets the ring has dropped since the last call.
func (r *Ring) Receive(each func(packet []byte, stamp int64, summed bool)) (dropped int) {
	for p, packet := range r.tap.packets {
		if p.Snaplen < p.Len {
			dropped++
		}
		r.sinks.note(packet)
		each(packet, int64(p.Sec)*1e9+int64(p.Nsec), p.Status&(unix.TP_STATUS_CSUMNOTREADY|unix.TP_STATUS_CSUM_VALID) != 0)
	}
	r.optLen = uint32(unsafe.Sizeof(r.stats))
	if _, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(r.tap.fd), unix.SOL_PACKET, unix.PACKET_STATISTICS,
		uintptr(unsafe.Pointer(&r.stats)), uintptr(unsafe.Pointer(&r.optLen)), 0); errno != 0 {
		r.stats.Drops = 1 // a ring that cannot count cannot vouch
	}
	dropped += int(r.stats.Drops)
	r.sinks.empty(dropped > 0)
	return dropped
}

// Close releases the ring and the ports.
func (r *Ring) Close() {
	r.sinks.close()
	r.tap.close()
}
