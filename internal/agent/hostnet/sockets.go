// Package hostnet is the agent's access to the Linux network stack. It needs CAP_NET_RAW and no more.
//
// Calls on the probe path never block, and bypass the Go scheduler: an agent's cost is mostly
// wake-ups, and an ordinary system call would wake the runtime's monitor thread as well.
package hostnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
	"dropsight/internal/rotation"
)

// Sockets sends from the rotation's source ports.
type Sockets struct {
	fds         map[netip.Addr][]int // in the order of ports
	ports       rotation.Range
	maxSegments int

	// One send's arguments, kept here so that they are not allocated each time.
	msg     unix.Msghdr
	iov     unix.Iovec
	name    unix.RawSockaddrInet6
	control [3 * controlSize / 8]uint64
}

// OpenSockets binds every source port on each address.
func OpenSockets(addrs []netip.Addr, ports rotation.Ports) (*Sockets, error) {
	s := &Sockets{fds: map[netip.Addr][]int{}, ports: ports.Sources(), maxSegments: wire.MaxCount}
	for _, addr := range addrs {
		for i := range uint32(s.ports.Count) {
			fd, err := listen(netip.AddrPortFrom(addr, s.ports.At(i)), sendOptions(addr))
			if err != nil {
				s.Close()
				return nil, err
			}
			s.fds[addr] = append(s.fds[addr], fd)
			// A kernel that does not know the option would ignore it on a send, and send one long datagram.
			if unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT, 0) != nil {
				s.maxSegments = 1
			}
		}
	}
	return s, nil
}

type option struct{ level, name, value int }

// sendOptions make a send fail if a qdisc refuses it, and make every header field predictable.
func sendOptions(addr netip.Addr) []option {
	unread := option{unix.SOL_SOCKET, unix.SO_RCVBUF, 0}
	shared := option{unix.SOL_SOCKET, unix.SO_REUSEADDR, 1} // `probe` can send on a running agent's five-tuples
	if addr.Is4() {
		return []option{
			unread, shared,
			{unix.SOL_IP, unix.IP_RECVERR, 1},
			{unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE},
			{unix.SOL_IP, unix.IP_TTL, wire.TTL},
		}
	}
	return []option{
		unread, shared,
		{unix.SOL_IPV6, unix.IPV6_RECVERR, 1},
		{unix.SOL_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE},
		{unix.SOL_IPV6, unix.IPV6_UNICAST_HOPS, wire.TTL},
		{unix.SOL_IPV6, unix.IPV6_AUTOFLOWLABEL, 0}, // switches hash the label, so it must not vary
	}
}

func listen(at netip.AddrPort, options []option) (int, error) {
	var name unix.Sockaddr = &unix.SockaddrInet6{Addr: at.Addr().As16(), Port: int(at.Port())}
	family := unix.AF_INET6
	if at.Addr().Is4() {
		family, name = unix.AF_INET, &unix.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())}
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open a UDP socket: %w", err)
	}
	if err = setOptions(fd, options); err == nil {
		err = unix.Bind(fd, name)
	}
	if err != nil {
		unix.Close(fd)
		return -1, fmt.Errorf("listen on UDP %s: %w", at, err)
	}
	return fd, nil
}

func setOptions(fd int, options []option) error {
	for _, o := range options {
		if err := unix.SetsockoptInt(fd, o.level, o.name, o.value); err != nil {
			return fmt.Errorf("socket option %d/%d: %w", o.level, o.name, err)
		}
	}
	return nil
}

// MaxSegments is the most datagrams that one Send may carry. It falls if the kernel refuses that many.
func (s *Sockets) MaxSegments() int { return s.maxSegments }

// ErrTooLong says that a train was refused for its length. Shorter ones will pass.
var ErrTooLong = errors.New("the kernel does not segment a send this long")

// icmpErrors are what ICMP messages leave on a socket. The host's own errors of these names just repeat.
var icmpErrors = [...]unix.Errno{
	unix.EHOSTUNREACH, unix.ENETUNREACH, unix.ECONNREFUSED, unix.EACCES, unix.EMSGSIZE,
	unix.EPROTO, unix.EHOSTDOWN, unix.ENONET, unix.ENOPROTOOPT, unix.EOPNOTSUPP,
}

// Send returns an error if the host may not have taken all of it.
func (s *Sockets) Send(out wire.Outgoing) error {
	fds, i := s.fds[out.Tuple.Src], int((out.Tuple.SrcPort-s.ports.First)/s.ports.Stride)
	if i >= len(fds) {
		return unix.EADDRNOTAVAIL
	}
	s.prepare(&out)
	var errno unix.Errno
	// An ICMP error about an earlier datagram, such as a trace's, fails the next send on that socket.
	for range 1 + wire.MaxDistance {
		_, _, errno = unix.RawSyscall(unix.SYS_SENDMSG, uintptr(fds[i]), uintptr(unsafe.Pointer(&s.msg)), 0)
		if errno == 0 {
			return nil
		}
		if !slices.Contains(icmpErrors[:], errno) {
			break
		}
	}
	const olderLimit = 64
	switch {
	case out.Segment == 0:
	case errno == unix.EINVAL && len(out.Payload) > olderLimit*out.Segment:
		s.maxSegments = olderLimit
		return ErrTooLong
	case errno == unix.EIO: // before Linux 6.11, segmentation needs checksum offload
		s.maxSegments = 1
		return ErrTooLong
	}
	return errno
}

const controlSize = unix.SizeofCmsghdr + 8

func (s *Sockets) prepare(out *wire.Outgoing) {
	s.iov.Base = &out.Payload[0]
	s.iov.SetLen(len(out.Payload))
	s.msg = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&s.name)), Iov: &s.iov, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&s.control))}

	level, tos, ttl := unix.SOL_IP, unix.IP_TOS, unix.IP_TTL
	if dst := out.Tuple.Dst; dst.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&s.name)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: htons(out.Tuple.DstPort), Addr: dst.As4()}
		s.msg.Namelen = unix.SizeofSockaddrInet4
	} else {
		s.name = unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: htons(out.Tuple.DstPort), Addr: dst.As16()}
		s.msg.Namelen = unix.SizeofSockaddrInet6
		level, tos, ttl = unix.SOL_IPV6, unix.IPV6_TCLASS, unix.IPV6_HOPLIMIT
	}

	used := 0
	add := func(level, name, size int) unsafe.Pointer {
		h := (*unix.Cmsghdr)(unsafe.Add(unsafe.Pointer(&s.control), used))
		h.Level, h.Type = int32(level), int32(name)
		h.SetLen(unix.CmsgLen(size))
		used += controlSize
		return unsafe.Add(unsafe.Pointer(h), unix.SizeofCmsghdr)
	}
	if out.Segment != 0 {
		*(*uint16)(add(unix.SOL_UDP, unix.UDP_SEGMENT, 2)) = uint16(out.Segment)
	}
	if out.DSCP != 0 {
		*(*int32)(add(level, tos, 4)) = int32(out.DSCP) << 2
	}
	if out.TTL != wire.TTL {
		*(*int32)(add(level, ttl, 4)) = int32(out.TTL)
	}
	s.msg.SetControllen(used)
}

func htons(v uint16) uint16 { return binary.NativeEndian.Uint16([]byte{byte(v >> 8), byte(v)}) }

// Close releases the ports.
func (s *Sockets) Close() {
	for _, fds := range s.fds {
		for _, fd := range fds {
			unix.Close(fd)
		}
	}
}
