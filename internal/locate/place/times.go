package place

import (
	"math"
	"math/bits"
)

// bins is into how many equal parts a question's time is cut.
const bins = 64

// times is a set of bins.
type times uint64

func (t times) has(bin int) bool { return t>>bin&1 == 1 }

// spells counts the runs of bins.
func (t times) spells() int { return bits.OnesCount64(uint64(t &^ (t << 1))) }

// bounds returns the first bin, and the one after the last.
func (t times) bounds() (first, end int) {
	return bits.TrailingZeros64(uint64(t)), bits.Len64(uint64(t))
}

// filled returns the bins from the first to the last.
func (t times) filled() times {
	first, end := t.bounds()
	return (times(1)<<end - 1) &^ (times(1)<<first - 1)
}

// clock is when a cause is on.
type clock struct {
	on times
	// level is 1 in those bins. A spell seldom ends just where a bin does, so the bins next to it have a little.
	level [bins + 1]float64
	// passed is the sum of the levels before each bin.
	passed [bins + 1]float64
}

func clockOf(on times) *clock {
	const edge = 0.1
	c := &clock{on: on}
	for bin := range bins {
		if on.has(bin) {
			c.level[bin] = 1
		} else if (on<<1 | on>>1).has(bin) {
			c.level[bin] = edge
		}
		c.passed[bin+1] = c.passed[bin] + c.level[bin]
	}
	return c
}

func (c *clock) at(position float64) float64 {
	bin := int(position)
	return c.passed[bin] + (position-float64(bin))*c.level[bin]
}

// bestSpells returns the bins with the greatest sum of gains, less the cost of each spell.
func bestSpells(gains []float64) times {
	const idle = 0.01 // keeps a spell from growing over bins that tell nothing
	var off, on times // the best sets so far that leave out the latest bin, and that have it
	offSum, onSum := 0.0, math.Inf(-1)
	for bin, gain := range gains {
		if onSum > offSum {
			off, offSum = on, onSum
		} else if offSum-spellCost > onSum {
			on, onSum = off, offSum-spellCost
		}
		on, onSum = on|1<<bin, onSum+gain-idle
	}
	if onSum > offSum {
		return on
	}
	return off
}
