package packet

import "slices"

// Slice copies packets from to to-1 of a train, and numbers them as a NIC would.
// Several stay a train. One becomes a real packet, whose checksum its receiver must verify.
func (p *Packet) Slice(from, to int) Packet {
	if p.Count == 1 {
		q := p.Clone()
		q.finish()
		return q
	}
	payload := p.payload()
	payload = payload[from*p.segment : min(to*p.segment, len(payload))]
	q, _ := Parse(slices.Concat(p.Frame[:OffloadLen+p.l4+UDPLen], payload))
	if !q.IPv6 {
		be.PutUint16(q.ip[4:], be.Uint16(q.ip[4:])+uint16(from))
	}
	q.sealHeader()
	be.PutUint16(q.Datagram()[4:], uint16(UDPLen+len(payload)))
	q.seedUDP()
	if q.Count == 1 {
		q.finish()
	}
	return q
}
