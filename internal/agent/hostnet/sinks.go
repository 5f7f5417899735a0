package hostnet

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/rotation"
)

// sinks hold the destination ports, so that the host neither answers probes with "port unreachable"
// nor counts them as errors. The ring has read the probes already, so sinks are only emptied,
// without a copy, and only when they may be filling up.
type sinks struct {
	ports    rotation.Range
	messages uint16
	byFamily [2][]sink // in the order of ports, then the one for messages
	room     int
	shared   bool // another program holds some
	msgs     [64]struct {
		hdr unix.Msghdr
		_   uint32
	}
}

type sink struct {
	fd   int // -1 if another program holds the port
	held int // an upper estimate of the buffer in use
}

func openSinks(addrs []netip.Addr, ports rotation.Ports) (*sinks, error) {
	s := &sinks{ports: ports.Sinks(), messages: ports.Messages()}
	for _, addr := range addrs {
		family, all, options := 0, netip.IPv4Unspecified(), []option{{unix.SOL_SOCKET, unix.SO_RCVBUF, 2 << 20}}
		if addr.Is6() {
			family, all, options = 1, netip.IPv6Unspecified(), append(options, option{unix.SOL_IPV6, unix.IPV6_V6ONLY, 1})
		}
		for i := len(s.byFamily[family]); i <= int(s.ports.Count); i++ {
			port := s.ports.At(uint32(i))
			if i == int(s.ports.Count) {
				port = s.messages
			}
			fd, err := listen(netip.AddrPortFrom(all, port), options)
			// A sink only has to be held by someone. But whoever holds all of them, and the port for messages, is another agent.
			if err != nil && (!errors.Is(err, unix.EADDRINUSE) || i == int(s.ports.Count) && !slices.ContainsFunc(s.byFamily[family], func(k sink) bool { return k.fd >= 0 })) {
				s.close()
				return nil, err
			}
			s.byFamily[family] = append(s.byFamily[family], sink{fd: fd})
			if s.shared = s.shared || err != nil; err == nil {
				_ = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1) // without it, trains only cost more
				s.room, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
			}
		}
	}
	return s, nil
}

// note counts a packet that the ring saw against its sink.
func (s *sinks) note(packet []byte) {
	const overhead = 1024 // the kernel's own, for each packet
	sinks, at := s.byFamily[0], 20+2
	if packet[0]>>4 == 6 {
		sinks, at = s.byFamily[1], 40+2
	}
	if len(packet) < at+2 {
		return
	}
	port := binary.BigEndian.Uint16(packet[at:])
	i := int(port - s.ports.First)
	if port == s.messages {
		i = int(s.ports.Count)
	}
	if i < len(sinks) {
		sinks[i].held += len(packet) + overhead
	}
}

// empty discards what the fuller sinks hold, or what all do.
func (s *sinks) empty(all bool) {
	limit := min(s.room/8, 128<<10)
	for _, sinks := range s.byFamily {
		for i := range sinks {
			if k := &sinks[i]; k.fd >= 0 && (all || k.held >= limit) {
				s.discard(k.fd)
				k.held = 0
			}
		}
	}
}

func (s *sinks) discard(fd int) {
	const most = 1 << 8 // batches, so that a flood cannot hold the agent here
	for range most {
		n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&s.msgs)), uintptr(len(s.msgs)), 0, 0, 0)
		if errno != 0 || int(n) < len(s.msgs) {
			return
		}
	}
}

func (s *sinks) close() {
	for _, sinks := range s.byFamily {
		for _, k := range sinks {
			unix.Close(k.fd)
		}
	}
	s.byFamily = [2][]sink{}
}
