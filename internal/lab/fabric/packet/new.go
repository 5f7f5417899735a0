package packet

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
)

const initialTTL = 64

// appendIP appends an empty offload header, and an IP header that has yet to be sealed.
func appendIP(frame []byte, src, dst netip.Addr, proto, tos, ttl uint8) []byte {
	frame = append(frame, make([]byte, OffloadLen)...)
	if src.Is6() {
		frame = append(frame, 0x60|tos>>4, tos<<4, 0, 0, 0, 0, proto, ttl)
	} else {
		frame = append(frame, 0x45, tos, 0, 0, 0, 0, 0, 0, ttl, proto, 0, 0)
	}
	frame, _ = src.AppendBinary(frame) // it cannot fail
	frame, _ = dst.AppendBinary(frame)
	return frame
}

// newIP puts an IP header before a body.
func newIP(src, dst netip.Addr, proto, tos uint8, body ...[]byte) Packet {
	p, _ := Parse(append(appendIP(nil, src, dst, proto, tos, initialTTL), slices.Concat(body...)...))
	p.sealHeader()
	return p
}

// NewUDP makes a real packet, or a train if the payload is longer than one segment.
func NewUDP(t api.Tuple, tos uint8, payload []byte, segment int) Packet {
	p := Offloaded(nil, t, tos, initialTTL, payload, segment)
	if p.Count == 1 {
		p.finish()
	}
	return p
}

// Offloaded makes in buf what a kernel hands to a device with offloads for one UDP send.
func Offloaded(buf []byte, t api.Tuple, tos, ttl uint8, payload []byte, segment int) Packet {
	frame := appendIP(buf[:0], t.Src, t.Dst, unix.IPPROTO_UDP, tos, ttl)
	if t.Src.Is4() {
		frame[OffloadLen+6] = 0x40 // do not fragment
	}
	frame[offFlags] = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM
	ne.PutUint16(frame[offCsumStart:], uint16(len(frame)-OffloadLen))
	ne.PutUint16(frame[offCsumOffset:], udpChecksum)
	if segment > 0 && len(payload) > segment {
		frame[offGSOType] = unix.VIRTIO_NET_HDR_GSO_UDP_L4
		ne.PutUint16(frame[offGSOSize:], uint16(segment))
	}
	for _, field := range [...]uint16{t.SrcPort, t.DstPort, uint16(UDPLen + len(payload)), 0} {
		frame = be.AppendUint16(frame, field)
	}
	p, _ := Parse(append(frame, payload...))
	p.sealHeader()
	p.seedUDP()
	return p
}

// Unsummed reports whether a frame's checksum was left to a device, so that its receiver takes it for good.
func Unsummed(frame []byte) bool { return frame[offFlags]&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0 }

// NewTCP makes a segment with so many zeros, of whose header only the ports and the sequence number are filled in.
func NewTCP(t api.Tuple, seq uint32, bytes int) Packet {
	const rest = 12
	header := be.AppendUint32(be.AppendUint16(be.AppendUint16(nil, t.SrcPort), t.DstPort), seq)
	return newIP(t.Src, t.Dst, unix.IPPROTO_TCP, 0, header, make([]byte, rest+bytes))
}

// Seq returns the sequence number of a TCP segment.
func (p *Packet) Seq() (seq uint32, isTCP bool) {
	if !p.ports || p.Proto != unix.IPPROTO_TCP {
		return 0, false
	}
	return be.Uint32(p.ip[p.l4+4:]), true
}
