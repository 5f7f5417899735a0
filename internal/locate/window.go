package locate

import (
	"time"

	"dropsight/internal/api"
)

// A window is a stretch of the fleet timeline, both ends included.
type window struct{ from, until api.Instant }

// grain is the time that a single instant stands for: probes leave in ticks, and agents agree on time only roughly.
const grain = 50 * time.Millisecond

func (w window) length() time.Duration        { return w.until.Sub(w.from) }
func (w window) holds(t api.Instant) bool     { return w.from <= t && t <= w.until }
func (w window) meets(v window) bool          { return w.from <= v.until && v.from <= w.until }
func (w window) join(v window) window         { return window{min(w.from, v.from), max(w.until, v.until)} }
func (w window) widen(d time.Duration) window { return window{w.from.Add(-d), w.until.Add(d)} }

// shareOf is how much of v falls in w.
func (w window) shareOf(v window) float64 {
	if !w.meets(v) {
		return 0
	}
	return (window{max(w.from, v.from), min(w.until, v.until)}.length() + grain).Seconds() / (v.length() + grain).Seconds()
}
