package wire

import (
	"encoding/binary"
	"net/netip"
)

const (
	protoICMP   = 1
	protoUDP    = 17
	protoICMPv6 = 58

	ipv4Size = 20
	ipv6Size = 40
	udpSize  = 8
	icmpSize = 8
)

var be = binary.BigEndian

// Overhead returns the length of the IP and UDP headers in front of a payload to or from addr.
func Overhead(addr netip.Addr) int {
	if addr.Is4() {
		return ipv4Size + udpSize
	}
	return ipv6Size + udpSize
}

// packet is an IP packet with no options or extension headers. Its length fields are not trusted.
type packet struct {
	ip, rest []byte
	src, dst netip.Addr
	proto    uint8
	ttl      uint8
	tos      uint8
}

// parsePacket takes only what a host would.
func parsePacket(b []byte) (p packet, ok bool) {
	if len(b) == 0 || b[0] != 0x45 && b[0]>>4 != 6 {
		return p, false
	}
	return parseAs(b, b[0]>>4 == 6)
}

// parseAs does not look at the version or the header's length. It needs eight bytes after the IP header, as UDP and ICMP both have.
func parseAs(b []byte, ipv6 bool) (p packet, ok bool) {
	switch {
	case !ipv6 && len(b) >= ipv4Size+udpSize:
		return packet{
			ip: b[:ipv4Size], rest: b[ipv4Size:], proto: b[9], ttl: b[8], tos: b[1],
			src: netip.AddrFrom4([4]byte(b[12:])), dst: netip.AddrFrom4([4]byte(b[16:])),
		}, true
	case ipv6 && len(b) >= ipv6Size+udpSize:
		return packet{
			ip: b[:ipv6Size], rest: b[ipv6Size:], proto: b[6], ttl: b[7], tos: uint8(be.Uint16(b) >> 4),
			src: netip.AddrFrom16([16]byte(b[8:])), dst: netip.AddrFrom16([16]byte(b[24:])),
		}, true
	}
	return p, false
}

// addrs returns the source and the destination, as they lie in the header.
func (p *packet) addrs() []byte { return p.ip[len(p.ip)-p.src.BitLen()/4:] }

func (p *packet) isIPv4() bool { return len(p.ip) == ipv4Size }

// sum adds up b as 16-bit words in network order, for the Internet checksum.
func sum(b []byte) (total uint64) {
	for ; len(b) >= 4; b = b[4:] {
		total += uint64(be.Uint32(b))
	}
	var tail [4]byte
	copy(tail[:], b)
	return total + uint64(be.Uint32(tail[:]))
}

func fold(total uint64) uint16 {
	for total > 0xffff {
		total = total>>16 + total&0xffff
	}
	return uint16(total)
}
