package hostnet

import (
	"encoding/binary"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"

	"dropsight/internal/wire"
)

// sendWay is set at link time to "packet", to measure sending from one packet socket.
// That way knows only IPv4 on an eth0 without link-layer headers, as in the fast lab.
var sendWay string

type packetSender struct {
	fd   int
	head [10 + 20 + 8]byte // virtio, IP and UDP
	iov  [2]unix.Iovec
	msg  unix.Msghdr
	name unix.RawSockaddrLinklayer
}

func (s *Sockets) sendPacket(out *wire.Outgoing) (err error) {
	p := &s.packet
	if p.fd == 0 {
		eth, err := net.InterfaceByName("eth0")
		if err != nil {
			return err
		}
		if p.fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK, 0); err != nil {
			return err
		}
		if err := unix.SetsockoptInt(p.fd, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1); err != nil {
			return err
		}
		p.name = unix.RawSockaddrLinklayer{Family: unix.AF_PACKET, Protocol: htons(unix.ETH_P_IP), Ifindex: int32(eth.Index)}
	}
	be, native := binary.BigEndian, binary.NativeEndian
	clear(p.head[:])
	virtio, ip, udp := p.head[:10], p.head[10:30], p.head[30:]
	virtio[0] = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM
	if out.Segment != 0 {
		virtio[1] = unix.VIRTIO_NET_HDR_GSO_UDP_L4
	}
	for i, v := range [...]int{28, out.Segment, 20, 6} {
		native.PutUint16(virtio[2+2*i:], uint16(v))
	}
	ip[0], ip[1], ip[6], ip[8], ip[9] = 0x45, out.DSCP<<2, 0x40, out.TTL, unix.IPPROTO_UDP
	be.PutUint16(ip[2:], uint16(28+len(out.Payload)))
	*(*[4]byte)(ip[12:]), *(*[4]byte)(ip[16:]) = out.Tuple.Src.As4(), out.Tuple.Dst.As4()
	be.PutUint16(ip[10:], ^folded(ip, 0))
	be.PutUint16(udp[0:], out.Tuple.SrcPort)
	be.PutUint16(udp[2:], out.Tuple.DstPort)
	be.PutUint16(udp[4:], uint16(8+len(out.Payload)))
	be.PutUint16(udp[6:], folded(ip[12:], uint32(unix.IPPROTO_UDP+8+len(out.Payload))))
	p.iov[0].Base, p.iov[1].Base = &p.head[0], &out.Payload[0]
	p.iov[0].SetLen(len(p.head))
	p.iov[1].SetLen(len(out.Payload))
	p.msg = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&p.name)), Namelen: unix.SizeofSockaddrLinklayer, Iov: &p.iov[0], Iovlen: 2}
	if _, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(p.fd), uintptr(unsafe.Pointer(&p.msg)), 0); errno != 0 {
		return errno
	}
	return nil
}

func folded(b []byte, sum uint32) uint16 {
	for ; len(b) > 0; b = b[2:] {
		sum += uint32(binary.BigEndian.Uint16(b))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return uint16(sum)
}
