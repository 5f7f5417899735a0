package wire

import (
	"slices"

	"dropsight/internal/api"
)

const (
	protoTCP = 6
	tcpSize  = 20
	tcpAck   = 0x10
	// labelBits are those of an IPv6 header's first word that hold the flow label.
	labelBits = 1<<20 - 1
)

// Flow is another program's traffic, with what else of its packets switches may choose a path by.
type Flow struct {
	api.Tuple
	Label uint32
	// Mark goes in the sequence number of TCP probes. It should be random, so that it is outside the connection's
	// window, and the sender's kernel ignores the replies.
	Mark uint32
}

// Protocol returns the number of a five-tuple's protocol.
func Protocol(t api.Tuple) uint8 {
	if t.Proto == "tcp" {
		return protoTCP
	}
	return protoUDP
}

// Probe returns the IP packet that makes the switch at the given distance answer. Its TCP or UDP checksum is wrong:
// switches do not look at that, and if the packet does get to the peer, its kernel drops it before any socket.
// A reply may quote only 8 bytes, so the distance is in the UDP length or the sequence number.
func (f Flow) Probe(distance uint8) []byte {
	body := be.AppendUint16(be.AppendUint16(nil, f.SrcPort), f.DstPort)
	checksumAt := 6
	if f.Proto == "tcp" {
		body = be.AppendUint32(be.AppendUint32(body, f.Mark+uint32(distance)), 0)
		body, checksumAt = append(body, tcpSize/4<<4, tcpAck, 0, 0, 0, 0, 0, 0), 16
	} else {
		body = append(be.AppendUint16(body, udpSize+uint16(distance)), make([]byte, 2+distance)...)
	}
	addrs, proto := slices.Concat(f.Src.AsSlice(), f.Dst.AsSlice()), Protocol(f.Tuple)
	right := ^fold(sum(addrs) + uint64(proto) + uint64(len(body)) + sum(body))
	wrong := uint16(0x5555) // and not 0, which in UDP stands for none
	if right == wrong {
		wrong = ^wrong
	}
	be.PutUint16(body[checksumAt:], wrong)

	if f.Src.Is6() {
		header := be.AppendUint16(be.AppendUint32(nil, 6<<28|f.Label), uint16(len(body)))
		return slices.Concat(header, []byte{proto, distance}, addrs, body)
	}
	header := be.AppendUint16([]byte{0x45, 0}, uint16(ipv4Size+len(body)))
	header = append(append(header, 0, 0, dontFrag>>8, 0, distance, proto, 0, 0), addrs...)
	be.PutUint16(header[ipChecksumAt:], ^fold(sum(header)))
	return append(header, body...)
}

func (f Flow) is(p *packet) bool {
	ports := be.Uint16(p.rest) == f.SrcPort && be.Uint16(p.rest[2:]) == f.DstPort
	return ports && p.proto == Protocol(f.Tuple) && p.src == f.Src && p.dst == f.Dst
}

// LabelOf returns the flow label of an IPv6 packet, if that is one of the flow's own.
func (f Flow) LabelOf(b []byte) (uint32, bool) {
	p, ok := parsePacket(b)
	if !ok || p.isIPv4() || !f.is(&p) || p.ttl <= MaxDistance { // another trace of the flow has a low hop limit
		return 0, false
	}
	return be.Uint32(p.ip) & labelBits, true
}

// ParseReply reads an IP packet as a "time exceeded" about one of the flow's probes.
func (f Flow) ParseReply(b []byte) (Reply, bool) {
	r, quoted, ok := parseTimeExceeded(b)
	if !ok || !f.is(&quoted) {
		return r, false
	}
	distance := uint32(be.Uint16(quoted.rest[4:])) - udpSize
	if f.Proto == "tcp" {
		distance = be.Uint32(quoted.rest[4:]) - f.Mark
	}
	r.Tuple, r.Distance = f.Tuple, int(distance)
	return r, distance >= 1 && distance <= MaxDistance
}
