// Package packet reads and changes the IP packets that cross the lab's fabrics. It does no I/O.
package packet

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
)

// The virtio-net header that a TUN device puts before each packet.
const (
	OffloadLen = 10

	offFlags, offGSOType, offGSOSize, offCsumStart, offCsumOffset = 0, 1, 4, 6, 8
)

const (
	ipv4Len, ipv6Len = 20, 40
	udpChecksum      = 6
	// UDPLen is the length of a UDP header.
	UDPLen = 8
)

// What sets probes apart from the agents' other datagrams.
const (
	FirstProbePort = api.DefaultPort
	LastProbePort  = api.DefaultPort + 15
	MinProbeTTL    = 32 // traces start lower
)

var be, ne = binary.BigEndian, binary.NativeEndian

// Packet is one IP packet, or a train: UDP packets on one five-tuple under a single header.
type Packet struct {
	Frame []byte // the offload header, then the IP packet
	IPv6  bool
	Proto uint8
	Count int // above 1 for a train

	ip      []byte
	l4      int  // offset of the transport header in ip
	ports   bool // the transport header is there, and starts with ports
	segment int  // of a train: payload bytes in each packet but the last
}

// Parse reads a frame from a TUN device. The packet shares its memory.
func Parse(frame []byte) (Packet, bool) {
	if len(frame) < OffloadLen+ipv4Len {
		return Packet{}, false
	}
	ip := frame[OffloadLen:]
	p := Packet{Frame: frame, Count: 1, ip: ip}
	whole := true
	switch ip[0] >> 4 {
	case 4:
		p.l4, p.Proto = int(ip[0]&15)*4, ip[9]
		whole = be.Uint16(ip[6:])&0x3fff == 0
	case 6:
		p.l4, p.Proto, p.IPv6 = ipv6Len, ip[6], true
	}
	if p.l4 < ipv4Len || len(ip) < p.l4 {
		return Packet{}, false
	}
	p.ports = whole && len(ip) >= p.l4+UDPLen && (p.Proto == unix.IPPROTO_UDP || p.Proto == unix.IPPROTO_TCP)
	if size := int(ne.Uint16(frame[offGSOSize:])); frame[offGSOType] == unix.VIRTIO_NET_HDR_GSO_UDP_L4 && p.IsUDP() && size > 0 {
		p.segment = size
		p.Count = max(1, (len(p.payload())+size-1)/size)
	}
	return p, true
}

// Plain copies an IP packet as it is on a wire.
func Plain(ip []byte) (Packet, bool) { return Parse(append(make([]byte, OffloadLen), ip...)) }

// Clone returns a copy with its own memory.
func (p *Packet) Clone() Packet {
	q, _ := Parse(slices.Clone(p.Frame))
	return q
}

// IsUDP reports whether p holds whole UDP datagrams.
func (p *Packet) IsUDP() bool { return p.ports && p.Proto == unix.IPPROTO_UDP }

// IsProbe reports whether p is an agent's probe, rather than a trace or a message.
func (p *Packet) IsProbe() bool {
	_, port := p.Ports()
	return p.IsUDP() && port >= FirstProbePort && port <= LastProbePort && p.TTL() >= MinProbeTTL
}

func (p *Packet) payload() []byte { return p.ip[p.l4+UDPLen:] }

// Len returns the IP length of packet i of the train.
func (p *Packet) Len(i int) int {
	if p.Count == 1 {
		return len(p.ip)
	}
	return p.l4 + UDPLen + min(p.segment, len(p.payload())-i*p.segment)
}

// Bytes returns the sum of the packets' IP lengths.
func (p *Packet) Bytes() int { return len(p.ip) + (p.Count-1)*(p.l4+UDPLen) }

// addrs returns the source address followed by the destination address.
func (p *Packet) addrs() []byte {
	if p.IPv6 {
		return p.ip[8:40]
	}
	return p.ip[12:20]
}

// Addrs returns the source and the destination.
func (p *Packet) Addrs() (src, dst netip.Addr) {
	both := p.addrs()
	src, _ = netip.AddrFromSlice(both[:len(both)/2])
	dst, _ = netip.AddrFromSlice(both[len(both)/2:])
	return src, dst
}

// Ports returns zeros if p has none.
func (p *Packet) Ports() (src, dst uint16) {
	if !p.ports {
		return 0, 0
	}
	return be.Uint16(p.ip[p.l4:]), be.Uint16(p.ip[p.l4+2:])
}

// Tuple returns the five-tuple.
func (p *Packet) Tuple() (t api.Tuple) {
	t.Src, t.Dst = p.Addrs()
	t.SrcPort, t.DstPort = p.Ports()
	switch p.Proto {
	case unix.IPPROTO_UDP:
		t.Proto = "udp"
	case unix.IPPROTO_TCP:
		t.Proto = "tcp"
	case unix.IPPROTO_ICMP, unix.IPPROTO_ICMPV6:
		t.Proto = "icmp"
	default:
		t.Proto = "other"
	}
	return t
}

// FlowLabel is 0 in IPv4.
func (p *Packet) FlowLabel() uint32 {
	if !p.IPv6 {
		return 0
	}
	return be.Uint32(p.ip) & 0xfffff
}

// DSCP returns the traffic class.
func (p *Packet) DSCP() int {
	if p.IPv6 {
		return int(be.Uint16(p.ip) >> 6 & 63)
	}
	return int(p.ip[1] >> 2)
}

// TTL returns the TTL or the hop limit.
func (p *Packet) TTL() uint8 {
	if p.IPv6 {
		return p.ip[7]
	}
	return p.ip[8]
}

// LowerTTL takes one off the TTL and adjusts the header checksum.
func (p *Packet) LowerTTL() {
	if p.IPv6 {
		p.ip[7]--
		return
	}
	p.ip[8]--
	be.PutUint16(p.ip[10:], ^fold(uint32(^be.Uint16(p.ip[10:]))+0xfeff)) // RFC 1624
}

// Datagram returns everything after the IP header, which no switch changes.
func (p *Packet) Datagram() []byte { return p.ip[p.l4:] }
