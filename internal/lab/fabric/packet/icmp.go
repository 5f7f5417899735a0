package packet

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	replyTTL   = 64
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
	header := []byte{0x45, 0xc0, 0, 0, 0, 0, 0, 0, replyTTL, unix.IPPROTO_ICMP, 0, 0}
	icmp, quoted := [icmpLen]byte{11}, p.l4+8
	if p.IPv6 {
		header = []byte{0x60, 0, 0, 0, 0, 0, unix.IPPROTO_ICMPV6, replyTTL}
		icmp, quoted = [icmpLen]byte{3}, minIPv6MTU-ipv6Len-icmpLen
	}
	asker, _ := p.Addrs()
	reply, _ := Plain(slices.Concat(header, router.AsSlice(), asker.AsSlice(), icmp[:], p.ip[:min(quoted, len(p.ip))]))
	reply.sealHeader()
	message := reply.Datagram()
	if p.IPv6 {
		be.PutUint16(message[2:], fold(reply.pseudoHeader(len(message))))
	}
	finishSum(message, 2)
	return reply
}
