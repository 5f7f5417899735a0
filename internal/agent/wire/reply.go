package wire

import (
	"net/netip"

	"dropsight/internal/api"
)

// TraceProbe returns the datagram that makes the switch at the given distance answer.
// Its length gives the distance, because a reply may quote no more than the UDP header.
func TraceProbe(t api.Tuple, dscp, distance uint8) Outgoing {
	return Outgoing{Tuple: t, DSCP: dscp, TTL: distance, Payload: traceFill[:distance]}
}

// MaxDistance is the farthest switch that a trace can ask.
const MaxDistance = 16

var traceFill [MaxDistance]byte

// Reply is a switch's answer to a TraceProbe.
type Reply struct {
	From     netip.Addr // the incoming interface if the reply names it, or else the reply's source
	Tuple    api.Tuple
	Distance int
}

// ParseReply reads an IP packet as an ICMP or ICMPv6 "time exceeded" about a TraceProbe.
func ParseReply(b []byte) (r Reply, ok bool) {
	p, ok := parsePacket(b)
	if !ok || (p.proto != protoICMP || p.rest[0] != 11) && (p.proto != protoICMPv6 || p.rest[0] != 3) {
		return r, false
	}
	// A flipped address would read as a switch that the topology does not know.
	if p.isIPv4() && fold(sum(p.ip)) != 0xffff {
		return r, false
	}
	quoted, ok := parsePacket(p.rest[icmpSize:])
	if !ok || quoted.proto != protoUDP {
		return r, false
	}
	r = Reply{
		From:     p.src,
		Tuple:    api.Tuple{Src: quoted.src, Dst: quoted.dst, Proto: "udp", SrcPort: be.Uint16(quoted.rest), DstPort: be.Uint16(quoted.rest[2:])},
		Distance: int(be.Uint16(quoted.rest[4:])) - udpSize,
	}
	if addr, ok := incomingInterface(&p); ok {
		r.From = addr
	}
	return r, r.Distance >= 1 && r.Distance <= MaxDistance
}

// incomingInterface returns the address that an RFC 5837 object gives for the interface on which the probe came in.
func incomingInterface(p *packet) (netip.Addr, bool) {
	const (
		leastQuote, extensionVersion = 128, 2 // RFC 4884
		interfaceClass               = 2
		roleBits, hasIndex, hasAddr  = 0xc0, 0x08, 0x04
	)
	quote := int(p.rest[4]) * 8
	if p.isIPv4() {
		quote = int(p.rest[5]) * 4
	}
	ext := p.rest[min(icmpSize+max(quote, leastQuote), len(p.rest)):]
	if len(ext) < 4 || ext[0]>>4 != extensionVersion || be.Uint16(ext[2:]) != 0 && fold(sum(ext)) != 0xffff {
		return netip.Addr{}, false
	}
	for ext = ext[4:]; len(ext) >= 4; {
		length, class, has := int(be.Uint16(ext)), ext[2], ext[3]
		if length < 4 || length > len(ext) {
			break
		}
		body := ext[4:length]
		if ext = ext[length:]; class != interfaceClass || has&(roleBits|hasAddr) != hasAddr {
			continue
		}
		if has&hasIndex != 0 {
			body = body[min(4, len(body)):]
		}
		// The address follows its family and two reserved bytes, and has the probe's own family.
		if end := 4 + p.src.BitLen()/8; len(body) >= end && (be.Uint16(body) == 1) == p.isIPv4() {
			addr, _ := netip.AddrFromSlice(body[4:end])
			return addr, addr.IsGlobalUnicast()
		}
	}
	return netip.Addr{}, false
}
