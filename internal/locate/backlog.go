package locate

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/seam"
)

// Hits that have yet to be weighed are in no finding. Their time is therefore not quiet, and they are not the baseline's.
// They are never dropped either. A Locator that has too many asks for no more reports, which wait on disk.

// longestBacklog is how long a hit may wait while further reports are taken. It is well within seam.Replay,
// so the next locator can read that hit again without counting any other twice.
const longestBacklog = 30 * time.Second

// waitingSince returns the arrival of the oldest hit whose first weighing has yet to end, or the end of time.
func (w *weighing) waitingSince() api.Instant {
	if w.underWay != 0 {
		return min(w.underWay, w.WaitingSince())
	}
	return w.WaitingSince()
}

// weighedAsOf is the present, unless hits of a kind have waited for longer than a pool rests.
func (l *Locator) weighedAsOf(kind api.Kind) api.Instant {
	const usual = mostRest + leastRest
	for _, w := range l.pools {
		if w.Kind == kind && l.fabric != nil {
			// What a new locator has read again has waited for this one only since its first step.
			return min(l.now.Add(-usual), max(w.waitingSince(), l.publisher.Began)).Add(usual)
		}
	}
	return l.now
}

// backlogged reports whether a pool must be weighed before it is given more.
func (l *Locator) backlogged(w *weighing) bool {
	if l.fabric == nil || !l.roll.done { // Nothing is weighed then, and only reports may be left to move the time on.
		return false
	}
	if l.waitsForCensus(w) {
		return false
	}
	return w.Waiting() > seam.MostUnweighed || max(w.WaitingSince(), l.publisher.Began) < l.now.Add(-longestBacklog)
}

// Full reports whether the Locator should be given no reports until after another Step.
func (l *Locator) Full() bool {
	full := l.slow.queued > seam.MostUnweighed
	for _, w := range l.pools {
		full = full || l.backlogged(w)
	}
	return full
}
