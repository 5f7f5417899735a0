package pool

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
)

const (
	// Horizon is how long a hit stays after the last of its second has arrived.
	Horizon = 70 * time.Second
	// maxHits cuts that short. It goes by their sizes.
	maxHits = 350_000
	// A train that was lost whole is late if it is reported after lateWhole.
	lateWhole = 3100 * time.Millisecond
	// longestRun is the most time, in seconds, that Changed returns at once.
	longestRun = 6
)

// Pool is not safe for concurrent use.
type Pool struct {
	Kind api.Kind

	fabric  *route.Fabric // nil without a topology
	meter   *exposure.Meter
	seconds map[int64]*second
	changed map[int64]bool
	wholes  map[int64]*wholes
	size    int
	added   uint64
	now     api.Instant // of the last Sample
	until   api.Instant // the latest hit that any Sample has had
	spots   *spots      // as of the last NoteSpots
	scanned api.Instant // when Scattered last looked
	// Crowded says that its faults are so many that each weighing must be cheap.
	Crowded bool
	baseline
	screen
}

// second holds the hits of one second of the timeline.
type second struct {
	number  int64
	hits    []*Hit
	sorted  bool
	arrived api.Instant // the latest
	waiting api.Instant // the arrival of the first hit since it was last weighed, or 0
	backlog int         // the size of the hits since then
	counts  *counts     // nil until it is screened
	fresh   []*Hit      // that have come or changed since then
}

// wholes counts the reports of trains that were lost whole in one second.
type wholes struct {
	all, late          int
	firstLate, arrived api.Instant
}

func (p *Pool) countWhole(h *Hit) {
	v := h.During()
	for n := secondOf(max(v.From, v.Until.Add(-Horizon))); n <= secondOf(v.Until); n++ {
		w := p.wholes[n]
		if w == nil {
			w = &wholes{}
			p.wholes[n] = w
		}
		if w.all, w.arrived = w.all+1, h.Arrived; h.Arrived.Sub(max(h.At, timeOf(n).From)) > lateWhole {
			w.late, w.firstLate = w.late+1, cmp.Or(w.firstLate, h.Arrived)
		}
	}
}

func secondOf(t api.Instant) int64 { return int64(t) / time.Second.Microseconds() }

func timeOf(second int64) interval.Interval {
	from := api.Instant(second * time.Second.Microseconds())
	return interval.Of(from, from.Add(time.Second)-1)
}

// within returns, in order, the seconds of v that a map has. It takes no longer for a year than for the seconds that there are.
func within[T any](bySecond map[int64]*T, v interval.Interval) (seconds []int64) {
	first, last := secondOf(v.From), secondOf(v.Until)
	if last-first > int64(len(bySecond)) {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(bySecond)), func(n int64) bool { return n < first || n > last })
	}
	for n := first; n <= last; n++ {
		if bySecond[n] != nil {
			seconds = append(seconds, n)
		}
	}
	return seconds
}

// New returns an empty pool. Without a topology, f and m are nil, and it only keeps hits.
func New(kind api.Kind, f *route.Fabric, m *exposure.Meter) *Pool {
	return &Pool{
		Kind: kind, fabric: f, meter: m, seconds: map[int64]*second{}, changed: map[int64]bool{}, wholes: map[int64]*wholes{},
		baseline: newBaseline(f), screen: screen{scan: newScan(f)},
	}
}

// Add takes in a hit.
func (p *Pool) Add(h *Hit) {
	n := secondOf(h.At)
	s := p.seconds[n]
	if s == nil {
		s = &second{number: n}
		p.seconds[n] = s
	}
	s.hits, s.sorted, s.arrived = append(s.hits, h), false, max(s.arrived, h.Arrived)
	s.waiting, s.backlog = cmp.Or(s.waiting, h.Arrived), s.backlog+h.size()
	p.added++
	h.number = p.added
	if p.size += h.size(); h.Whole() {
		p.countWhole(h)
	}
	p.Update(h)
}

// Update is called after a hit has been changed in anything but its time.
func (p *Pool) Update(h *Hit) {
	h.class, p.changed[secondOf(h.At)] = h.classify(), true
	h.trusted, h.length = !h.Whole(), 0
	p.recount(h)
}

// Remove takes out a hit that turned out to be none.
func (p *Pool) Remove(h *Hit) {
	if s := p.seconds[secondOf(h.At)]; s != nil && !h.removed {
		h.removed, s.sorted = true, false
		p.size -= h.size()
		p.recount(h)
	}
}

// size is what a hit counts for against maxHits.
func (h *Hit) size() int { return seam.Size(h.Hit) }

func (p *Pool) recount(h *Hit) {
	if s := p.seconds[secondOf(h.At)]; s != nil && s.counts != nil {
		s.fresh = append(s.fresh, h)
	}
}

// During returns the hits that begin in v, in order of time.
func (p *Pool) During(v interval.Interval) (hits []*Hit) {
	for _, n := range within(p.seconds, v) {
		s := p.seconds[n]
		if !s.sorted {
			s.hits, s.sorted = slices.DeleteFunc(s.hits, (*Hit).Removed), true
			slices.SortFunc(s.hits, inOrder)
		}
		search := func(t api.Instant) int {
			i, _ := slices.BinarySearchFunc(s.hits, t, func(h *Hit, t api.Instant) int { return cmp.Compare(h.At, t) })
			return i
		}
		hits = append(hits, s.hits[search(v.From):search(v.Until+1)]...)
	}
	return hits
}

// Touch asks for the hits of v to be weighed again.
func (p *Pool) Touch(v interval.Interval) {
	for _, n := range within(p.seconds, v) {
		p.changed[n] = true
	}
}

// Changed yields the stretches of time whose hits have changed since they were last weighed, the latest or the earliest first.
// It takes each to be weighed as it is yielded, and yields none twice.
func (p *Pool) Changed(latest bool) iter.Seq[interval.Interval] {
	return p.stretches(latest, func(int64) bool { return false })
}

// Backlog is Changed for the hits that have never been weighed, the earliest first.
func (p *Pool) Backlog() iter.Seq[interval.Interval] {
	return p.stretches(false, func(n int64) bool { return !p.waits(n) })
}

// waits reports whether a second has hits that are yet to be weighed for the first time.
func (p *Pool) waits(n int64) bool {
	s := p.seconds[n]
	return p.fabric != nil && s != nil && s.waiting != 0
}

// Waiting returns the size of the hits that have never been weighed.
func (p *Pool) Waiting() (size int) {
	for n := range p.changed {
		if p.waits(n) {
			size += p.seconds[n].backlog
		}
	}
	return size
}

func (p *Pool) stretches(latest bool, skip func(second int64) bool) iter.Seq[interval.Interval] {
	return func(yield func(interval.Interval) bool) {
		seconds := slices.DeleteFunc(slices.Sorted(maps.Keys(p.changed)), skip)
		if latest {
			slices.Reverse(seconds)
		}
		run := int64(longestRun)
		if p.Crowded { // the sample is then hardly larger for a longer time
			run *= 2
		}
		for len(seconds) > 0 {
			first, v := seconds[0], timeOf(seconds[0])
			for ; len(seconds) > 0 && max(seconds[0]-first, first-seconds[0]) < run; seconds = seconds[1:] {
				v = v.Join(timeOf(seconds[0]))
				delete(p.changed, seconds[0])
				if s := p.seconds[seconds[0]]; s != nil {
					s.waiting, s.backlog = 0, 0
				}
			}
			if !yield(v) {
				return
			}
		}
	}
}

// WaitingSince returns the arrival of the oldest hit that has never been weighed, or the end of time.
func (p *Pool) WaitingSince() api.Instant {
	since := api.Instant(math.MaxInt64)
	for n := range p.changed {
		if s := p.seconds[n]; s != nil && s.waiting != 0 {
			since = min(since, s.waiting)
		}
	}
	return since
}

// WeighedUntil returns the time of the latest hit that has been weighed.
func (p *Pool) WeighedUntil() api.Instant { return p.until }

// Forgot reports whether hits of t or later have expired. Any that it has of that time may be only a part of the harm.
func (p *Pool) Forgot(t api.Instant) bool { return t <= p.kept }

// Expire drops the hits that are too old, or too many, and tells of each before it goes. None goes unweighed.
func (p *Pool) Expire(now api.Instant, leaving func(*Hit)) {
	maps.DeleteFunc(p.wholes, func(_ int64, w *wholes) bool { return now.Sub(w.arrived) > Horizon })
	// Late hits stay for as long as fresh ones, unless they are in the way.
	order := slices.SortedFunc(maps.Keys(p.seconds), func(a, b int64) int {
		return cmp.Or(cmp.Compare(min(p.seconds[a].arrived, timeOf(a).Until.Add(Horizon)), min(p.seconds[b].arrived, timeOf(b).Until.Add(Horizon))), cmp.Compare(a, b))
	})
	for _, n := range order {
		crowded := p.size > maxHits && !p.changed[n] || p.size > 2*maxHits
		if p.waits(n) || !crowded && now.Sub(p.seconds[n].arrived) < Horizon {
			continue
		}
		hits := p.During(timeOf(n))
		for _, h := range hits {
			leaving(h)
			h.removed, p.size = true, p.size-h.size()
		}
		if timeOf(n).Until < now {
			p.kept = max(p.kept, timeOf(n).Until)
		}
		delete(p.seconds, n)
		delete(p.changed, n)
	}
}

// Lacks tells the pool that it was never given the hits up to t. They then count as expired.
func (p *Pool) Lacks(t api.Instant) { p.kept = max(p.kept, t) }
