package prober

import (
	"time"

	"dropsight/internal/api"
)

// standstills finds the times in which the whole host stood still, as in a live migration. What was sent to it
// meanwhile is gone, and no counter shows that. If only the agent is stopped, the kernel goes on to stamp arrivals.
type standstills struct {
	alive   api.Instant // the latest tick or arrival
	arrived api.Instant
}

// sign takes a sign of life. It returns the one before, if the host may have stood still since: it should have ticked in between.
func (s *standstills) sign(at api.Instant, interval time.Duration) (since api.Instant, stood bool) {
	// Loss for a shorter time than these add up to makes no finding.
	const slack = 30 * time.Millisecond
	since, s.alive = s.alive, max(s.alive, at)
	// A host that hears nobody in any case must stay fit to say so.
	return since, s.arrived != 0 && at.Sub(since) >= interval+slack && since.Sub(s.arrived) < time.Second
}
