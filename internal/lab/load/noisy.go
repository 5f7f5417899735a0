package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/lab/played"
)

// An agent on a noisy fabric warns on every second tick, and reports at a limited rate.
const (
	tick        = 250 * time.Millisecond
	reportRate  = 1.5 // a second
	reportBurst = 4
)

// sense plays an agent on a noisy fabric: it warns of each lost probe, and reports it once its grace has passed.
func (a *agent) sense(ctx context.Context, rng *rand.Rand) {
	orders := a.played.Assignment()
	traces := rate.NewLimiter(rate.Limit(orders.TraceRate), orders.TraceBurst)
	reports := rate.NewLimiter(reportRate, reportBurst)
	var waiting []api.Hit
	clock.Sleep(ctx, rand.N(tick))
	ticks := time.NewTicker(tick)
	defer ticks.Stop()
	for turn, last := 0, a.now(); time.Since(a.start) < a.Duration && ctx.Err() == nil; turn++ {
		<-ticks.C
		now, known := max(a.now(), last), len(waiting)
		a.harm.lose(a, last, now, rng, func(w played.Flow, at api.Instant) {
			hit := a.hit(w, at, rng)
			if !traces.AllowN(time.Now(), len(hit.Path.Hops)/2) { // the key hops are about half
				hit.Path = nil
			}
			waiting = append(waiting, hit)
		})
		a.warn(waiting[known:], now, turn%2 == 0)
		last = now

		judged := now.Add(-played.Grace)
		due, _ := slices.BinarySearchFunc(waiting, judged, func(h api.Hit, t api.Instant) int { return int(h.At - t) })
		if due > 0 && reports.Allow() {
			a.queue(time.Since(a.start), waiting[:due:due], a.played.Tallies(waiting[0].At, now, judged))
			waiting = waiting[due:]
		}
	}
}

// warn leaves hits for the next heartbeat. They are all the harm up to a moment.
func (a *agent) warn(hits []api.Hit, until api.Instant, promptly bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.warnings, a.warned = append(a.warnings, hits...), until
	if promptly && len(a.warnings) > 0 {
		nudge(a.beatNow)
	}
}
