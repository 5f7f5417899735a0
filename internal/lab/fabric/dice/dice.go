// Package dice derives the lab's random numbers from what they are for, so that one draw more or less moves no other.
package dice

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dchest/siphash"

	"dropsight/internal/lab/fabric/packet"
)

// Seed derives the seed of what the names stand for.
func Seed(seed uint64, names ...any) uint64 {
	return siphash.Hash(seed, 0, fmt.Appendln(nil, names...))
}

// Stream returns the random numbers of what the names stand for.
func Stream(seed uint64, names ...any) *rand.Rand {
	own := Seed(seed, names...)
	return rand.New(rand.NewPCG(own, Seed(own)))
}

// Cup gives each event random numbers that depend only on its key, on its time,
// and on how many events had both the same. It is not safe for concurrent use.
type Cup struct {
	seed   uint64
	now    int64
	thrown map[uint64]uint64 // at now, by the hash of the key
	source rand.PCG
	rng    *rand.Rand
}

// NewCup returns the cup for the kind of event that the names stand for.
func NewCup(seed uint64, names ...any) *Cup {
	c := &Cup{seed: Seed(seed, names...), thrown: map[uint64]uint64{}}
	c.rng = rand.New(&c.source)
	return c
}

// For returns an event's numbers. They last until the next call.
func (c *Cup) For(at time.Time, key []byte) *rand.Rand {
	if now := at.UnixNano(); now != c.now {
		c.now = now
		clear(c.thrown)
	}
	event := siphash.Hash(c.seed, uint64(c.now), key)
	c.thrown[event]++
	c.source.Seed(event, siphash.Hash(event, c.thrown[event], nil))
	return c.rng
}

// ForFrame is For with a frame's five-tuple as the key, if it has one.
func (c *Cup) ForFrame(at time.Time, frame []byte) *rand.Rand {
	p, ok := packet.Parse(frame)
	if !ok {
		return c.For(at, nil)
	}
	src, dst := p.Addrs()
	srcPort, dstPort := p.Ports()
	key, _ := src.AppendBinary(make([]byte, 0, 2*16+5))
	key, _ = dst.AppendBinary(key)
	key = binary.BigEndian.AppendUint32(key, uint32(srcPort)<<16|uint32(dstPort))
	return c.For(at, append(key, p.Proto))
}
