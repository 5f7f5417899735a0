package seam

import "dropsight/internal/api"

// Size measures the memory that hits take, in plain hits. One of garbled packets lists hundreds of flips,
// or every bit of a frame.
func Size(hits ...api.Hit) (size int) {
	for i := range hits {
		size += 1 + len(hits[i].Flips)/3
	}
	return size
}
