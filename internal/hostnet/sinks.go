package hostnet

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/rotation"
)

// sinks hold the destination ports, so that the host neither answers probes with "port unreachable"
// nor counts them as errors. The ring has read the probes already, so sinks are only emptied,
// without a copy, and only when they may be filling up.
type sinks struct {
	first uint16
	// By family and port.
	fds  [2][rotation.SinkPorts + 1]int
	held [2][rotation.SinkPorts + 1]int // an upper estimate of the buffer in use
	room int
	msgs [64]struct {
		hdr unix.Msghdr
		_   uint32
	}
}

func family(addr netip.Addr) int { return addr.BitLen() / 128 }

func openSinks(addrs []netip.Addr, ports rotation.Ports) (*sinks, error) {
	s := &sinks{first: ports.Sink(0)}
	for _, addr := range addrs {
		fds := &s.fds[family(addr)]
		if fds[0] != 0 {
			continue
		}
		all, options := netip.IPv4Unspecified(), []option{{unix.SOL_SOCKET, unix.SO_RCVBUF, 2 << 20}}
		if addr.Is6() {
			all, options = netip.IPv6Unspecified(), append(options, option{unix.SOL_IPV6, unix.IPV6_V6ONLY, 1})
		}
		for i := range fds {
			fd, err := listen(netip.AddrPortFrom(all, ports.Sink(i)), options)
			if err != nil {
				s.close()
				return nil, err
			}
			fds[i] = fd
			_ = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1) // without it, trains only cost more
			s.room, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		}
	}
	return s, nil
}

// note counts a packet that the ring saw against its sink.
func (s *sinks) note(packet []byte) {
	const overhead = 1024 // the kernel's own, for each packet
	fam, at := 0, 20+2
	if packet[0]>>4 == 6 {
		fam, at = 1, 40+2
	}
	if len(packet) < at+2 {
		return
	}
	if i := (uint16(packet[at])<<8 | uint16(packet[at+1])) - s.first; int(i) < len(s.held[fam]) {
		s.held[fam][i] += len(packet) + overhead
	}
}

// empty discards what the fuller sinks hold, or what all do.
func (s *sinks) empty(all bool) {
	limit := min(s.room/8, 32<<10)
	for fam := range s.fds {
		for i, fd := range s.fds[fam] {
			if fd == 0 || s.held[fam][i] < limit && !all {
				continue
			}
			s.held[fam][i] = 0
			const most = 1 << 10 // batches, so that a flood cannot hold the agent here
			for range most {
				n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&s.msgs)), uintptr(len(s.msgs)), 0, 0, 0)
				if errno != 0 || int(n) < len(s.msgs) {
					break
				}
			}
		}
	}
}

func (s *sinks) close() {
	for _, fds := range s.fds {
		for _, fd := range fds {
			if fd != 0 {
				unix.Close(fd)
			}
		}
	}
}
