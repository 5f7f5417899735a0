package finding

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
)

const (
	maxBars  = 60
	maxFlips = 2 * 8 * 9216 // different ones in a finding: each bit of a jumbo frame, either way
)

// A summary is the little about some hits that a finding's state depends on.
type summary struct {
	during         interval.Interval
	trains, harmed int
	pending        api.Pending // the part of those
	whole, faint   int         // trains of which nothing arrived, and all but a probe or two
}

func (s *summary) empty() bool       { return s.during == interval.Interval{} }
func (s *summary) mostlyWhole() bool { return 2*s.whole > s.trains }

// shareLike returns about what share of the trains were harmed as badly as a hit's.
func (s *summary) shareLike(e *entry) float64 {
	like := s.trains - s.whole - s.faint
	if e.Whole() {
		like = s.whole
	} else if e.faint() {
		like = s.faint
	}
	return (float64(like) + 0.1) / (float64(s.trains) + 0.1)
}

func (s *summary) hasLike(e *entry) bool { return s.shareLike(e) >= 0.05 }

func (s *summary) add(e *entry) {
	if e.inherited {
		return
	}
	if s.empty() {
		s.during = e.during()
	}
	s.during, s.trains, s.harmed = s.during.Join(e.during()), s.trains+e.trains(), s.harmed+e.Harmed
	if e.Whole() {
		s.whole += e.trains()
	} else if e.faint() {
		s.faint += e.trains()
	}
	if e.pending() {
		s.pending.Hits, s.pending.Harmed = s.pending.Hits+e.trains(), s.pending.Harmed+e.Harmed
	}
}

// A tally is all that a finding says of its hits once they are gone.
type tally struct {
	summary
	delay    time.Duration // the sum over the trains
	classes  uint64
	flips    map[api.Flip]int // by the flip with no Count
	bars     map[int64]int    // probes harmed, by the time in units of barWidth
	barWidth time.Duration
	extent   publish.Extent
}

func (t *tally) clone() tally {
	c := *t
	c.flips, c.bars, c.extent = maps.Clone(t.flips), maps.Clone(t.bars), t.extent.Clone()
	return c
}

func (t *tally) add(e *entry) {
	if e.inherited {
		return
	}
	t.summary.add(e)
	t.delay += time.Duration(e.trains()) * e.Delay
	t.classes |= 1 << (e.DSCP % 64)
	t.chart(e.At, e.Harmed)
	t.extent.Add(&e.Hit.Hit, e.trains())
	if !e.pending() {
		t.addFlips(e.Flips)
	}
}

func (t *tally) addFlips(flips []api.Flip) {
	for _, flip := range flips {
		if t.flips == nil {
			t.flips = map[api.Flip]int{}
		}
		n := flip.Count
		flip.Count = 0
		if len(t.flips) < maxFlips || t.flips[flip] > 0 {
			t.flips[flip] += n
		}
	}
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

// timeline returns the bars from a fault's start on. Hits from before that go into the first.
func (t *tally) timeline(from api.Instant) (bars []api.Moment) {
	if t.bars == nil {
		return nil
	}
	width := t.barWidth.Microseconds()
	for i := int64(t.during.From) / width; i <= int64(t.during.Until)/width && len(bars) <= maxBars; i++ {
		if len(bars) > 0 && i*width <= int64(from) {
			bars[0].Harmed += t.bars[i]
		} else {
			bars = append(bars, api.Moment{OffsetMS: max(i*width-int64(from), 0) / 1000, Harmed: t.bars[i]})
		}
	}
	return bars
}

// flipList returns the flips, the commonest first.
func (t *tally) flipList() (flips []api.Flip) {
	for flip, n := range t.flips {
		flip.Count = n
		flips = append(flips, flip)
	}
	slices.SortFunc(flips, func(a, b api.Flip) int {
		return cmp.Or(b.Count-a.Count, cmp.Compare(a.Layer, b.Layer), a.Offset-b.Offset,
			cmp.Compare(a.Bit, b.Bit), cmp.Compare(a.Value, b.Value))
	})
	return flips
}

func (t *tally) classList() (classes []int) {
	for set := t.classes; set != 0; set &= set - 1 {
		classes = append(classes, bits.TrailingZeros64(set))
	}
	return classes
}
