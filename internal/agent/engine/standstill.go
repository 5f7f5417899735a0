package engine

import (
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

const (
	// deafAfter is how long a host must have run without hearing a peer for its standstills not to be the reason.
	deafAfter = time.Second
	// Standstills no further apart than stillApart leave no time in which a visit could be judged.
	// From stillFor on, such a series is trouble.
	stillApart, stillFor = api.HeardWithin + time.Second, 8 * time.Second
)

// standstills are the times with neither a tick nor an arrival.
type standstills struct {
	began, ended api.Instant   // the latest series that blinded the host
	heard        api.Instant   // the latest packet from a peer, as of the latest standstill
	sinceHeard   time.Duration // how long the host has stood still since
}

// StoodStill says that the kernel may not have run either, so that nothing counted what was sent to the host.
// One that lasts is a pause, and is reported as such. Brief ones are once they keep the host blind while probes or acks go missing.
func (e *Engine) StoodStill(from, until api.Instant) {
	s := &e.host.still
	if heard := e.lastHeard(); heard != s.heard {
		s.heard, s.sinceHeard = heard, 0
	}
	deaf := from.Sub(s.heard)-s.sinceHeard >= deafAfter
	s.sinceHeard += until.Sub(from)
	if deaf && until.Sub(from) <= pause+e.plan.Tick {
		return // behind a dead port, every wait for a CPU looks like one
	}
	if from.Sub(s.ended) > stillApart {
		s.began = from
	}
	s.ended = until
	span := unvouched.Span{From: from, Until: until, Exact: true, Whole: true}
	if from.Sub(s.began) >= stillFor {
		span.Cause, span.Detail = api.Paused, "the agent is held up so often that it cannot tell what became of missing probes"
		if from.Sub(e.sender.Missed()) <= stillApart {
			e.trouble(span)
		}
	}
	e.ledger.Blind.Add(span)
}
