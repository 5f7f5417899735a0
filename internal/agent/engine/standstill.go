package engine

import (
	"slices"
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
	began, ended api.Instant   // the latest series
	heard        api.Instant   // the latest packet from a peer, as of the latest standstill
	sinceHeard   time.Duration // how long the host has stood still since

	total      time.Duration
	sampled    stillSample // at the start of the present sample
	outweighed bool        // in the sample before, far more was lost than standstills could have taken
}

// stillSample is the totals up to some time.
type stillSample struct {
	at           api.Instant
	still        time.Duration
	due, arrived uint64 // probes
}

// weighStandstills takes the latest one. Standstills of under half of the time cannot lose three quarters of the
// probes and of the acks. Such loss is the fabric's, and it is what makes waits for a CPU look like standstills.
func (e *Engine) weighStandstills(from, until api.Instant) {
	s, counted := &e.host.still, &e.ledger.Counters
	s.total += until.Sub(from)
	then, now := s.sampled, stillSample{until, s.total, e.ledger.Due, counted.Received + counted.Late}
	if now.at.Sub(then.at) < time.Second {
		return
	}
	answered := slices.ContainsFunc(e.local, func(a *address) bool {
		visits := e.sender.Outcomes(a.addr, nil, then.at, now.at).Routed()
		return 4*visits.Missed() <= 3*len(visits)
	})
	mostlyRan := 2*(now.still-then.still) < now.at.Sub(then.at)
	s.sampled, s.outweighed = now, mostlyRan && !answered && 4*(now.arrived-then.arrived) < now.due-then.due
}

// StillFor returns how long the host may have stood still in all.
func (e *Engine) StillFor() time.Duration { return e.host.still.total }

// StoodStill says that the kernel may not have run either, so that nothing counted what was sent to the host.
// One that lasts is a pause, and is reported as such. Brief ones are once they keep the host blind while probes or acks go missing.
func (e *Engine) StoodStill(from, until api.Instant) {
	s := &e.host.still
	if heard := e.lastHeard(); heard != s.heard {
		s.heard, s.sinceHeard = heard, 0
	}
	deaf := from.Sub(s.heard)-s.sinceHeard >= deafAfter
	s.sinceHeard += until.Sub(from)
	e.weighStandstills(from, until)
	brief := until.Sub(from) <= pause+e.plan.Tick
	if deaf && brief {
		return // behind a dead port, every wait for a CPU looks like one
	}
	if from.Sub(s.ended) > stillApart {
		s.began = from
	}
	s.ended = until
	span := unvouched.Span{From: from, Until: until, Exact: true, Whole: true}
	if from.Sub(s.began) >= stillFor {
		span.Cause, span.Detail = api.Paused, "the agent is held up again and again while probes go missing"
		if from.Sub(e.sender.Missed()) <= stillApart {
			e.trouble(span)
		}
	}
	if !brief || !s.outweighed {
		e.ledger.Blind.Add(span)
	}
}
