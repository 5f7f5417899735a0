package rotation

import (
	"container/heap"
	"math"

	"dropsight/internal/api"
)

// mappedBit marks the id of a pinned stream as one of the small wheel. Pinned ignores it, since ports count round.
const mappedBit = 1 << 15

// PinMapped is Pin for a five-tuple of the small wheel.
func (p Ports) PinMapped(t api.Tuple, serial uint16) uint32 { return p.Pin(t, serial) | mappedBit }

// Mapped reports whether a pinned stream's id is from PinMapped. Ports that were chosen by hand have no small wheel.
func (p Ports) Mapped(id uint32) bool {
	return id&mappedBit != 0 && p.Src.Count == 0 && p.Dst.Count == 0
}

// Candidate is a peer that the small wheel may choose.
type Candidate struct {
	Peer
	// Offset is the position of Dst in the roster, less that of Src.
	Offset int
}

// SmallWheel chooses n five-tuples, to each candidate in proportion to its weight.
//
// The choice goes by offsets, so that senders who know nothing of each other give every receiver about as many.
// A candidate that comes or goes changes only as many five-tuples as it has itself.
func (p Ports) SmallWheel(candidates []Candidate, n int) []api.Tuple {
	if len(candidates) == 0 {
		return nil
	}
	order := Order{turns: make(turns, len(candidates))}
	for i, c := range candidates {
		// Multiples of the golden ratio spread most evenly over the racks.
		x := float64(c.Offset) * math.Phi
		order.turns[i] = turn{due: (x - math.Floor(x)) / c.Weight, period: 1 / c.Weight, peer: i}
	}
	heap.Init(&order.turns)
	tuples, taken := make([]api.Tuple, n), map[int]uint32{}
	for i := range tuples {
		next := order.Next()
		taken[next]++
		// These are the last that the large wheel comes to.
		tuples[i] = p.Slot(candidates[next].Src, candidates[next].Dst, -taken[next]).Tuple
	}
	return tuples
}
