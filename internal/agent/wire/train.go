package wire

import (
	"bytes"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// Outgoing is one send: a datagram, or a train of datagrams of Segment bytes each.
type Outgoing struct {
	Tuple   api.Tuple
	DSCP    uint8
	ECT     bool // it is ECN-capable
	TTL     uint8
	Payload []byte
	Segment int // zero for one datagram
	// Via, if set, is handed the packet, whatever the host's routes and neighbour table say.
	Via *Neighbour
}

// TOS returns the send's TOS byte, or traffic class.
func (out *Outgoing) TOS() uint8 { return tosOf(out.DSCP, out.ECT) }

// Neighbour is an Ethernet address on the interface with some index.
type Neighbour struct {
	Index int
	MAC   [6]byte
}

// Train writes all of a window's probes over buf, back to back, and returns them.
// h.Size must be at least MinSize, and h.Count from 1 to MaxCount.
func Train(buf []byte, h *Header, slot *rotation.Slot, key *api.ProbeKey) []byte {
	p := makePair(slot.Tuple.Src, slot.Tuple.Dst)
	b := seal(h, &p, key)
	return fill(buf, &b, slot.Pattern, int(h.Size), 0, int(h.Count))
}

// fill writes n probes, from index first on.
func fill(buf []byte, b *block, pattern rotation.Pattern, size, first, n int) []byte {
	buf = slices.Grow(buf[:0], n*size)[:n*size]
	b.put(buf)
	putPattern(buf[MinSize:size], pattern)
	if first%2 == 1 {
		complement(buf, buf[:size])
	}
	if n > 1 {
		complement(buf[size:], buf[:size])
		repeat(buf, 2*size)
	}
	for i := range n {
		probe := buf[i*size:][:MinSize]
		index := uint32(first+i) * 0x01010100 // the last three bytes of a block
		le.PutUint32(probe[blockSize-4:], le.Uint32(probe[blockSize-4:])^index)
		le.PutUint32(probe[MinSize-4:], le.Uint32(probe[MinSize-4:])^index)
	}
	return buf
}

// intact returns how many probes at the start of payload are just as fill writes them, up to n.
// It builds no train, so one costs the receiver's caches only its own bytes.
func intact(payload []byte, b *block, fills []byte, size, first, n int) int {
	b0, b1, b2, b3 := le.Uint64(b[0:]), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:])
	rest := size - MinSize
	for i := range n {
		probe, index := payload[i*size:][:size], uint64(first+i)
		head, odd := (*[MinSize]byte)(probe), -(index & 1)
		differs := func(at int, want uint64) uint64 {
			return (le.Uint64(head[at:]) ^ want ^ odd) | (le.Uint64(head[blockSize+at:]) ^ ^want ^ odd)
		}
		if differs(0, b0)|differs(8, b1)|differs(16, b2)|differs(24, b3^index*0x010101<<40) != 0 ||
			rest > 0 && !bytes.Equal(probe[MinSize:], fills[int(index&1)*rest:][:rest]) {
			return i
		}
	}
	return n
}

// fills writes n bytes of a pattern over buf, and then their complement.
func fills(buf []byte, pattern rotation.Pattern, n int) []byte {
	buf = slices.Grow(buf[:0], 2*n)[:2*n]
	putPattern(buf[:n], pattern)
	complement(buf[n:], buf[:n])
	return buf
}

func putPattern(buf []byte, pattern rotation.Pattern) {
	var word [8]byte
	if !pattern.Seed {
		le.PutUint64(word[:], pattern.Word)
		repeat(buf, copy(buf, word[:]))
		return
	}
	for i := 0; i < len(buf); i += len(word) {
		le.PutUint64(word[:], rotation.Mix(pattern.Word+uint64(i/len(word))))
		copy(buf[i:], word[:])
	}
}

// put writes the block and its complement.
func (b *block) put(buf []byte) {
	copy(buf, b[:])
	complement(buf[blockSize:], b[:])
}

// repeat fills buf with copies of its first n bytes.
func repeat(buf []byte, n int) {
	for ; n < len(buf); n *= 2 {
		copy(buf[n:], buf[:n])
	}
}

// copyIndex returns the index in the first or the second copy of a probe's block, taken on its word.
func copyIndex(probe []byte, b *block, second bool) (index int) {
	if second {
		probe = probe[blockSize:]
	}
	return int(probe[0] ^ b[0] ^ probe[indexAt] ^ b[indexAt]) // both bytes are complemented, or neither
}

// wholeCopy reports whether that copy is just as the probe with the given index carries it.
func wholeCopy(probe []byte, b *block, second bool, index int) bool {
	want := *b
	for i := indexAt; i < blockSize; i++ {
		want[i] ^= byte(index)
	}
	if second {
		probe = probe[blockSize:]
	}
	if second != (index%2 == 1) {
		complement(want[:], want[:])
	}
	return want == block(probe)
}

// mendIndex returns the index of a damaged probe from a train of count. Of two whole copies that disagree, one that says next is believed.
func mendIndex(probe []byte, b *block, odd bool, count, next int) (index int, ok bool) {
	for _, second := range [...]bool{false, true} {
		if i := copyIndex(probe, b, second); i < count && wholeCopy(probe, b, second, i) && (!ok || i == next) {
			index, ok = i, true
		}
	}
	if ok {
		return index, true
	}
	index, ok = voteIndex(probe, b, odd)
	return index, ok && index < count && (index%2 == 1) == odd
}

// voteIndex returns the index that most of a probe's six copies agree on, bit by bit.
// ok is false on a tie.
func voteIndex(probe []byte, b *block, odd bool) (index int, ok bool) {
	var copies [6]byte
	for i := range 3 {
		copies[i] = probe[indexAt+i] ^ b[indexAt+i]
		copies[3+i] = ^probe[blockSize+indexAt+i] ^ b[indexAt+i]
	}
	if odd {
		complement(copies[:], copies[:])
	}
	for bit := range 8 {
		ones := 0
		for _, c := range copies {
			ones += int(c >> bit & 1)
		}
		if ones == len(copies)/2 {
			return 0, false
		}
		if ones > len(copies)/2 {
			index |= 1 << bit
		}
	}
	return index, true
}
