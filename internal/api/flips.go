package api

import (
	"cmp"
	"slices"
)

const (
	// mostListed kinds of flip are listed one by one: each bit of a standard frame, either way.
	mostListed = 2 * 8 * 1536
	// CommonestFlips are still listed if there are more.
	CommonestFlips = 4096
)

// A FlipRun counts the flips of consecutive bits that arrived as Value.
type FlipRun struct {
	Layer  string `json:"layer"`
	Offset int    `json:"offset"`
	Value  uint8  `json:"value"`
	Counts []int  `json:"counts"` // the ith is of bit i%8 of the byte at Offset+i/8
}

// SetFlips gives a finding its flips, which must be distinct and have the commonest first. It may reorder them.
func (f *Finding) SetFlips(flips []Flip) {
	const longestGap = 32 // more zeros than that take more room than a new run
	if f.Flips, f.MoreFlips = flips, nil; len(flips) <= mostListed {
		return
	}
	f.Flips, flips = slices.Clone(flips[:CommonestFlips]), flips[CommonestFlips:]
	slices.SortFunc(flips, func(a, b Flip) int {
		return cmp.Or(cmp.Compare(a.Layer, b.Layer), cmp.Compare(a.Value, b.Value), a.Offset-b.Offset, cmp.Compare(a.Bit, b.Bit))
	})
	var run *FlipRun
	index := func(flip Flip) int { return 8*(flip.Offset-run.Offset) + int(flip.Bit) }
	for _, flip := range flips {
		if run == nil || run.Layer != flip.Layer || run.Value != flip.Value || uint(index(flip)-len(run.Counts)) > longestGap {
			f.MoreFlips = append(f.MoreFlips, FlipRun{Layer: flip.Layer, Offset: flip.Offset, Value: flip.Value})
			run = &f.MoreFlips[len(f.MoreFlips)-1]
		}
		run.Counts = append(append(run.Counts, make([]int, index(flip)-len(run.Counts))...), flip.Count)
	}
}

// AllFlips returns Flips, and then those of MoreFlips.
func (f *Finding) AllFlips() []Flip {
	flips := slices.Clip(f.Flips)
	for _, run := range f.MoreFlips {
		for i, n := range run.Counts {
			if n > 0 {
				flips = append(flips, Flip{Layer: run.Layer, Offset: run.Offset + i/8, Bit: uint8(i % 8), Value: run.Value, Count: n})
			}
		}
	}
	return flips
}
