package hostnet

import (
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/rotation"
)

const (
	blockSize = 128 << 10 // holds the longest train
	// RingLag is the longest that the kernel keeps an arrival from the reader.
	RingLag = 12 * time.Millisecond
	// The ring holds this much traffic while the reader does not run.
	ringHolds = 300 * time.Millisecond
)

// Ring receives probes, messages and switches' replies. A packet socket sees what a UDP socket
// never would: packets with a bad checksum or a wrong port, and those that a firewall is about to drop.
type Ring struct {
	fd     int
	mem    []byte
	next   int // block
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

func packetSocket() (int, error) {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if errors.Is(err, unix.EPERM) {
		return -1, errors.New("reading probes needs CAP_NET_RAW: run as root, or grant it with setcap or systemd's AmbientCapabilities")
	} else if err != nil {
		return -1, fmt.Errorf("open a packet socket: %w", err)
	}
	return fd, nil
}

// CheckRaw returns an error if this process may not open a Ring.
func CheckRaw() error {
	fd, err := packetSocket()
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// OpenRing listens on the given interfaces for packets to the given addresses' probe ports.
func OpenRing(ifaces []Interface, addrs []netip.Addr, ports rotation.Ports, bytes int) (*Ring, error) {
	fd, err := packetSocket()
	if err != nil {
		return nil, err
	}
	r := &Ring{fd: fd, sinks: &sinks{}}
	if err := r.setUp(ifaces, ports, bytes); err != nil {
		r.Close()
		return nil, fmt.Errorf("set up the packet ring: %w", err)
	}
	sinks, err := openSinks(addrs, ports)
	if err != nil {
		r.Close()
		return nil, err
	}
	r.sinks = sinks
	return r, nil
}

func (r *Ring) setUp(ifaces []Interface, ports rotation.Ports, bytes int) error {
	filter, err := probeFilter(ifaces, ports)
	if err != nil {
		return err
	}
	if err := unix.SetsockoptSockFprog(r.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, filter); err != nil {
		return err
	}
	if err := setOptions(r.fd, []option{
		{unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V3},
		{unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1},
	}); err != nil {
		return err
	}
	blocks := uint32(bytes / blockSize)
	if err := unix.SetsockoptTpacketReq3(r.fd, unix.SOL_PACKET, unix.PACKET_RX_RING, &unix.TpacketReq3{
		Block_size: blockSize, Block_nr: blocks, Frame_size: blockSize, Frame_nr: blocks, Retire_blk_tov: uint32(RingLag.Milliseconds()),
	}); err != nil {
		return err
	}
	if r.mem, err = unix.Mmap(r.fd, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return err
	}
	// Only ETH_P_ALL sits in front of ingress firewall rules. One interface spares the others the filter.
	bind := unix.SockaddrLinklayer{Protocol: htons(unix.ETH_P_ALL)}
	if len(ifaces) == 1 && !routed(ifaces) {
		bind.Ifindex = ifaces[0].Index
	}
	return unix.Bind(r.fd, &bind)
}

// Receive passes each waiting IP packet to each, with its kernel timestamp in Unix nanoseconds.
// summed says that its UDP checksum was verified or never filled in. A packet is valid only during the call.
// It returns how many packets the ring has dropped since the last call.
func (r *Ring) Receive(each func(packet []byte, stamp int64, summed bool)) (dropped int) {
	for range len(r.mem) / blockSize {
		block := r.mem[r.next*blockSize:][:blockSize]
		hdr := (*unix.TpacketHdrV1)(unsafe.Pointer(&(*unix.TpacketBlockDesc)(unsafe.Pointer(&block[0])).Hdr))
		if atomic.LoadUint32(&hdr.Block_status)&unix.TP_STATUS_USER == 0 {
			break
		}
		at := hdr.Offset_to_first_pkt
		for range hdr.Num_pkts {
			p := (*unix.Tpacket3Hdr)(unsafe.Pointer(&block[at]))
			packet := block[at+uint32(p.Net):][:p.Snaplen]
			if p.Snaplen < p.Len {
				dropped++
			}
			r.sinks.note(packet)
			each(packet, int64(p.Sec)*1e9+int64(p.Nsec), p.Status&(unix.TP_STATUS_CSUMNOTREADY|unix.TP_STATUS_CSUM_VALID) != 0)
			at += p.Next_offset
		}
		atomic.StoreUint32(&hdr.Block_status, unix.TP_STATUS_KERNEL)
		r.next = (r.next + 1) % (len(r.mem) / blockSize)
	}
	r.optLen = uint32(unsafe.Sizeof(r.stats))
	if _, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(r.fd), unix.SOL_PACKET, unix.PACKET_STATISTICS,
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
	if r.mem != nil {
		_ = unix.Munmap(r.mem) // fails only for a range that is not mapped
	}
	unix.Close(r.fd)
	r.fd, r.mem = -1, nil
}
