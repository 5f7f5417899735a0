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
	// A busy server keeps any process waiting now and then, and the ring holds what comes meanwhile.
	// That is trouble only from longWait on, or if it happens again within series.
	longWait, series = time.Second, 3 * time.Second
)

// pace is the state of an agent that sends less than planned, since its host is short of CPU.
type pace struct {
	cut, changed api.Instant
	heldUntil    api.Instant
	read         api.Instant
	runDelay     time.Duration // as read then
	waited       api.Instant   // the end of the latest pause that was a wait for a CPU
	excused      bool          // the latest pause was one that is no trouble
	resumed      api.Instant
}

// WatchPace follows Begin. runDelay returns how long the process has waited for a CPU in all, and is called seldom.
// Only a pause that is reported makes the agent begin to shed work, so it never does that without saying so.
func (e *Engine) WatchPace(runDelay func() time.Duration) {
	p, late := &e.pace, e.now.Sub(e.last) >= lateTick
	if e.now.Sub(e.last) >= e.Interval()+overdue {
		p.heldUntil = e.now.Add(heldFor)
	}
	starved := e.starved(runDelay)
	if starved {
		p.excused, p.waited = e.now.Sub(e.last) < longWait && e.now.Sub(p.waited) > series && !e.Shedding(), e.now
	}
	if !p.excused {
		e.reportPause()
	}
	switch {
	case late && (e.Shedding() || starved && !p.excused):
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

// starved reports whether a tick ends a pause that was spent waiting for a CPU. Sending less would not help a process that was stopped.
func (e *Engine) starved(runDelay func() time.Duration) bool {
	const readEvery = 2 * time.Second
	p, paused := &e.pace, e.host.woke == e.now
	if !paused && e.now.Sub(p.read) < readEvery {
		return false
	}
	before := p.runDelay
	p.read, p.runDelay = e.now, runDelay()
	return paused && p.resumed < e.last && p.runDelay-before > e.now.Sub(e.last)/2
}

// Resumed says that the process has just been stopped and continued. On a busy host that would pass for a wait.
// It comes before WatchPace, in the tick that ends the pause or in one soon after.
func (e *Engine) Resumed() {
	if e.pace.resumed = e.now; e.now.Sub(e.host.woke) < longWait {
		e.pace.excused = false
	}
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
