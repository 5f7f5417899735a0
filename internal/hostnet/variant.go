package hostnet

import (
	"encoding/binary"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// variant picks another way to send or receive, for comparison. Set it with
// -ldflags '-X dropsight/internal/hostnet.variant=NAME':
//
//	ticker  a time.Ticker in place of the timerfd
//	single  one send per probe
//	udp     probes are read from the UDP sockets (IPv4 only), and only switches' replies from the ring
var variant string

func everyTicker(interval time.Duration, tick func() bool) {
	t := time.NewTicker(interval)
	defer t.Stop()
	for range t.C {
		if !tick() {
			return
		}
	}
}

const udpBatch = 8

var udpReader struct {
	bufs  [udpBatch][28 + 65536]byte
	names [udpBatch]unix.RawSockaddrInet4
	iovs  [udpBatch]unix.Iovec
	msgs  [udpBatch]struct {
		hdr unix.Msghdr
		n   uint32
	}
	self [4]byte
}

// receiveUDP reads every sink, and puts in front of each payload the headers that it should have had.
func (s *sinks) receiveUDP(each func(packet []byte, stamp int64, summed bool)) {
	u, now := &udpReader, time.Now().UnixNano()
	for port, k := range s.byFamily[0] {
		for n := uintptr(udpBatch); n == udpBatch; {
			for i := range u.msgs {
				u.iovs[i].Base = &u.bufs[i][28]
				u.iovs[i].SetLen(65536)
				u.msgs[i].hdr = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&u.names[i])), Namelen: unix.SizeofSockaddrInet4, Iov: &u.iovs[i], Iovlen: 1}
			}
			var errno unix.Errno
			if n, _, errno = unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(k.fd), uintptr(unsafe.Pointer(&u.msgs)), udpBatch, 0, 0, 0); errno != 0 {
				break
			}
			for i := range n {
				p := u.bufs[i][:28+u.msgs[i].n]
				copy(p, []byte{0x45, 0, byte(len(p) >> 8), byte(len(p)), 0, 0, 0x40, 0, 60, 17})
				copy(p[12:], u.names[i].Addr[:])
				copy(p[16:], u.self[:])
				binary.NativeEndian.PutUint16(p[20:], u.names[i].Port)
				binary.BigEndian.PutUint16(p[22:], s.ports.First+uint16(port))
				binary.BigEndian.PutUint16(p[24:], uint16(len(p)-20))
				each(p, now, true)
			}
		}
	}
}
