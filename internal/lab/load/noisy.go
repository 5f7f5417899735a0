package load

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/settled"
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
func (a *agent) sense(ctx context.Context) {
	traces, invitations := rate.NewLimiter(0, 0), ledger.NewInvitations()
	reports := rate.NewLimiter(reportRate, reportBurst)
	hurried := rate.NewLimiter(api.WarningRate, api.WarningBurst)
	var coming, waiting []api.Hit
	into := time.Duration(a.newRand(forPhase, 0).Int64N(int64(tick)))
	for turn := 0; into < a.Duration; turn++ {
		if into += tick; !clock.Sleep(ctx, time.Until(a.start.Add(into))) {
			return
		}
		now, orders, rng := a.from.Add(into), a.played.Assignment(), a.newRand(forHits, turn)
		traces.SetLimit(rate.Limit(orders.TraceRate))
		traces.SetBurst(orders.TraceBurst)
		invitations.Assign(&orders, now)
		a.harm.lose(a, now.Add(-tick), now, a.newRand(forLosses, turn), func(w played.Flow, at api.Instant) {
			if hit := a.hit(w, at, rng); traces.AllowN(time.Now(), a.played.KeyHops(len(hit.Path.Hops))) {
				coming = append(coming, a.followUp(w, hit, orders.FollowUp, invitations, rng)...)
			} else {
				hit.Path = nil
				coming = append(coming, hit)
			}
		})
		slices.SortFunc(coming, func(g, h api.Hit) int { return cmp.Compare(g.At, h.At) })
		lost := before(coming, now)
		if links := a.played.Settled(); links == nil {
			a.warn(coming[:lost], now, turn%2 == 0)
		} else {
			a.warn(coming[:lost], now, false)
			a.hurryNews(links, hurried)
		}
		waiting, coming = append(waiting, coming[:lost]...), coming[lost:]

		judged := now.Add(-played.Grace)
		if due := before(waiting, judged); due > 0 && reports.Allow() {
			a.queue(time.Since(a.start), waiting[:due:due], a.played.Tallies(waiting[0].At, now, judged))
			waiting = waiting[due:]
		}
	}
}

// before counts the hits up to a moment.
func before(hits []api.Hit, t api.Instant) int {
	n, _ := slices.BinarySearchFunc(hits, t, func(h api.Hit, t api.Instant) int { return cmp.Compare(h.At, t) })
	return n
}

// followUp returns a traced hit with the losses in the follow-ups that it sets off. Each of those earns another, as in package sender.
func (a *agent) followUp(w played.Flow, first api.Hit, probes int, invitations ledger.Invitations, rng *rand.Rand) []api.Hit {
	const begins, lasts, provenLosses = 100 * time.Millisecond, 200 * time.Millisecond, 8
	chain := []api.Hit{first}
	if a.played.Settled().Crossed(first.Tuple, first.Path) {
		return chain
	}
	for i := 0; i < len(chain) && len(chain) <= provenLosses && probes > 0 && invitations.Allow(first.At); i++ {
		chain[i].FollowUp = probes
		from := chain[i].At.Add(begins)
		expected := float64(probes) * a.harm.on(w, from.Add(lasts/2))
		for part := rng.ExpFloat64() / expected; part < 1; part += rng.ExpFloat64() / expected {
			hit := first
			hit.At, hit.Retest = from.Add(time.Duration(part*float64(lasts))), true
			hit.Wall = first.Wall.Add(hit.At.Sub(first.At))
			chain = append(chain, hit)
		}
	}
	return chain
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

// hurryNews brings a heartbeat forward beside settled links, by the real agent's rule and within its limit.
func (a *agent) hurryNews(links *settled.Links, limit *rate.Limiter) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if links.Urgent(a.warnings) && limit.Allow() {
		nudge(a.beatNow)
	}
}
