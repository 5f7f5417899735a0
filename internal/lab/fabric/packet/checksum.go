package packet

import "golang.org/x/sys/unix"

// sum adds up b as 16-bit words. It cannot overflow on an IP packet.
func sum(b []byte) (s uint32) {
	for ; len(b) >= 2; b = b[2:] {
		s += uint32(be.Uint16(b))
	}
	if len(b) == 1 {
		s += uint32(b[0]) << 8
	}
	return s
}

func fold(s uint32) uint16 {
	s = s>>16 + s&0xffff
	return uint16(s>>16 + s)
}

// HeaderOK reports whether the IPv4 header checksum holds. IPv6 has none.
func (p *Packet) HeaderOK() bool { return p.IPv6 || fold(sum(p.ip[:p.l4])) == 0xffff }

// sealHeader writes the IP header's length and checksum.
func (p *Packet) sealHeader() {
	if p.IPv6 {
		be.PutUint16(p.ip[4:], uint16(len(p.ip)-ipv6Len))
		return
	}
	be.PutUint16(p.ip[2:], uint16(len(p.ip)))
	be.PutUint16(p.ip[10:], 0)
	be.PutUint16(p.ip[10:], ^fold(sum(p.ip[:p.l4])))
}

func (p *Packet) pseudoHeader(length int) uint32 {
	return sum(p.addrs()) + uint32(p.Proto) + uint32(length)
}

// seedUDP leaves the UDP checksum as a kernel does for its NIC: it covers only the pseudo-header.
func (p *Packet) seedUDP() {
	udp := p.Datagram()
	be.PutUint16(udp[udpChecksum:], fold(p.pseudoHeader(int(be.Uint16(udp[4:])))))
}

// finishSum completes a seeded checksum, which lies at that offset in b.
func finishSum(b []byte, at int) {
	s := ^fold(sum(b))
	if s == 0 {
		s = 0xffff // to UDP, 0 means no checksum
	}
	be.PutUint16(b[at:], s)
}

// finish does for a single packet what the kernel left to the NIC, and clears the offload header.
func (p *Packet) finish() {
	if p.Frame[offFlags]&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0 {
		finishSum(p.ip[ne.Uint16(p.Frame[offCsumStart:]):], int(ne.Uint16(p.Frame[offCsumOffset:])))
	}
	clear(p.Frame[:OffloadLen])
	p.segment = 0
}
