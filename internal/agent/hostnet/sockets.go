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
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
	"dropsight/internal/rotation"
)

// Sockets sends from the rotation's source ports.
type Sockets struct {
	sources     []source
	ports       rotation.Range
	maxSegments int
	last        int // the socket of the latest send
	frames      int // a packet socket, or -1 until one is needed

	// One send's arguments, kept here so that they are not allocated each time.
	msg     unix.Msghdr
	iov     unix.Iovec
	name    unix.RawSockaddrInet6
	control [3 * controlSize / 8]uint64
	packet  []byte
}

// source is one address's sockets.
type source struct {
	addr netip.Addr
	fds  []int // in the order of ports
	raw  int   // stands in fds for each port that another program holds; -1 if none does
}

// OpenSockets binds every source port on each address. An address's probes leave by the interface that holds it.
func OpenSockets(l *Layout, ports rotation.Ports) (*Sockets, error) {
	s := &Sockets{ports: ports.Sources(), maxSegments: wire.MaxCount, frames: -1}
	for addr, index := range l.Bound {
		s.sources = append(s.sources, source{addr: addr, raw: -1})
		if err := s.open(&s.sources[len(s.sources)-1], append(sendOptions(addr), option{unix.SOL_SOCKET, unix.SO_BINDTODEVICE, index}), ports.Src.Count > 0); err != nil {
			s.Close()
			return nil, err
		}
	}
	return s, nil
}

// open shares ports that the user chose with a running agent. Otherwise it keeps clear of other programs' ports, whose traffic it would take.
func (s *Sockets) open(src *source, options []option, chosen bool) error {
	shared := option{unix.SOL_SOCKET, unix.SO_REUSEADDR, 1}
	if chosen {
		options = append(options, shared)
	}
	for i := range uint32(s.ports.Count) {
		fd, err := listen(netip.AddrPortFrom(src.addr, s.ports.At(i)), options)
		switch {
		case errors.Is(err, unix.EADDRINUSE):
			if src.raw < 0 {
				if src.raw, err = openRaw(src.addr, options); err != nil {
					return err
				}
			}
			src.fds = append(src.fds, src.raw)
			continue
		case err != nil:
			return err
		}
		src.fds = append(src.fds, fd)
		if err := setOptions(fd, []option{shared}); err != nil {
			return err
		}
		// A kernel that does not know the option would ignore it on a send, and send one long datagram.
		if unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT, 0) != nil {
			s.maxSegments = 1
		}
	}
	return nil
}

type option struct{ level, name, value int }

// set takes the value of SO_BINDTODEVICE as an interface's index. SO_BINDTOIFINDEX would need Linux 5.0.
func (o option) set(fd int) error {
	if o.level != unix.SOL_SOCKET || o.name != unix.SO_BINDTODEVICE || o.value == 0 {
		return unix.SetsockoptInt(fd, o.level, o.name, o.value)
	}
	var device unix.Ifreq
	device.SetUint32(uint32(o.value))
	if err := unix.IoctlIfreq(fd, unix.SIOCGIFNAME, &device); err != nil {
		return err
	}
	return unix.BindToDevice(fd, device.Name())
}

// sendOptions make a send fail if a qdisc refuses it, and make every header field predictable.
func sendOptions(addr netip.Addr) []option {
	unread := option{unix.SOL_SOCKET, unix.SO_RCVBUF, 0}
	if addr.Is4() {
		return []option{
			unread,
			{unix.SOL_IP, unix.IP_RECVERR, 1},
			{unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE},
			{unix.SOL_IP, unix.IP_TTL, wire.TTL},
		}
	}
	return []option{
		unread,
		{unix.SOL_IPV6, unix.IPV6_RECVERR, 1},
		{unix.SOL_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE},
		{unix.SOL_IPV6, unix.IPV6_UNICAST_HOPS, wire.TTL},
		{unix.SOL_IPV6, unix.IPV6_AUTOFLOWLABEL, 0}, // switches hash the label, so it must not vary
	}
}

func sockaddr(at netip.AddrPort) (family int, name unix.Sockaddr) {
	if at.Addr().Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())}
	}
	return unix.AF_INET6, &unix.SockaddrInet6{Addr: at.Addr().As16(), Port: int(at.Port())}
}

func addressFamily(a netip.Addr) int {
	family, _ := sockaddr(netip.AddrPortFrom(a, 0))
	return family
}

func bind(kind, protocol int, at netip.AddrPort, options []option) (int, error) {
	family, name := sockaddr(at)
	fd, err := unix.Socket(family, kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, protocol)
	if err != nil {
		return -1, err
	}
	if err = setOptions(fd, options); err == nil {
		err = unix.Bind(fd, name)
	}
	if err != nil {
		unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

func listen(at netip.AddrPort, options []option) (int, error) {
	fd, err := bind(unix.SOCK_DGRAM, 0, at, options)
	if err != nil {
		return -1, fmt.Errorf("listen on UDP %s: %w", at, err)
	}
	return fd, nil
}

func setOptions(fd int, options []option) error {
	for _, o := range options {
		if err := o.set(fd); err != nil {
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
	from := slices.IndexFunc(s.sources, func(src source) bool { return src.addr == out.Tuple.Src })
	i := (out.Tuple.SrcPort - s.ports.First) / s.ports.Stride
	if from < 0 || i >= s.ports.Count {
		return unix.EADDRNOTAVAIL
	}
	if out.Via != nil {
		return s.sendVia(out)
	}
	fd := s.sources[from].fds[i]
	if s.last = fd; fd == s.sources[from].raw {
		return s.sendRaw(fd, out)
	}
	s.prepare(&out)
	var errno unix.Errno
	// An ICMP error about an earlier datagram, such as a trace's, fails the next send on that socket.
	for range 1 + wire.MaxDistance {
		_, _, errno = unix.RawSyscall(unix.SYS_SENDMSG, uintptr(fd), uintptr(unsafe.Pointer(&s.msg)), 0)
		if errno == 0 {
			return nil
		}
		if !slices.Contains(icmpErrors[:], errno) {
			break
		}
	}
	if s.shorten(&out, errno) {
		return ErrTooLong
	}
	return errno
}

// shorten lowers MaxSegments if the number of segments may be why a send failed.
func (s *Sockets) shorten(out *wire.Outgoing, errno unix.Errno) bool {
	// Older kernels take 64 segments, and the oldest count the headers as part of those.
	const olderLimit = 64
	switch {
	case out.Segment == 0:
	case errno == unix.EINVAL && len(out.Payload) >= olderLimit*out.Segment:
		s.maxSegments = min(olderLimit, len(out.Payload)/out.Segment-1)
		return true
	case errno == unix.EIO: // before Linux 6.11, segmentation needs checksum offload
		s.maxSegments = 1
		return true
	}
	return false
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
	if out.TOS() != 0 {
		*(*int32)(add(level, tos, 4)) = int32(out.TOS())
	}
	if out.TTL != wire.TTL {
		*(*int32)(add(level, ttl, 4)) = int32(out.TTL)
	}
	s.msg.SetControllen(used)
}

func htons(v uint16) uint16 { return binary.NativeEndian.Uint16([]byte{byte(v >> 8), byte(v)}) }

// Holding returns those of some addresses that have a packet stay in the host for longer than patience.
// It may be waiting in a qdisc, or for a neighbour's answer. Holding may be called during a Send.
func (s *Sockets) Holding(addrs []netip.Addr, patience time.Duration) []netip.Addr {
	var fds []int
	for _, src := range s.sources {
		if slices.Contains(addrs, src.addr) {
			fds = append(fds, src.fds...)
		}
	}
	for wait := patience / 64; ; wait *= 2 {
		fds = slices.DeleteFunc(fds, func(fd int) bool {
			queued, _ := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
			return queued == 0
		})
		if len(fds) == 0 || wait >= patience {
			return s.owners(fds)
		}
		time.Sleep(wait)
	}
}

// owners returns the addresses that some sockets send from.
func (s *Sockets) owners(fds []int) (addrs []netip.Addr) {
	for _, src := range s.sources {
		if slices.ContainsFunc(fds, func(fd int) bool { return slices.Contains(src.fds, fd) }) {
			addrs = append(addrs, src.addr)
		}
	}
	return addrs
}

// udp yields every socket but the raw ones.
func (s *Sockets) udp(yield func(fd int) bool) {
	for _, src := range s.sources {
		for _, fd := range src.fds {
			if fd != src.raw && !yield(fd) {
				return
			}
		}
	}
}

// Close releases the ports.
func (s *Sockets) Close() {
	unix.Close(s.frames)
	for fd := range s.udp {
		unix.Close(fd)
	}
	for _, src := range s.sources {
		unix.Close(src.raw)
	}
}
