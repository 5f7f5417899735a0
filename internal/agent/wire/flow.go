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
func (f Flow) Probe(distance uint8) []byte { return f.probe(distance, false) }

// CutProbe is a Probe that is shorter than its TCP or UDP header says. Connection tracking then ignores it even with
// nf_conntrack_checksum off. A strict switch may drop it, so it is only for probes that may reach the peer.
func (f Flow) CutProbe(distance uint8) []byte { return f.probe(distance, true) }

func (f Flow) probe(distance uint8, cut bool) []byte {
	words, padding := uint8(tcpSize/4), distance
	if cut {
		words, padding = words+1, 0
	}
	body := be.AppendUint16(be.AppendUint16(nil, f.SrcPort), f.DstPort)
	checksumAt := 6
	if f.Proto == "tcp" {
		body = be.AppendUint32(be.AppendUint32(body, f.Mark+uint32(distance)), 0)
		body, checksumAt = append(body, words<<4, tcpAck, 0, 0, 0, 0, 0, 0), 16
	} else {
		body = append(be.AppendUint16(body, udpSize+uint16(distance)), make([]byte, 2+padding)...)
	}
	addrs, proto := slices.Concat(f.Src.AsSlice(), f.Dst.AsSlice()), Protocol(f.Tuple)
	right := ^fold(sum(addrs) + uint64(proto) + uint64(len(body)) + sum(body))
	wrong := uint16(0x5555) // and not 0, which in UDP stands for none
	if right == wrong {
		wrong = ^wrong
	}
	be.PutUint16(body[checksumAt:], wrong)
	return f.wrap(body, addrs, proto, distance)
}

// ShortReply returns a "time exceeded" from the flow's host to itself, whose quote of the flow ends after the ports.
// That is enough for connection tracking to find the flow, but too little to tell a socket, or for NAT to rewrite.
// So Linux refuses to send it if it translates the flow, and otherwise delivers it to nobody.
func (f Flow) ShortReply() []byte {
	const portsSize = 4
	addrs := slices.Concat(f.Src.AsSlice(), f.Src.AsSlice())
	quote := f.Probe(1)[:Overhead(f.Src)-udpSize+portsSize]
	body, proto, pseudo := append([]byte{11, 0, 0, 0, 0, 0, 0, 0}, quote...), uint8(protoICMP), uint64(0)
	if f.Src.Is6() {
		body[0], proto, pseudo = 3, protoICMPv6, sum(addrs)+protoICMPv6+uint64(len(body))
	}
	be.PutUint16(body[2:], ^fold(pseudo+sum(body)))
	return f.wrap(body, addrs, proto, 1)
}

// wrap puts an IP header in front of body.
func (f Flow) wrap(body, addrs []byte, proto, ttl uint8) []byte {
	if f.Src.Is6() {
		header := be.AppendUint16(be.AppendUint32(nil, 6<<28|f.Label), uint16(len(body)))
		return slices.Concat(header, []byte{proto, ttl}, addrs, body)
	}
	header := be.AppendUint16([]byte{0x45, 0}, uint16(ipv4Size+len(body)))
	header = append(append(header, 0, 0, dontFrag>>8, 0, ttl, proto, 0, 0), addrs...)
	be.PutUint16(header[ipChecksumAt:], ^fold(sum(header)))
	return append(header, body...)
}

func (f Flow) is(p *packet) bool {
	ports := be.Uint16(p.rest) == f.SrcPort && be.Uint16(p.rest[2:]) == f.DstPort
	return ports && p.proto == Protocol(f.Tuple) && p.src == f.Src && p.dst == f.Dst
}

// LabelOf returns the flow label of a packet, if that is one of the flow's own. For IPv4 it is 0.
func (f Flow) LabelOf(b []byte) (uint32, bool) {
	p, ok := parsePacket(b)
	if !ok || !f.is(&p) || p.ttl <= MaxDistance { // another trace of the flow has a low hop limit
		return 0, false
	}
	if p.isIPv4() {
		return 0, true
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
