package finding

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
)

// firstLoss returns when a finding's fault took its first probe. Hits that may have had another cause count only
// if the first one that cannot have comes soon enough after them.
func (b *Book) firstLoss(f *finding) api.Instant {
	const sample, mostStrays = 256, 2
	hits := f.tidy()
	switch {
	case f.startIsPast() && f.shown != nil:
		return f.shown.From
	case f.startIsPast() || f.kind != api.Loss || len(f.where.Links) == 0:
		return f.brief.during.From
	}
	// A lone hit that comes long before the next is not at the fault's pace.
	for range mostStrays {
		if len(hits) > sample/8 && hits[1].At.Sub(hits[0].At) > max(f.rate.reach(), interval.Grain) {
			hits = hits[1:]
		}
	}
	plain := func(e *entry) bool { return f.brief.hasLike(e) && !b.contested(f, e) }
	some := spread(hits, sample)
	share := float64(count(some, plain)) / float64(len(some))
	if share == 0 {
		return hits[0].At
	}
	soon := max(seconds(1/max(f.rate.PerSecond*share, 1)), interval.Grain/2)
	earliest := hits[slices.IndexFunc(hits, plain)].At.Add(-soon)
	return hits[slices.IndexFunc(hits, func(e *entry) bool { return e.At >= earliest })].At
}

// startIsPast reports whether a finding's first hits are no longer at hand.
func (f *finding) startIsPast() bool {
	return len(f.hits) == 0 || !f.past.empty() && f.past.during.From <= f.hits[0].At
}

// witnesses times a fault's start on the clocks of the first agents that saw its harm.
func (b *Book) witnesses(f *finding, first api.Instant) (witnesses []api.Witness) {
	const most = 8
	const drifted = 20 * time.Second // by then a poor clock is 10 ms off
	likely, longest := f.leadTimes()
	for _, e := range f.tidy() {
		between := interval.Of(first, e.At)
		if len(witnesses) == most || len(witnesses) > 0 && between.Length() > drifted {
			break
		}
		timed := e.At >= first && e.Wall.Year() > 1000
		if !timed || slices.ContainsFunc(witnesses, func(w api.Witness) bool { return w.Receiver == e.Receiver }) ||
			e.At > first && b.fleet.Hosts.Stepped(e.Receiver, between.Widen(interval.Grain)) {
			continue
		}
		loss := e.Wall.Add(-between.Length())
		witnesses = append(witnesses, api.Witness{
			Receiver: e.Receiver, FirstLoss: loss, Onset: loss.Add(-likely), OnsetEarliest: loss.Add(-longest),
		})
	}
	return witnesses
}

// leadTimes returns how long before its first loss a fault was switched on: the best estimate, and the 99% bound.
func (f *finding) leadTimes() (likely, longest time.Duration) {
	r := f.rate
	if r.PerSecond == 0 { // without a place there is no rate, but the hits still have a pace
		r.Hits = float64(f.brief.trains)
		r.PerSecond = (r.Hits - 1) / (f.brief.during.Length() + interval.Grain).Seconds()
	}
	if r.Hits < 2 {
		return 0, 0
	}
	// Waiting times are exponential, but their rate is known only from the hits so far.
	gaps := (r.Hits - 1) * (math.Pow(0.004, -1/(r.Hits-1)) - 1)
	// Background hits blur the edge: each second further back costs less evidence.
	drift := r.PerSecond - r.Usual*math.Log1p(r.PerSecond/max(r.Usual, 1e-9))
	likely = min(seconds(3/r.PerSecond), 45*time.Millisecond)
	longest = min(seconds(gaps/max(drift, r.PerSecond/8)), publish.Memory)
	return likely, max(longest, likely) + interval.Grain/2
}
