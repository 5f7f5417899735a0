// Package wiretest stands in for the kernel in tests: it turns sends into IP packets.
package wiretest

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"dropsight/internal/agent/wire"
)

var be = binary.BigEndian

// Split returns a send as the packets on the wire, hops routers later.
func Split(out wire.Outgoing, hops uint8) (packets [][]byte) {
	size := out.Segment
	if size == 0 {
		size = len(out.Payload)
	}
	for payload := range slices.Chunk(out.Payload, size) {
		one := out
		one.Payload = payload
		packets = append(packets, build(one, hops, len(packets)))
	}
	return packets
}

// Whole returns a send as one packet, as receive offload would.
func Whole(out wire.Outgoing, hops uint8) []byte { return build(out, hops, 0) }

func build(out wire.Outgoing, hops uint8, id int) []byte {
	udp := make([]byte, 8, 8+len(out.Payload))
	be.PutUint16(udp, out.Tuple.SrcPort)
	be.PutUint16(udp[2:], out.Tuple.DstPort)
	be.PutUint16(udp[4:], uint16(cap(udp)))
	p := ip(out.Tuple.Src, out.Tuple.Dst, 17, out.TOS(), out.TTL-hops, id, append(udp, out.Payload...))
	Resum(p)
	return p
}

func ip(src, dst netip.Addr, proto, tos, ttl uint8, id int, rest []byte) []byte {
	if src.Is6() {
		head := be.AppendUint16(be.AppendUint32(nil, 6<<28|uint32(tos)<<20), uint16(len(rest)))
		return slices.Concat(head, []byte{proto, ttl}, src.AsSlice(), dst.AsSlice(), rest)
	}
	head := be.AppendUint16(be.AppendUint16([]byte{0x45, tos}, uint16(20+len(rest))), uint16(id))
	p := slices.Concat(head, []byte{0x40, 0, ttl, proto, 0, 0}, src.AsSlice(), dst.AsSlice(), rest)
	ResumIP(p)
	return p
}

// ResumIP recomputes an IPv4 header's checksum.
func ResumIP(p []byte) {
	be.PutUint16(p[10:], 0)
	be.PutUint16(p[10:], checksum(p[:20]))
}

// Resum recomputes a packet's UDP checksum.
func Resum(p []byte) {
	addrs, udp := p[12:20], p[20:]
	if p[0]>>4 == 6 {
		addrs, udp = p[8:40], p[40:]
	}
	be.PutUint16(udp[6:], 0)
	sum := checksum(slices.Concat(addrs, []byte{0, 17}, udp[4:6], udp))
	if sum == 0 {
		sum = 0xffff
	}
	be.PutUint16(udp[6:], sum)
}

// TimeExceeded returns a router's reply to a send, quoting as little as it may.
func TimeExceeded(router netip.Addr, out wire.Outgoing) []byte {
	proto, kind := uint8(1), byte(11)
	if router.Is6() {
		proto, kind = 58, 3
	}
	quote := Whole(out, 0)[:wire.Overhead(router)]
	return ip(router, out.Tuple.Src, proto, 0, 60, 0, append([]byte{kind, 0, 0, 0, 0, 0, 0, 0}, quote...))
}

func checksum(b []byte) uint16 {
	sum := 0
	for i, c := range b {
		sum += int(c) << (8 * (1 - i%2))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
