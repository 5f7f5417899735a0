package pool

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
)

// place returns where a hit's first flip is.
func (h *Hit) place() api.Flip {
	return api.Flip{Layer: h.Flips[0].Layer, Offset: h.Flips[0].Offset, Bit: h.Flips[0].Bit}
}

// classifyByBit deals the bits that flip often out over the classes, the commonest first, so that a faint fault shows beside a heavy one.
// A rare one goes by its place, so that its class does not change from one weighing to the next.
func classifyByBit(hits []*Hit) {
	const often = 8
	var bits []api.Flip
	counts := map[api.Flip]int{}
	for _, h := range hits {
		if counts[h.place()]++; counts[h.place()] == 1 {
			bits = append(bits, h.place())
		}
	}
	slices.SortStableFunc(bits, func(a, b api.Flip) int { return counts[b] - counts[a] })
	classes := make(map[api.Flip]infer.Class, len(bits))
	for rank, bit := range bits {
		if counts[bit] < often {
			rank = bit.Offset + int(bit.Bit)
		}
		classes[bit] = infer.Class(uint(rank) % uint(infer.Classes))
	}
	for _, h := range hits {
		h.class = classes[h.place()]
	}
}
