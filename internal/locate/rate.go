package locate

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
)

// lossRate is the share of probes harmed while e's fault was active.
func (l *Locator) lossRate(e *episode) float64 {
	if len(e.silent) > 0 {
		return 1
	}
	if e.path || e.kind == api.Delay {
		return 0
	}
	// Siblings share their untraced hits unevenly. Together they show how many trains were hit, and each one's trains how hard.
	if siblings := l.siblings(e); len(siblings) > 1 {
		sent, probes := 0.0, 0.0
		for _, other := range siblings {
			n, _ := other.probes()
			sent, probes = sent+float64(other.tally.sent), probes+n
		}
		return min(sent/probes, 1) * e.trainLoss()
	}
	harmed := float64(max(e.harmed, 0) + e.pending.Harmed)
	probes, usual := e.probes()
	counted := min(max(max(harmed-usual, harmed/2, 0)/probes, e.reportedRate()), 1)
	return max(counted, l.unansweredRate(e, counted))
}

// probes is how many crossed e's fault while it was active, and how many of those the background would harm.
// Bursts are averaged with the lulls between them, up to a second.
func (e *episode) probes() (probes, usual float64) {
	spans := slices.SortedFunc(slices.Values(e.spans), func(a, b *span) int { return cmp.Compare(a.from, b.from) })
	covered := spans[0].from.Add(-grain)
	for _, sp := range spans {
		n := sp.load * max(min(sp.until.Sub(covered), sp.length()+time.Second), 0).Seconds()
		probes, usual, covered = probes+n, usual+n*sp.usual, max(covered, sp.until)
	}
	if len(spans) == maxSpans { // some were dropped
		probes = spans[0].load * e.window().length().Seconds()
	}
	return probes, usual
}

// reportedRate is the loss in the part of a heavy fault that has been reported, while the rest is pending.
// A receiver warns of only so many hits, so the rest may count too few.
func (e *episode) reportedRate() float64 {
	const enough = 16
	reported := filter(e.hits, func(h *hit) bool { return !h.warning })
	if e.pending.Hits == 0 || len(reported) < enough || len(e.spans) > 1 {
		return 0
	}
	return float64(e.harmed) / (e.spans[0].load * (extent(reported).length() + grain).Seconds())
}

// unansweredRate allows for the losses on a host's link that are not counted. A loss is reported only after a question
// and its answer, one of which must cross the same link. If that drops probes at random, the counted trains show the rate.
func (l *Locator) unansweredRate(e *episode, counted float64) float64 {
	if !e.named || e.kind != api.Loss || passShare(e.hits) == 0 {
		return 0
	}
	if _, hostLink := l.fabric.hostAt(e.sites[0]); !hostLink {
		return 0
	}
	loss := e.trainLoss()
	return min(counted/(1-loss*loss), loss) // the question is put at least twice in time
}
