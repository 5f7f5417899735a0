// Package rotation decides who is probed next, and on which five-tuple.
//
// Ports, size and pattern are a pure function of the two addresses and the window number,
// so a receiver rebuilds them with no roster, no clock and no knowledge of the peer order.
package rotation

import (
	"encoding/binary"
	"math/bits"
	"net/netip"

	"dropsight/internal/api"
)

// FullSize in Slot.Size stands for a probe that fills the MTU.
const FullSize = 0

// UDP payload lengths, walked in turn.
var sizes = [16]int{64, 64, 128, 64, 64, 64, 256, 64, 64, 128, 64, 64, FullSize, 64, 128, 64}

// Slot is one window's place in the rotation.
type Slot struct {
	Tuple   api.Tuple
	Size    int    // of the UDP payload, or FullSize
	Pattern uint64 // repeated through the payload
}

// Slot returns the place of a window from src to dst.
// Consecutive windows use every five-tuple once before any repeats.
func (p Ports) Slot(src, dst netip.Addr, window uint32) Slot {
	const all = SourcePorts * SinkPorts
	pair := pairHash(src, dst)
	sources, sinks := p.Sources(), p.Sinks()
	n := window + uint32(pair)
	if int(sources.Count)*int(sinks.Count) == all {
		n = shuffle(n % all)
	}
	return Slot{
		Tuple: udp(src, dst, sources.At(n), sinks.At(n/uint32(sources.Count))),
		// Each run of 16 windows has every size, from a start of its own, so that no five-tuple keeps to one.
		Size:    sizes[(uint64(window)+Mix(pair^uint64(window/16)))%16],
		Pattern: pattern(Mix(pair + uint64(window))),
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

// pattern picks a fill. Every second probe carries its complement.
func pattern(random uint64) uint64 {
	switch random % 4 {
	case 0:
		return 0
	case 1:
		return 0x5a5a5a5a5a5a5a5a
	case 2:
		return 0x5555aaaa5555aaaa
	}
	return Mix(random)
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
