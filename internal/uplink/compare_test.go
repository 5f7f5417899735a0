package uplink

import (
	"math"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
)

// TestCompareEstimators logs the timeline's error and drift under simpler estimators.
func TestCompareEstimators(t *testing.T) {
	for _, c := range []struct {
		ppm      float64
		queueing time.Duration
		slow     float64
	}{{0, 50e3, 0}, {100, 50e3, 0}, {100, 200e3, 0}, {100, 1e6, 0}, {0, 200e3, 0.3}, {500, 200e3, 0.3}, {0, 5e6, 0.3}} {
		var last, best, ours time.Duration
		var fitWorst, oursWorst float64
		var seen []int
		for seed := range uint64(100) {
			w := newWorld(seed, c.ppm, c.queueing, c.slow)
			var log []exchange
			first := 0
			for i := range 300 {
				off := w.beat()
				log = append(log, w.recent[len(w.recent)-1])
				if w.driftPPM != nil && first == 0 {
					first = i + 1
				}
				if i < 10 {
					continue
				}
				offBy := func(e exchange) time.Duration {
					a := anchor{Mono: (e.sent + e.received) / 2, Instant: e.now}
					return a.at(w.mono()).Sub(api.Instant(0).Add(w.now + w.offset)).Abs()
				}
				window := log[len(log)-10:]
				ours, last = max(ours, off), max(last, offBy(log[i]))
				best = max(best, offBy(slices.MinFunc(window, func(a, b exchange) int { return int(a.received - a.sent - b.received + b.sent) })))
				var sx, sy, sxx, sxy float64
				for _, e := range window {
					x := ((e.sent+e.received)/2 - window[0].sent).Seconds()
					y := x - e.now.Sub(window[0].now).Seconds()
					sx, sy, sxx, sxy = sx+x, sy+y, sxx+x*x, sxy+x*y
				}
				fitWorst = max(fitWorst, math.Abs((10*sxy-sx*sy)/(10*sxx-sx*sx)*1e6-c.ppm))
				if w.driftPPM != nil {
					oursWorst = max(oursWorst, math.Abs(*w.driftPPM-c.ppm))
				}
			}
			seen = append(seen, first)
		}
		slices.Sort(seen)
		t.Logf("%+v: offset last %v, best of 10 %v, ours %v; drift error fit %.0f, ours %.0f; first figure after %d..%d..%d", c, last, best, ours, fitWorst, oursWorst, seen[0], seen[50], seen[99])
	}
}
