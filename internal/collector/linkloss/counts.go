package linkloss

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"math"
	"time"

	"dropsight/internal/api"
)

// Count is about one link, for some time. Counts of different times add up.
type Count struct {
	Key uint64 // of its stable id
	// Seconds is how long it was measured, and Harm its loss rate times that.
	Seconds, Harm float32
	// Crossed is the sampled losses that may have crossed it, and Own its share of those.
	Crossed, Own float32
}

func (c *Count) add(more Count) {
	c.Seconds, c.Harm, c.Crossed, c.Own = c.Seconds+more.Seconds, c.Harm+more.Harm, c.Crossed+more.Crossed, c.Own+more.Own
}

// Counts are in the order of their keys.
type Counts []Count

func byKey(a, b Count) int { return cmp.Compare(a.Key, b.Key) }

func keyOf(id api.StableID) uint64 {
	h := fnv.New64a()
	h.Write([]byte(id))
	return h.Sum64()
}

// Stretch is the counts of a day, or of a part of one.
type Stretch struct {
	From, Until time.Time
	Counts
}

// Plus returns the sum of two, either of which may be empty.
func (s Stretch) Plus(later Stretch) Stretch {
	if len(s.Counts) == 0 {
		return later
	} else if len(later.Counts) == 0 {
		return s
	}
	sum := Stretch{From: s.From, Until: later.Until, Counts: make(Counts, 0, len(s.Counts))}
	a, b := s.Counts, later.Counts
	for len(a) > 0 && len(b) > 0 {
		if a[0].Key > b[0].Key {
			a, b = b, a
		}
		c := a[0]
		if a = a[1:]; c.Key == b[0].Key {
			c.add(b[0])
			b = b[1:]
		}
		sum.Counts = append(sum.Counts, c)
	}
	sum.Counts = append(append(sum.Counts, a...), b...)
	return sum
}

// The stored form is the two times, and then the counts.
const headerSize, countSize = 16, 24

// Encode returns the stored form.
func (s Stretch) Encode() []byte {
	order := binary.LittleEndian
	data := make([]byte, 0, headerSize+countSize*len(s.Counts))
	data = order.AppendUint64(order.AppendUint64(data, uint64(s.From.Unix())), uint64(s.Until.Unix()))
	for _, c := range s.Counts {
		data = order.AppendUint64(data, c.Key)
		for _, n := range [...]float32{c.Seconds, c.Harm, c.Crossed, c.Own} {
			data = order.AppendUint32(data, math.Float32bits(n))
		}
	}
	return data
}

// Decode reads the stored form, which may be nil. It reuses the memory of s.
func (s *Stretch) Decode(data []byte) error {
	if s.Counts = s.Counts[:0]; data == nil {
		return nil
	}
	if len(data)%countSize != headerSize {
		return errors.New("a day of the links' loss is cut short")
	}
	order := binary.LittleEndian
	s.From, s.Until = time.Unix(int64(order.Uint64(data)), 0), time.Unix(int64(order.Uint64(data[8:])), 0)
	number := func(at int) float32 { return math.Float32frombits(order.Uint32(data[at:])) }
	for at := headerSize; at < len(data); at += countSize {
		s.Counts = append(s.Counts, Count{order.Uint64(data[at:]), number(at + 8), number(at + 12), number(at + 16), number(at + 20)})
	}
	return nil
}
