package wire

import (
	"cmp"
	"iter"
	"slices"
)

// Packets yields the IP packets that Linux would make of a send. Each is built in buf.
func (out *Outgoing) Packets(buf *[]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var id uint16
		for payload := range slices.Chunk(out.Payload, cmp.Or(out.Segment, len(out.Payload))) {
			if *buf = out.appendPacket((*buf)[:0], id, payload); !yield(*buf) {
				return
			}
			id++
		}
	}
}

func (out *Outgoing) appendPacket(b []byte, id uint16, payload []byte) []byte {
	t, length := &out.Tuple, uint16(udpSize+len(payload))
	addrs := slices.Concat(t.Src.AsSlice(), t.Dst.AsSlice())
	if t.Src.Is4() {
		b = be.AppendUint16(be.AppendUint16(append(b, 0x45, out.TOS()), ipv4Size+length), id)
		b = append(append(b, 0x40, 0, out.TTL, protoUDP, 0, 0), addrs...)
		be.PutUint16(b[10:], ^fold(sum(b)))
	} else {
		b = be.AppendUint16(be.AppendUint32(b, 6<<28|uint32(out.TOS())<<20), length)
		b = append(append(b, protoUDP, out.TTL), addrs...)
	}
	udp := len(b)
	b = be.AppendUint16(be.AppendUint16(be.AppendUint16(b, t.SrcPort), t.DstPort), length)
	b = append(append(b, 0, 0), payload...)
	be.PutUint16(b[udp+6:], cmp.Or(^fold(sum(addrs)+protoUDP+uint64(length)+sum(b[udp:])), 0xffff))
	return b
}
