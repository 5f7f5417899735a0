// Package rotation decides who is probed next, and on which five-tuple.
//
// Ports, length and pattern are a pure function of the two addresses and the window number,
// so a receiver rebuilds them with no roster, no clock and no knowledge of the peer order.
package rotation

import (
	"encoding/binary"
	"math/bits"
	"net/netip"

	"dropsight/internal/api"
)

// Slot is one window's place in the rotation.
type Slot struct {
	Tuple   api.Tuple
	Band    Band
	Pattern Pattern
	draw    uint32 // picks the length within the band
}

// Pattern is what fills a payload. Every second probe carries its complement.
type Pattern struct {
	Word uint64
	// Seed says that Word is not repeated. The i-th word is Mix(Word+i), so that swapped or repeated blocks show.
	Seed bool
}

// Slot returns the place of a window from src to dst.
// Consecutive windows use every five-tuple once before any repeats.
func (p Ports) Slot(src, dst netip.Addr, window uint32) Slot {
	const all = SourcePorts * SinkPorts
	pair := pairHash(src, dst)
	n := window + uint32(pair)
	if int(p.Sources().Count)*int(p.Sinks().Count) == all {
		n = shuffle(n % all)
	}
	return slot(p.tuple(src, dst, n), pair, window)
}

// Pinned returns the place of a window in a stream that keeps to one five-tuple, which the low 16 bits of its id give.
func (p Ports) Pinned(src, dst netip.Addr, id, window uint32) Slot {
	return slot(p.tuple(src, dst, id&0xffff), Mix(pairHash(src, dst)+uint64(id)), window)
}

// Pin returns an id for Pinned that gives t, which must be one of the rotation's five-tuples.
func (p Ports) Pin(t api.Tuple, serial uint16) uint32 {
	sources, sinks := p.Sources(), p.Sinks()
	source, sink := (t.SrcPort-sources.First)/sources.Stride, (t.DstPort-sinks.First)/sinks.Stride
	return uint32(serial)<<16 | uint32(sink*sources.Count+source)
}

func (p Ports) tuple(src, dst netip.Addr, n uint32) api.Tuple {
	sources := p.Sources()
	return udp(src, dst, sources.At(n), p.Sinks().At(n/uint32(sources.Count)))
}

func slot(t api.Tuple, seed uint64, window uint32) Slot {
	random := Mix(seed + uint64(window))
	return Slot{
		Tuple: t,
		// Each run of 16 windows has every band, from a start of its own, so that no five-tuple keeps to one.
		Band:    bands[(uint64(window)+Mix(seed^uint64(window/16)))%16],
		Pattern: pattern(random),
		draw:    uint32(random >> 32),
	}
}

// Message returns the five-tuple of a message stamped with the given time.
// A retry has another stamp, and so is likely to take another path.
func (p Ports) Message(src, dst netip.Addr, stamp uint32) api.Tuple {
	return udp(src, dst, p.Sources().At(uint32(Mix(uint64(stamp)))), p.Messages())
}

func udp(src, dst netip.Addr, srcPort, dstPort uint16) api.Tuple {
	return api.Tuple{Src: src, Dst: dst, Proto: "udp", SrcPort: srcPort, DstPort: dstPort}
}

func pattern(random uint64) Pattern {
	switch random % 4 {
	case 0:
		return Pattern{}
	case 1:
		return Pattern{Word: 0x5a5a5a5a5a5a5a5a}
	case 2:
		return Pattern{Word: 0x5555aaaa5555aaaa}
	}
	return Pattern{Word: random, Seed: true}
}

// shuffle is a bijection on 12 bits.
func shuffle(x uint32) uint32 {
	for _, odd := range [...]uint32{0x9e5, 0x6cb, 0xb2d} {
		x = x * odd & 0xfff
		x ^= x >> 6
	}
	return x
}

func pairHash(src, dst netip.Addr) uint64 {
	return Mix(addrHash(src) + bits.RotateLeft64(addrHash(dst), 23))
}

func addrHash(a netip.Addr) uint64 {
	b := a.As16()
	return Mix(binary.BigEndian.Uint64(b[:8])*0x9e3779b97f4a7c15 + binary.BigEndian.Uint64(b[8:]))
}

// Mix scatters the bits of x. It is part of the probe format.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
