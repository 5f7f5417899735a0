// Package interval has stretches of the fleet timeline.
package interval

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
)

// Interval includes both of its ends.
type Interval struct{ From, Until api.Instant }

// Grain is the time that one instant stands for: probes leave in ticks, and agents agree on time only roughly.
const Grain = 50 * time.Millisecond

// Of returns the interval between two instants.
func Of(from, until api.Instant) Interval { return Interval{from, until} }

// At returns the interval of one instant.
func At(t api.Instant) Interval { return Interval{t, t} }

// Length is negative if v is empty.
func (v Interval) Length() time.Duration { return v.Until.Sub(v.From) }

// Holds reports whether t is in v.
func (v Interval) Holds(t api.Instant) bool { return v.From <= t && t <= v.Until }

// Meets reports whether the two have an instant in common.
func (v Interval) Meets(w Interval) bool { return v.From <= w.Until && w.From <= v.Until }

// Join returns the least interval that holds both.
func (v Interval) Join(w Interval) Interval {
	return Interval{min(v.From, w.From), max(v.Until, w.Until)}
}

// Clip returns the part of v that is in w. It may be empty.
func (v Interval) Clip(w Interval) Interval {
	return Interval{max(v.From, w.From), min(v.Until, w.Until)}
}

// Widen moves both ends outwards.
func (v Interval) Widen(d time.Duration) Interval { return Interval{v.From.Add(-d), v.Until.Add(d)} }

// Middle returns the instant halfway.
func (v Interval) Middle() api.Instant { return v.From + (v.Until-v.From)/2 }

// Union returns the times of the intervals, in order and with no two meeting. It reuses their memory.
func Union(all []Interval) []Interval {
	slices.SortFunc(all, func(a, b Interval) int { return cmp.Compare(a.From, b.From) })
	union := all[:0]
	for _, v := range all {
		if last := len(union) - 1; last >= 0 && union[last].Meets(v) {
			union[last] = union[last].Join(v)
		} else {
			union = append(union, v)
		}
	}
	return union
}
