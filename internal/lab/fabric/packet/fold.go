package packet

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// mostMarks bounds the bytes of a probe that count along its train.
const mostMarks = 16

// Folder shortens trains for a tunnel. A train folds if each packet is the complement of the one before, but for a few
// bytes that count up. Whatever else it is given, it keeps whole. It is not safe for concurrent use.
//
// A fold starts with the number of packets, which is 0 for a whole frame. Then come the length of a packet's payload,
// the number of counting bytes and their offsets, and the frame as far as the end of its first packet.
type Folder struct {
	unfolded []byte
}

// Fold appends p's frame to dst, in a form from which Unfold gives back every byte.
func (f *Folder) Fold(dst []byte, p *Packet) []byte {
	start := len(dst)
	if dst = appendFold(dst, p); len(dst) > start {
		if frame, ok := f.Unfold(dst[start:]); ok && bytes.Equal(frame, p.Frame) {
			return dst
		}
	}
	return append(append(dst[:start], 0), p.Frame...)
}

// appendFold guesses the fold from the first two packets, and appends nothing if they show that there is none.
func appendFold(dst []byte, p *Packet) []byte {
	if p.Count < 2 || p.Count > 255 || len(p.payload()) != p.Count*p.segment {
		return dst
	}
	first, second := p.payload()[:p.segment], p.payload()[p.segment:]
	var room [2 * mostMarks]byte
	marks := room[:0]
	for i := 0; i < len(first); i++ {
		switch {
		case i+8 <= len(first) && ne.Uint64(first[i:]) == ^ne.Uint64(second[i:]):
			i += 7
		case first[i] == ^second[i]:
		case len(marks) == len(room):
			return dst
		default:
			marks = be.AppendUint16(marks, uint16(i))
		}
	}
	dst = be.AppendUint16(append(dst, byte(p.Count)), uint16(p.segment))
	dst = append(append(dst, byte(len(marks)/2)), marks...)
	return append(dst, p.Frame[:OffloadLen+p.l4+UDPLen+p.segment]...)
}

// Unfold returns the frame of a fold. It shares memory with the fold, or is valid until the next call.
func (f *Folder) Unfold(fold []byte) (frame []byte, ok bool) {
	const header = 4
	if len(fold) > 0 && fold[0] == 0 {
		return fold[1:], true
	}
	if len(fold) < header {
		return nil, false
	}
	count, size, marksEnd := int(fold[0]), int(be.Uint16(fold[1:])), header+2*int(fold[3])
	if count < 2 || size == 0 || len(fold) < marksEnd+size {
		return nil, false
	}
	head := fold[marksEnd:]
	length := len(head) + (count-1)*size
	f.unfolded = append(slices.Grow(f.unfolded[:0], length), head...)[:length]
	payload := f.unfolded[len(head)-size:]
	complement(payload[size:], payload[:size])
	for filled := 2 * size; filled < len(payload); filled *= 2 {
		copy(payload[filled:], payload[:filled])
	}
	for mark := range slices.Chunk(fold[header:marksEnd], 2) {
		at := int(be.Uint16(mark))
		if at >= size {
			return nil, false
		}
		for i := range count {
			payload[i*size+at] ^= byte(i)
		}
	}
	return f.unfolded, true
}

func complement(dst, src []byte) {
	i := 0
	for ; i+8 <= len(src); i += 8 {
		binary.LittleEndian.PutUint64(dst[i:], ^binary.LittleEndian.Uint64(src[i:]))
	}
	for ; i < len(src); i++ {
		dst[i] = ^src[i]
	}
}
