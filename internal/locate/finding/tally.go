package finding

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
)

// A tally sums up hits.
type tally struct {
	during         interval.Interval // empty without trains
	trains, harmed int
	pending        api.Pending // the part of those
	whole          int         // trains of which nothing arrived
	delay          time.Duration
	classes        uint64
	flips          map[api.Flip]int // by the flip with no Count
	bars           map[int64]int    // probes harmed, by the time in units of barWidth
	barWidth       time.Duration
	extent         publish.Extent
}

const (
	maxBars  = 60
	maxFlips = 2 * 8 * 9216 // different ones in a finding: each bit of a jumbo frame, either way
)

func (t *tally) clone() tally {
	c := *t
	c.flips, c.bars, c.extent = maps.Clone(t.flips), maps.Clone(t.bars), t.extent.Clone()
	return c
}

// add counts a hit, or with sign -1 takes it out again.
func (t *tally) add(h *pool.Hit, sign int) {
	if sign > 0 {
		if t.trains <= 0 {
			t.during = h.During()
		}
		t.during, t.classes = t.during.Join(h.During()), t.classes|1<<(h.DSCP%64)
	}
	if h.Counted {
		return
	}
	trains := sign * h.Count()
	t.trains, t.harmed, t.delay = max(t.trains+trains, 0), max(t.harmed+sign*h.Harmed, 0), t.delay+time.Duration(trains)*h.Delay
	if h.Whole() {
		t.whole = max(t.whole+trains, 0)
	}
	if h.Pending() {
		t.pending.Hits, t.pending.Harmed = t.pending.Hits+trains, t.pending.Harmed+h.Harmed
	}
	for _, flip := range h.Flips {
		t.addFlip(flip, sign)
	}
	t.chart(h.At, sign*h.Harmed)
	t.extent.Add(&h.Hit, trains)
}

func (t *tally) addFlip(flip api.Flip, sign int) {
	if t.flips == nil {
		t.flips = map[api.Flip]int{}
	}
	n := flip.Count
	if flip.Count = 0; len(t.flips) < maxFlips || t.flips[flip] > 0 {
		if t.flips[flip] += sign * n; t.flips[flip] <= 0 {
			delete(t.flips, flip)
		}
	}
}

// holds reports whether the tally has all of a hit's flips.
func (t *tally) holds(h *pool.Hit) bool {
	return !slices.ContainsFunc(h.Flips, func(flip api.Flip) bool {
		n := flip.Count
		flip.Count = 0
		return t.flips[flip] < n
	})
}

func (t *tally) chart(at api.Instant, harmed int) {
	if t.bars == nil {
		t.bars, t.barWidth = map[int64]int{}, interval.Grain
	}
	for t.during.Length() > maxBars*t.barWidth {
		wider := map[int64]int{}
		for i, n := range t.bars {
			wider[i/2] += n
		}
		t.bars, t.barWidth = wider, 2*t.barWidth
	}
	t.bars[int64(at)/t.barWidth.Microseconds()] += harmed
}

func (t *tally) timeline(from api.Instant) (bars []api.Moment) {
	if t.bars == nil {
		return nil
	}
	width := t.barWidth.Microseconds()
	for i := int64(t.during.From) / width; i <= int64(t.during.Until)/width && len(bars) <= maxBars; i++ {
		if len(bars) > 0 && i*width <= int64(from) { // hits from before the fault's start go into its first bar
			bars[0].Harmed += max(t.bars[i], 0)
			continue
		}
		bars = append(bars, api.Moment{OffsetMS: max(i*width-int64(from), 0) / 1000, Harmed: max(t.bars[i], 0)})
	}
	return bars
}

func (t *tally) flipList() (flips []api.Flip) {
	for flip, n := range t.flips {
		flip.Count = n
		flips = append(flips, flip)
	}
	slices.SortFunc(flips, func(a, b api.Flip) int {
		return cmp.Or(b.Count-a.Count, cmp.Compare(a.Layer, b.Layer), a.Offset-b.Offset, cmp.Compare(a.Bit, b.Bit), cmp.Compare(a.Value, b.Value))
	})
	return flips
}

func (t *tally) classList() (classes []int) {
	for set := t.classes; set != 0; set &= set - 1 {
		classes = append(classes, bits.TrailingZeros64(set))
	}
	return classes
}

// hole reports whether most of the trains were lost whole.
func (t *tally) hole() bool { return 2*t.whole > t.trains }

// tallyOf returns the tally of a published finding, less its warnings.
func tallyOf(f *api.Finding) tally {
	t := tally{during: interval.Of(f.From, f.Until), trains: f.Hits - f.Pending.Hits, harmed: f.Harmed - f.Pending.Harmed}
	t.delay = time.Duration(f.DelayMS * float64(t.trains) * float64(time.Millisecond))
	t.extent = publish.ExtentOf(f)
	if len(f.Unreachable) > 0 {
		t.whole = t.trains
	}
	for _, dscp := range f.Classes {
		t.classes |= 1 << (uint(dscp) % 64)
	}
	for _, flip := range f.AllFlips() {
		t.addFlip(flip, 1)
	}
	for _, bar := range f.Timeline {
		t.chart(f.From.Add(time.Duration(bar.OffsetMS+1)*time.Millisecond), bar.Harmed)
	}
	return t
}
