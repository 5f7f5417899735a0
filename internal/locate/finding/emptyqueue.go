package finding

import (
	"math"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
)

// losesWhileEmpty reports whether most of a finding's trains lost one probe without having met a queue, far more often than
// the baseline gives, and at the critical rate by themselves. No queue that its other trains met makes that congestion.
func (t *Tracker) losesWhileEmpty(f *finding) bool {
	const odds = 8 // as a natural log
	hits := filter(f.recountHits(), func(h *pool.Hit) bool { return !h.Retest && f.during.Holds(h.At) })
	depth := depthOf(filter(hits, func(h *pool.Hit) bool { return h.Queue != nil }))
	n := float64(count(hits, func(h *pool.Hit) bool {
		return h.Queue != nil && shapeOf(h) == single && waitOf(h, depth) == quick
	}))
	usual := max(f.usual*(f.during.Length()+interval.Grain).Seconds(), 1)
	return 2*n > float64(len(hits)) && n-usual > t.Critical*f.probes && n*math.Log(n/usual)-n+usual > odds
}
