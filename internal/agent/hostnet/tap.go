package hostnet

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RingLag is the longest that the kernel keeps a packet from the reader.
const RingLag = 12 * time.Millisecond

// tap is a packet socket with a ring of blocks.
type tap struct {
	fd        int
	mem       []byte
	blockSize int
	next      int // offset of a block
	bound     int // the interface, 0 for all, or -1 for none yet

	ready chan struct{} // closed once mem or err is set
	err   error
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

// openTap returns a tap that gets nothing until it is ready, and listen is called.
func openTap(blockSize, blocks int) (*tap, error) {
	fd, err := packetSocket()
	if err != nil {
		return nil, err
	}
	t := &tap{fd: fd, blockSize: blockSize, bound: -1, ready: make(chan struct{})}
	go t.setUp(blocks)
	return t, nil
}

// setUp and close wait for every CPU of the host, which can take half a second.
func (t *tap) setUp(blocks int) {
	defer close(t.ready)
	err := setOptions(t.fd, []option{{unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1}, {unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V3}})
	if err == nil {
		size, count := uint32(t.blockSize), uint32(blocks)
		err = unix.SetsockoptTpacketReq3(t.fd, unix.SOL_PACKET, unix.PACKET_RX_RING, &unix.TpacketReq3{
			Block_size: size, Block_nr: count, Frame_size: size, Frame_nr: count, Retire_blk_tov: uint32(RingLag.Milliseconds()),
		})
	}
	if err == nil {
		t.mem, err = unix.Mmap(t.fd, 0, t.blockSize*blocks, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		t.err = fmt.Errorf("set up the packet ring: %w", err)
	}
}

// listen takes what filter accepts. If that is from just one interface, the others are spared the filter.
// It reports whether packets may have been missed during the call.
func (t *tap) listen(filter program, indexes []int) (gap bool, err error) {
	if <-t.ready; t.err != nil {
		return false, t.err
	}
	bound := 0
	if len(indexes) == 1 {
		bound = indexes[0]
	}
	if name, _ := unix.Getsockname(t.fd); name != nil && name.(*unix.SockaddrLinklayer).Ifindex < 0 {
		t.bound = -1 // the kernel unbinds a socket whose interface leaves, though that may come back with its old index
	}
	if err = filter.attach(t.fd); err == nil && bound != t.bound {
		// Only ETH_P_ALL sits in front of ingress firewall rules.
		gap, t.bound, err = true, bound, unix.Bind(t.fd, &unix.SockaddrLinklayer{Protocol: htons(unix.ETH_P_ALL), Ifindex: bound})
	}
	if errors.Is(err, unix.ENODEV) { // its return is an outage too, and brings another call
		t.bound = -1
	} else if err != nil {
		return gap, fmt.Errorf("listen with the packet ring: %w", err)
	}
	return gap, nil
}

// packets yields what is waiting, from the IP header on. Each is valid only until the next.
func (t *tap) packets(yield func(*unix.Tpacket3Hdr, []byte) bool) {
	for range len(t.mem) / t.blockSize {
		block := t.mem[t.next:][:t.blockSize]
		hdr := (*unix.TpacketHdrV1)(unsafe.Pointer(&(*unix.TpacketBlockDesc)(unsafe.Pointer(&block[0])).Hdr))
		if atomic.LoadUint32(&hdr.Block_status)&unix.TP_STATUS_USER == 0 {
			return
		}
		at := hdr.Offset_to_first_pkt
		for range hdr.Num_pkts {
			p := (*unix.Tpacket3Hdr)(unsafe.Pointer(&block[at]))
			if !yield(p, block[at+uint32(p.Net):][:p.Snaplen]) {
				return
			}
			at += p.Next_offset
		}
		atomic.StoreUint32(&hdr.Block_status, unix.TP_STATUS_KERNEL)
		t.next = (t.next + t.blockSize) % len(t.mem)
	}
}

func (t *tap) close() {
	if <-t.ready; t.mem != nil {
		_ = unix.Munmap(t.mem) // fails only for a range that is not mapped
	}
	unix.Close(t.fd)
	t.fd, t.mem = -1, nil
}
