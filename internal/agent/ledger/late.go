package ledger

import (
	"time"

	"golang.org/x/time/rate"
)

// LateSample chooses the late trains that a receiver reports. Delay on its own link has no other witness,
// so at first they are enough to place that, and far enough apart to count as separate moments.
type LateSample struct {
	budget *rate.Limiter
	mild   *rate.Limiter // traces
	last   time.Time
}

// NewLateSample returns one with its whole budget.
func NewLateSample() *LateSample {
	return &LateSample{budget: rate.NewLimiter(0.5, 12), mild: rate.NewLimiter(0.2, 1)}
}

// Take reports whether a train that is late now is in the sample.
func (s *LateSample) Take(now time.Time) bool {
	const apart = 100 * time.Millisecond
	if now.Sub(s.last) < apart || !s.budget.AllowN(now, 1) {
		return false
	}
	s.last = now
	return true
}

// Trace reports whether a train of the sample is worth a trace. Busy hosts give mild delay too, and the switches' few replies must be left for loss.
func (s *LateSample) Trace(delay time.Duration, now time.Time) bool {
	const mild = 100 * time.Millisecond
	return delay >= mild || s.mild.AllowN(now, 1)
}
