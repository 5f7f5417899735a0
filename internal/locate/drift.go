package locate

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// drift notices five-tuples that move every few seconds, as under adaptive routing. Traces repeated at once agree there.
// What tells it from a rehash is that no few route changes account for the traces that differ.
type drift struct {
	// Counts that fade: of second traces, those that took another path, and the fewest route changes that would explain those.
	repeated, forked, changes float64
	changed                   api.Instant // by when the latest of those changes had happened
}

func (d *drift) note(forks bool, when interval.Interval) {
	if d.repeated++; !forks {
		return
	}
	if d.forked++; when.From >= d.changed {
		d.changes, d.changed = d.changes+1, when.Until
	}
}

// over reports whether more than a share of five-tuples keep moving.
func (d *drift) over(share float64) bool {
	const changesPerShare = 12 // five to begin with, which is more than a drain and its undoing take
	return d.forked > share*d.repeated && d.changes > share*changesPerShare
}
