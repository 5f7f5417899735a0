package packet

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	icmpLen    = 8
	minIPv6MTU = 1280
)

// ICMP returns the ICMP protocol of p's family.
func (p *Packet) ICMP() uint8 {
	if p.IPv6 {
		return unix.IPPROTO_ICMPV6
	}
	return unix.IPPROTO_ICMP
}

// IsICMPError reports whether p is a message that no router may answer with another error.
func (p *Packet) IsICMPError() bool {
	if p.Proto != p.ICMP() || len(p.Datagram()) == 0 {
		return false
	}
	if p.IPv6 {
		return p.Datagram()[0] < 128
	}
	return slices.Contains([]byte{3, 4, 5, 11, 12}, p.Datagram()[0])
}

// TimeExceeded returns a router's answer to a single packet. It quotes as little as the standards
// allow: 8 bytes after the header in IPv4 (RFC 792), and what fits in 1,280 bytes in IPv6 (RFC 4443).
func (p *Packet) TimeExceeded(router netip.Addr) Packet {
	icmp, tos, quoted := [icmpLen]byte{11}, uint8(0xc0), p.l4+8
	if p.IPv6 {
		icmp, tos, quoted = [icmpLen]byte{3}, 0, minIPv6MTU-ipv6Len-icmpLen
	}
	asker, _ := p.Addrs()
	reply := newIP(router, asker, p.ICMP(), tos, icmp[:], p.ip[:min(quoted, len(p.ip))])
	message := reply.Datagram()
	if p.IPv6 {
		be.PutUint16(message[2:], fold(reply.pseudoHeader(len(message))))
	}
	finishSum(message, 2)
	return reply
}
