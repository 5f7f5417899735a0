package engine

import (
	"fmt"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

const (
	// lateTick is the gap between ticks that keeps a starved agent from speeding up again.
	lateTick = 100 * time.Millisecond
	// The pace halves at a late tick, at most once in cutEvery. It gains leastPace for each calmFor without one.
	leastPace = 1.0 / 8
	cutEvery  = 500 * time.Millisecond
	calmFor   = time.Second
	// A tick that is overdue by so much keeps the host out of tests for heldFor.
	overdue, heldFor = 30 * time.Millisecond, 250 * time.Millisecond
)

// pace is the state of an agent that sends less than planned, since its host is short of CPU.
type pace struct {
	cut, changed api.Instant
	heldUntil    api.Instant
	read         api.Instant
	runDelay     time.Duration // as read then
}

// WatchPace follows Begin. runDelay returns how long the process has waited for a CPU in all, and is called seldom.
// Only a pause makes the agent begin to shed work, so it never does that without saying so.
func (e *Engine) WatchPace(runDelay func() time.Duration) {
	p, late := &e.pace, e.now.Sub(e.last) >= lateTick
	if e.now.Sub(e.last) >= e.Interval()+overdue {
		p.heldUntil = e.now.Add(heldFor)
	}
	switch {
	case late && (e.Shedding() || e.starved(runDelay)):
		if p.changed = e.now; e.now.Sub(p.cut) < cutEvery {
			return
		}
		p.cut, e.sender.Pace = e.now, max(e.sender.Pace/2, leastPace)
		detail := fmt.Sprintf("the host is short of CPU, so the agent sends %.0f%% of its probes", 100*e.sender.Pace)
		e.trouble(unvouched.Span{From: e.last, Until: e.now, Cause: api.Paused, Detail: detail})
	case e.Shedding() && e.now.Sub(p.changed) >= calmFor:
		p.changed, e.sender.Pace = e.now, min(e.sender.Pace+leastPace, 1)
	}
}

// starved reports whether a late tick ends a pause that was spent waiting for a CPU. Sending less would not help a
// process that was stopped. The first late tick of a series only gives a reading to compare with.
func (e *Engine) starved(runDelay func() time.Duration) bool {
	const series = 3 * time.Second
	p, paused := &e.pace, e.host.woke == e.now
	age, before := e.last.Sub(p.read), p.runDelay
	if !paused && age < series/2 {
		return false
	}
	p.read, p.runDelay = e.now, runDelay()
	return paused && age < series && p.runDelay-before > e.now.Sub(e.last)/2
}

// heldUp reports whether the agent has just had to wait for a CPU. A test would then cost it a pause, or overflow its ring.
func (e *Engine) heldUp() bool { return e.now < e.pace.heldUntil }

// Shedding reports whether the agent is doing less than planned, for want of CPU.
func (e *Engine) Shedding() bool { return e.sender.Pace < 1 }

// Interval returns the time until the next tick. Waking up is half of the cost, so a slow pace does that less often too.
func (e *Engine) Interval() time.Duration {
	if e.sender.Pace <= 0.5 {
		return 2 * e.plan.Tick
	}
	return e.plan.Tick
}
