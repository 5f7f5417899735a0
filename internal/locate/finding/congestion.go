package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
)

// outage reports whether a site lost more than a queue does: a quarter of its probes, from most of its trains, for a second.
// Senders back off long before that, so it pages whatever the delay.
func (t *Tracker) outage(v *infer.Verdict, e estimate) bool {
	const loss, trains = 0.25, 0.7
	return e.during.Length() >= time.Second && e.perProbe >= loss && e.n >= trains*t.Meter.PresumedTrains(v.Site, e.during)
}

// congested reports whether a full queue accounts for the hits, which are in order of time. A queue takes
// a run of a train's probes, and holds up the others. If it accounts for most such runs, but in some floorTime
// there are more hits of other sorts than go with it, the port has a silent fault too, and silent is when that began.
// usual is the hits a second that the baseline gives the port.
func congested(hits []*pool.Hit, usual float64) (is bool, silent api.Instant) {
	const (
		leastQueued, mostly, someTimed = 4, 0.6, 0.2
		// A floor fault gives more than floorHits.
		floorHits = 8
		// For each queued hit, a queue gives up to so many single losses, single losses that seem not to have waited, and runs that seem not to have.
		singlesEach, quickSinglesEach, quickRunsEach = 0.3, 0.05, 0.5
	)
	hits = filter(hits, func(h *pool.Hit) bool { return !h.Retest })
	runs := filter(hits, func(h *pool.Hit) bool { return h.Class() != infer.Few })
	queued, timed := filter(runs, (*pool.Hit).Queued), float64(count(runs, func(h *pool.Hit) bool { return h.Queue != nil }))
	if len(queued) < leastQueued || float64(len(queued)) < mostly*timed || timed < someTimed*float64(len(runs)) {
		return false, 0
	}
	// A queue drops only when it is full, so the survivors of its drops all wait for about its depth.
	depth := medianDelay(queued)
	var full, singles, quickSingles, quickRuns float64
	add := func(h *pool.Hit, n float64) {
		quick := h.Queue != nil && h.Queue.Delay < max(depth/3, h.Queue.Quiet*3/2)
		switch {
		case h.Class() == infer.Few && quick:
			singles, quickSingles = singles+n, quickSingles+n
		case h.Class() == infer.Few:
			singles += n
		case quick:
			quickRuns += n
		default:
			full += n
		}
	}
	chance, first := floorHits+2*usual*floorTime.Seconds(), 0
	for _, h := range hits {
		for add(h, 1); h.At.Sub(hits[first].At) > floorTime; first++ {
			add(hits[first], -1)
		}
		if singles >= chance+singlesEach*full || quickSingles >= chance+quickSinglesEach*full || quickRuns >= floorHits+quickRunsEach*full {
			return false, hits[first+max(0, slices.IndexFunc(hits[first:], func(h *pool.Hit) bool { return !h.Queued() }))].At
		}
	}
	return true, 0
}

func medianDelay(timed []*pool.Hit) time.Duration {
	delays := make([]time.Duration, len(timed))
	for i, h := range timed {
		delays[i] = h.Queue.Delay
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}
