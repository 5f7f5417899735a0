package wire

import (
	"cmp"
	"math/bits"
	"net/netip"

	"dropsight/internal/api"
)

const (
	dontFrag     = 0x4000
	ipChecksumAt = 10
)

// InIPChecksum reports whether a flip in a packet from src lies in the IPv4 header's checksum.
func InIPChecksum(src netip.Addr, f api.Flip) bool {
	return src.Is4() && f.Layer == "ip" && f.Offset&^1 == ipChecksumAt
}

// checkHeaders adds the flips in a packet's IP and UDP headers to the arrival that leads it. The packet holds so many datagrams.
// The TTL and the TOS byte take more than one packet to judge, and are left to the caller.
func (r *Reader) checkHeaders(p *packet, datagrams int, summed bool) {
	length := udpSize + int(r.arrival.Header.Size)
	if datagrams > 1 { // the kernel wrote the lengths, and has no checksum for the whole
		length, summed = int(be.Uint16(p.rest[4:])), true
	}
	own := len(r.arrival.Flips)
	if p.isIPv4() {
		r.checkIPv4(p, length, datagrams)
	} else {
		r.checkIPv6(p, length, datagrams)
	}
	r.checkUDP(p, length, datagrams, summed)
	for i := own; i < len(r.arrival.Flips); i++ {
		r.arrival.Flips[i].Count = datagrams // the kernel merges only those whose headers agree
	}
}

func (r *Reader) checkIPv4(p *packet, length, datagrams int) {
	a, ip := &r.arrival, [ipv4Size]byte(p.ip)
	before, valid := len(a.Flips), fold(sum(p.ip)) == 0xffff
	// No policy leaves the checksum as it was.
	if ip[1] = a.SentTOS(); valid || fold(sum(ip[:])) != 0xffff {
		ip[1] = p.tos
	}
	ip[0], a.TOS = 0x45, ip[1]
	be.PutUint16(ip[2:], uint16(ipv4Size+length))
	id := uint32(a.First) // Linux gives id 0 to an unconnected send that may not be fragmented, and its segments count up
	if a.Header.Unsegmented {
		id = 0
	}
	be.PutUint16(ip[4:], uint16(r.habits.expect(a, change{FieldID, id, uint32(be.Uint16(ip[4:])), datagrams})))
	be.PutUint16(ip[6:], dontFrag)
	*(*[4]byte)(ip[12:]), *(*[4]byte)(ip[16:]) = a.Tuple.Src.As4(), a.Tuple.Dst.As4()
	a.compare("ip", 0, ip[:], p.ip)

	if !valid && len(a.Flips) == before { // any other flip accounts for a bad checksum
		be.PutUint16(ip[ipChecksumAt:], 0)
		be.PutUint16(ip[ipChecksumAt:], ^fold(sum(ip[:])))
		a.compare("ip", 0, ip[:], p.ip)
	}
}

func (r *Reader) checkIPv6(p *packet, length, datagrams int) {
	a, ip := &r.arrival, [ipv6Size]byte(p.ip)
	label := r.habits.expect(a, change{FieldID, 0, be.Uint32(p.ip) & (1<<20 - 1), datagrams})
	be.PutUint32(ip[:], 6<<28|uint32(p.tos)<<20|label)
	be.PutUint16(ip[4:], uint16(length))
	*(*[16]byte)(ip[8:]), *(*[16]byte)(ip[24:]) = a.Tuple.Src.As16(), a.Tuple.Dst.As16()
	a.compare("ip", 0, ip[:], p.ip)
}

func (r *Reader) checkUDP(p *packet, length, datagrams int, summed bool) {
	a := &r.arrival
	var udp [udpSize]byte
	ports, gotPorts := uint32(a.Tuple.SrcPort)<<16|uint32(a.Tuple.DstPort), be.Uint32(p.rest)
	be.PutUint32(udp[0:], r.habits.expect(a, change{FieldPorts, ports, gotPorts, datagrams}))
	be.PutUint16(udp[4:], uint16(length))
	a.compare("udp", 0, udp[:6], p.rest[:6])

	// A flip in what the checksum covers accounts for a bad one. So does a host that rewrites ports and then segments in software.
	if summed || ports != gotPorts || len(a.Flips) > 0 {
		return
	}
	want := cmp.Or(^fold(sum(p.addrs())+protoUDP+2*uint64(length)+uint64(ports)+sum(r.expected)), 0xffff)
	// IPv4 lets a middlebox leave the checksum out. One flip can clear it too, but far more seldom than such a box meets that checksum.
	omitted := p.isIPv4() && be.Uint16(p.rest[6:]) == 0 && (r.omissions || bits.OnesCount16(want) > 1)
	if r.omissions = r.omissions || omitted; !omitted {
		be.PutUint16(udp[6:], want)
		a.compare("udp", 6, udp[6:], p.rest[6:udpSize])
	}
}
