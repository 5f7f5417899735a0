package wire

import (
	"math/bits"
	"net/netip"
)

// habits are changes to headers that turn out to be the network's or a sender's normal way.
type habits struct {
	// remarked rises for each packet of a class that came with another DSCP, and falls for each that did not.
	remarked [64]int16
	// ownIDs are senders whose IPv4 ids do not count from zero, or whose IPv6 flow label is not zero.
	ownIDs map[netip.Addr]bool
}

const (
	habitLimit = 1000
	dontFrag   = 0x4000
)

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
		be.PutUint16(ip[4:], uint16(r.habits.sentID(a.Tuple.Src, id, uint32(be.Uint16(ip[4:])))))
		be.PutUint16(ip[6:], dontFrag)
		copy(ip[12:], src[12:])
		copy(ip[16:], dst[12:])
	} else {
		label := r.habits.sentID(a.Tuple.Src, 0, be.Uint32(ip)&(1<<20-1))
		be.PutUint32(ip, 6<<28|uint32(dscp)<<22|be.Uint32(ip)&(3<<20)|label)
		be.PutUint16(ip[4:], uint16(length))
		copy(ip[8:], src[:])
		copy(ip[24:], dst[:])
	}
	a.compare("ip", 0, ip, p.ip)

	var udp [udpSize - 2]byte
	be.PutUint16(udp[0:], a.Tuple.SrcPort)
	be.PutUint16(udp[2:], a.Tuple.DstPort)
	be.PutUint16(udp[4:], uint16(length))
	a.compare("udp", 0, udp[:], p.rest[:len(udp)])

	// Any other flip accounts for a bad checksum.
	if !summed && len(a.Flips) == 0 {
		addrs := ip[8:]
		if p.isIPv4() {
			addrs = ip[12:]
		}
		var want [2]byte
		checksum := ^fold(sum(addrs) + protoUDP + uint64(length) + sum(udp[:]) + sum(r.expected))
		if checksum == 0 {
			checksum = 0xffff
		}
		be.PutUint16(want[:], checksum)
		if fewBits(uint32(checksum ^ be.Uint16(p.rest[len(udp):]))) {
			a.compare("udp", len(udp), want[:], p.rest[len(udp):udpSize])
		}
	}
}

// fewBits tells a flip in a field from a field that was written anew.
func fewBits(diff uint32) bool { return bits.OnesCount32(diff) <= 2 }

// sentDSCP returns the DSCP to expect: got, if the change is a policy and not a flip.
func (h *habits) sentDSCP(sent, got uint8) uint8 {
	score := &h.remarked[sent]
	if sent == got {
		*score = max(*score-1, -habitLimit)
		return sent
	}
	*score = min(*score+1, habitLimit)
	if *score > 0 || bits.OnesCount8(sent^got) > 1 {
		return got
	}
	return sent
}

// sentID returns the IPv4 id or flow label to expect: got, if the sender is known to set them its own way.
func (h *habits) sentID(src netip.Addr, sent, got uint32) uint32 {
	if sent == got || h.ownIDs[src] {
		return got
	}
	if !fewBits(sent^got) || got == 0 && bits.OnesCount32(sent) > 1 {
		if h.ownIDs == nil {
			h.ownIDs = map[netip.Addr]bool{}
		}
		h.ownIDs[src] = true
		return got
	}
	return sent
}
