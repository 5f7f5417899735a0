package packet

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
)

const initialTTL = 64

// newIP puts an IP header before a body.
func newIP(src, dst netip.Addr, proto, tos uint8, body ...[]byte) Packet {
	header := []byte{0x45, tos, 0, 0, 0, 0, 0, 0, initialTTL, proto, 0, 0}
	if src.Is6() {
		header = []byte{0x60 | tos>>4, tos << 4, 0, 0, 0, 0, proto, initialTTL}
	}
	p, _ := Plain(slices.Concat(header, src.AsSlice(), dst.AsSlice(), slices.Concat(body...)))
	p.sealHeader()
	return p
}

// NewUDP makes a real packet, or a train if the payload is longer than one segment.
func NewUDP(t api.Tuple, tos uint8, payload []byte, segment int) Packet {
	udp := make([]byte, UDPLen)
	be.PutUint16(udp, t.SrcPort)
	be.PutUint16(udp[2:], t.DstPort)
	be.PutUint16(udp[4:], uint16(UDPLen+len(payload)))
	p := newIP(t.Src, t.Dst, unix.IPPROTO_UDP, tos, udp, payload)
	p.seedUDP()
	p.Frame[offFlags], p.Frame[offGSOType] = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, unix.VIRTIO_NET_HDR_GSO_UDP_L4
	ne.PutUint16(p.Frame[offGSOSize:], uint16(segment))
	ne.PutUint16(p.Frame[offCsumStart:], uint16(p.l4))
	ne.PutUint16(p.Frame[offCsumOffset:], udpChecksum)
	if p, _ = Parse(p.Frame); p.Count == 1 {
		p.finish()
	}
	return p
}
