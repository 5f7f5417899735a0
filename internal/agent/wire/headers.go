package wire

import (
	"cmp"
	"math/bits"
)

const dontFrag = 0x4000

// checkHeaders adds the flips in a packet's IP and UDP headers to the arrival that leads it.
// The TTL takes more than one packet to judge, and is left to the ledger.
func (r *Reader) checkHeaders(p *packet, summed bool) {
	a := &r.arrival
	// Lengths are only known for a packet that holds just this arrival.
	length := int(be.Uint16(p.rest[4:]))
	if len(p.rest)-udpSize-len(r.expected) < MinSize {
		length = udpSize + len(r.expected)
	}

	var ipBuf [ipv6Size]byte
	ip := ipBuf[:copy(ipBuf[:], p.ip)]
	src, dst := a.Tuple.Src.As16(), a.Tuple.Dst.As16()
	dscp := r.habits.sentDSCP(a.Header.DSCP%64, p.dscp)
	if p.isIPv4() {
		ip[1] = dscp<<2 | ip[1]&3 // switches may mark congestion
		be.PutUint16(ip[2:], uint16(ipv4Size+length))
		id := uint32(a.First) // Linux gives id 0 to an unconnected send that may not be fragmented, and its segments count up
		if a.Header.Unsegmented {
			id = 0
		}
		be.PutUint16(ip[4:], uint16(r.habits.sentID(a, id, uint32(be.Uint16(ip[4:])))))
		be.PutUint16(ip[6:], dontFrag)
		copy(ip[12:], src[12:])
		copy(ip[16:], dst[12:])
	} else {
		label := r.habits.sentID(a, 0, be.Uint32(ip)&(1<<20-1))
		be.PutUint32(ip, 6<<28|uint32(dscp)<<22|be.Uint32(ip)&(3<<20)|label)
		be.PutUint16(ip[4:], uint16(length))
		copy(ip[8:], src[:])
		copy(ip[24:], dst[:])
	}
	a.compare("ip", 0, ip, p.ip)

	addrs := ip[8:]
	if p.isIPv4() {
		addrs = ip[12:]
	}
	var udp [udpSize]byte
	// checksum returns the UDP checksum of the arrival as it was sent, with the given ports.
	checksum := func(ports uint32) uint16 {
		total := sum(addrs) + protoUDP + 2*uint64(length) + uint64(ports) + sum(r.expected)
		return cmp.Or(^fold(total), 0xffff)
	}
	ports, gotPorts, gotSum := uint32(a.Tuple.SrcPort)<<16|uint32(a.Tuple.DstPort), be.Uint32(p.rest), be.Uint16(p.rest[6:])
	// A host that rewrites ports does so for a whole train. It mends the checksum too, unless it segments in software.
	changed := ports != gotPorts
	anew := bits.OnesCount32(ports^gotPorts) > 1 && r.habits.again(ports, gotPorts) ||
		!fewBits(ports^gotPorts) && (summed || a.Header.Count <= 1 || checksum(gotPorts) == gotSum)
	ports = r.habits.sent(a, FieldPorts, ports, gotPorts, anew)
	be.PutUint32(udp[0:], ports)
	be.PutUint16(udp[4:], uint16(length))
	a.compare("udp", 0, udp[:6], p.rest[:6])

	// Any other flip accounts for a bad checksum.
	if !summed && !changed && len(a.Flips) == 0 {
		if want := checksum(ports); fewBits(uint32(want ^ gotSum)) {
			be.PutUint16(udp[6:], want)
			a.compare("udp", 6, udp[6:], p.rest[6:udpSize])
		}
	}
}
