package locate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
)

// A tally holds an episode's exact counts, in bounded space.
type tally struct {
	trains, harmed, sent int
	recalled             int         // trains
	pending              api.Pending // warnings, which are in no other count
	classes              uint64
	delay                time.Duration    // summed over trains
	flips                map[api.Flip]int // keyed with Count 0
	signature            signature
	bars                 map[int64]int // harmed probes by time
	barWidth             time.Duration
}

const maxBars = 120

// count adds h if sign is 1, and takes it away if it is -1.
func (t *tally) count(h *hit, sign int) {
	if h.warning {
		t.pending.Hits += sign
		t.pending.Harmed += sign * h.Harmed
		return
	}
	trains := sign * max(h.Trains, 1)
	t.trains += trains
	t.sent += sign * h.Sent
	t.harmed += sign * h.Harmed
	t.delay += time.Duration(trains) * h.Delay
	t.classes |= 1 << (h.DSCP % 64)
	t.chart(h.At, sign*h.Harmed)
	for _, f := range h.Flips {
		t.countFlip(f, sign)
	}
	t.signature.count(h, sign)
}

func (t *tally) countFlip(f api.Flip, sign int) {
	if t.flips == nil {
		t.flips = map[api.Flip]int{}
	}
	n := sign * f.Count
	f.Count = 0
	if t.flips[f] += n; t.flips[f] <= 0 {
		delete(t.flips, f)
	}
}

func (t *tally) chart(at api.Instant, harmed int) {
	if t.bars == nil {
		t.bars, t.barWidth = map[int64]int{}, 100*time.Millisecond
	}
	t.bars[int64(at)/t.barWidth.Microseconds()] += harmed
	for len(t.bars) > maxBars {
		wider := map[int64]int{}
		for i, n := range t.bars {
			wider[i/2] += n
		}
		t.bars, t.barWidth = wider, 2*t.barWidth
	}
}

// timeline lists the bars from start on, with an empty one at the start of each quiet stretch.
func (t *tally) timeline(start api.Instant) (bars []api.Moment) {
	offset := func(i int64) int64 { return max(api.Instant(i*t.barWidth.Microseconds()).Sub(start).Milliseconds(), 0) }
	for _, i := range slices.Sorted(maps.Keys(t.bars)) {
		if n := len(bars); n > 0 && bars[n-1].OffsetMS == offset(i) {
			bars[n-1].Harmed += max(t.bars[i], 0)
		} else {
			bars = append(bars, api.Moment{OffsetMS: offset(i), Harmed: max(t.bars[i], 0)})
		}
		if _, next := t.bars[i+1]; !next && offset(i+1) > offset(i) {
			bars = append(bars, api.Moment{OffsetMS: offset(i + 1)})
		}
	}
	return bars
}

// unbroken is the longest part of w in which the harm never paused, or w if that is too short to go by.
// Another fault's hits may have stretched w over a time when this one was not there.
func (t *tally) unbroken(w window) window {
	var longest, run window
	width := api.Instant(t.barWidth.Microseconds())
	for _, i := range slices.Sorted(maps.Keys(t.bars)) {
		bar := window{max(api.Instant(i)*width, w.from), min(api.Instant(i+1)*width, w.until)}
		if t.bars[i] <= 0 || bar.from >= bar.until {
			continue
		}
		if bar.from > run.until.Add(minLength) {
			run = bar
		}
		if run.until = bar.until; run.length() > longest.length() {
			longest = run
		}
	}
	if longest.length() < minLength {
		return w
	}
	return longest
}

func (t *tally) flipList() (flips []api.Flip) {
	for f, n := range t.flips {
		f.Count = n
		flips = append(flips, f)
	}
	slices.SortFunc(flips, func(a, b api.Flip) int {
		return cmp.Or(cmp.Compare(a.Layer, b.Layer), cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Bit, b.Bit), cmp.Compare(a.Value, b.Value))
	})
	return flips
}

func (t *tally) classList() (classes []int) {
	for dscp := range 64 {
		if t.classes>>dscp&1 == 1 {
			classes = append(classes, dscp)
		}
	}
	return classes
}

// trainLength is the mean number of probes in the trains that were hit.
func (t *tally) trainLength() float64 { return float64(t.sent) / float64(max(t.trains, 1)) }

// trainLoss is the share of those trains' probes that were harmed.
func (t *tally) trainLoss() float64 { return float64(t.harmed) / float64(max(t.sent, t.harmed, 1)) }
