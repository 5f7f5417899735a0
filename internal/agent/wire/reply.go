package wire

import (
	"bytes"
	"net/netip"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// TraceProbe returns the datagram that makes the switch at the given distance answer.
// Its length gives the distance, because a reply may quote no more than the UDP header.
func TraceProbe(t api.Tuple, dscp, distance uint8) Outgoing {
	return SaltedTraceProbe(t, dscp, distance, 0)
}

// SaltedTraceProbe is a TraceProbe whose leading bytes are drawn from salt.
// Those of probes differ from train to train.
// If switches hash them, traces with different salts part ways as the probes do,
// and so show that a five-tuple has no one path.
func SaltedTraceProbe(t api.Tuple, dscp, distance uint8, salt uint64) Outgoing {
	payload := make([]byte, saltSize+int(distance))
	for i := 0; i < saltSize; i += 8 {
		salt = rotation.Mix(salt + 1)
		le.PutUint64(payload[i:], salt)
	}
	return Outgoing{Tuple: t, DSCP: dscp, TTL: distance, Payload: payload}
}

// MaxDistance is the farthest switch that a trace can ask.
const MaxDistance = 16

// saltSize keeps a trace probe shorter than MinSize,
// so that a host which it reaches cannot take it for a damaged probe.
const saltSize = blockSize

// noAddress is the source of a switch that has no IPv4 address (RFC 7600).
var noAddress = netip.AddrFrom4([4]byte{192, 0, 0, 8})

// Reply is a switch's answer to a TraceProbe.
type Reply struct {
	From     netip.Addr  // the reply's source, or the incoming interface if the reply gives only its address
	Port     api.PortTag // that interface, or the member of it, if the reply gives a name
	PortName string      // that name
	Tuple    api.Tuple
	Distance int
}

// ParseReply reads an IP packet as an ICMP or ICMPv6 "time exceeded" about a TraceProbe.
func ParseReply(b []byte) (Reply, bool) {
	r, quoted, ok := parseTimeExceeded(b)
	if !ok || quoted.proto != protoUDP {
		return Reply{}, false
	}
	r.Tuple = api.Tuple{Src: quoted.src, Dst: quoted.dst, Proto: "udp"}
	r.Tuple.SrcPort, r.Tuple.DstPort = be.Uint16(quoted.rest), be.Uint16(quoted.rest[2:])
	r.Distance = int(be.Uint16(quoted.rest[4:])) - udpSize - saltSize
	return r, r.Distance >= 1 && r.Distance <= MaxDistance
}

// parseTimeExceeded returns who answered, and the packet that it quotes.
func parseTimeExceeded(b []byte) (r Reply, quoted packet, ok bool) {
	p, ok := parsePacket(b)
	if !ok || (p.proto != protoICMP || p.rest[0] != 11) && (p.proto != protoICMPv6 || p.rest[0] != 3) {
		return r, quoted, false
	}
	// A flipped address would read as a switch that the topology does not know.
	if p.isIPv4() && fold(sum(p.ip)) != 0xffff {
		return r, quoted, false
	}
	if quoted, ok = parsePacket(p.rest[icmpSize:]); !ok {
		return r, quoted, false
	}
	r.From = p.src
	// A topology may list only the addresses that switches answer from, so the interface's is not used where its name will do.
	if r.readInterfaces(&p); r.Port != 0 && p.src.IsGlobalUnicast() && p.src != noAddress {
		r.From = p.src
	}
	return r, quoted, true
}

// readInterfaces takes what RFC 5837 objects say of the interface on which the probe came in, and of its LAG member.
func (r *Reply) readInterfaces(p *packet) {
	const (
		leastQuote, extensionVersion = 128, 2 // RFC 4884
		interfaceClass               = 2
		incoming, member             = 0, 1 // roles
		hasIndex, hasAddr, hasName   = 0x08, 0x04, 0x02
	)
	quote := int(p.rest[4]) * 8
	if p.isIPv4() {
		quote = int(p.rest[5]) * 4
	}
	ext := p.rest[min(icmpSize+max(quote, leastQuote), len(p.rest)):]
	if len(ext) < 4 || ext[0]>>4 != extensionVersion || be.Uint16(ext[2:]) != 0 && fold(sum(ext)) != 0xffff {
		return
	}
	for ext = ext[4:]; len(ext) >= 4; {
		length, class, role, has := int(be.Uint16(ext)), ext[2], ext[3]>>6, ext[3]
		if length < 4 || length > len(ext) {
			return
		}
		body := ext[4:length]
		if ext = ext[length:]; class != interfaceClass || role > member {
			continue
		}
		if has&hasIndex != 0 {
			body = body[min(4, len(body)):]
		}
		if has&hasAddr != 0 {
			var addr netip.Addr
			if addr, body = cutAddress(body); role == incoming && addr.Is4() == p.isIPv4() && addr.IsGlobalUnicast() {
				r.From = addr
			}
		}
		// A name follows its length, which counts itself, and is padded with zeros.
		if has&hasName != 0 && len(body) > 0 && body[0] > 0 && int(body[0]) <= len(body) && (role == member || r.Port == 0) {
			r.PortName = string(bytes.TrimRight(body[1:body[0]], "\x00"))
			r.Port = api.TagOf(r.PortName)
		}
	}
}

// cutAddress reads an address that follows its family and two reserved bytes.
func cutAddress(b []byte) (addr netip.Addr, rest []byte) {
	const ipv4 = 1
	end := 4 + 16
	if len(b) >= 2 && be.Uint16(b) == ipv4 {
		end = 4 + 4
	}
	if len(b) < end {
		return addr, nil
	}
	addr, _ = netip.AddrFromSlice(b[4:end])
	return addr, b[end:]
}
