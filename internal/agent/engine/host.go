package engine

import (
	"fmt"
	"slices"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

// pause is the gap between ticks from which the agent calls itself paused.
const pause = 250 * time.Millisecond

// host is what the engine knows about its own host's health.
type host struct {
	checked api.Instant // the device's counters are known up to here
	woke    api.Instant // the end of the latest pause
	refused api.Instant // the latest failed send
	stray   api.Instant // the latest packet that could not be read
	missed  api.Instant // the latest probe that went missing
	// harmless is how many arrivals a second the device has lately discarded while no probe went missing.
	harmless float64
}

// known is the time up to which verdicts may be given. They wait for the device's counters, should those be slow to come.
func (h *host) known() api.Instant { return h.checked.Add(CheckEvery * 3 / 2) }

// Behind returns how long verdicts have been waiting for the device's counters.
func (e *Engine) Behind() time.Duration { return max(e.now.Sub(e.host.known()), 0) }

// trouble reports a span, as part of one not yet taken if it can.
func (e *Engine) trouble(s unvouched.Span) {
	i := slices.IndexFunc(e.found.Host, func(ev api.HostEvent) bool { return ev.Cause == s.Cause })
	if i < 0 {
		e.found.Host = append(e.found.Host, api.HostEvent{Cause: s.Cause, At: s.From, Until: s.Until, Detail: s.Detail})
		return
	}
	ev := &e.found.Host[i]
	ev.At, ev.Until = min(ev.At, s.From), max(ev.Until, s.Until)
}

// A pause does not blind the receiver by itself: the kernel fills the ring meanwhile, and counts what does not fit.
func (e *Engine) watchStall() {
	if gap := e.now.Sub(e.last); gap > pause+e.plan.Tick && e.ticks > 1 {
		e.host.woke = e.now
		e.trouble(unvouched.Span{From: e.last, Until: e.now, Cause: api.Paused, Detail: fmt.Sprintf("the agent did not run for %v", gap.Round(time.Millisecond))})
	}
}

// Overflowed says that the ring has dropped packets between the last tick and the given time.
func (e *Engine) Overflowed(dropped int, until api.Instant) {
	e.Deaf(until)
	if e.ticks == 1 {
		return // the agent was still starting
	}
	e.trouble(unvouched.Span{From: e.last, Until: until, Cause: api.Overload, Detail: fmt.Sprintf("the receive ring overflowed by %d packets", dropped)})
}

// Deaf says that arrivals may have been missed between the last tick and the given time.
func (e *Engine) Deaf(until api.Instant) {
	e.ledger.Blind.Add(unvouched.Span{From: e.last, Until: until})
}

// Mistimed says that arrivals up to the given time may come with wrong times.
func (e *Engine) Mistimed(until api.Instant) { e.ledger.Mistimed = until }

func (e *Engine) watchSend(err error) {
	if err != nil {
		e.host.refused = e.now
		e.trouble(unvouched.Span{From: e.now, Until: e.now, Cause: api.SendDrops, Detail: "a send failed: " + err.Error()})
	}
}

// Check is what the device's and the qdiscs' counters showed between two readings.
type Check struct {
	From  api.Instant // when the reading before began
	Began api.Instant
	Until api.Instant // when this one ended
	// How much each of hostnet.Drops rose.
	Overruns, Discards, Backlog, Outbound, Outages uint64
}

// Checked takes a reading of the counters. Drops are only reported once they have cost a probe.
func (e *Engine) Checked(c Check) {
	e.host.checked = c.Began
	if c.Outages > 0 {
		span := unvouched.Span{From: c.From, Until: c.Until}
		e.ledger.Blind.Add(span)
		e.sender.Drops.Add(span)
		e.trouble(unvouched.Span{From: c.From, Until: c.Until, Cause: api.InterfaceDown, Detail: "it was set down or lost its carrier"})
	}
	if inbound := c.Overruns + e.host.worrying(c); inbound > 0 {
		e.ledger.Blind.Add(unvouched.Span{From: c.From, Until: c.Until, Cause: api.Overload, Detail: fmt.Sprintf("the device dropped %d arrivals", inbound)})
	}
	if c.Outbound > 0 {
		e.sender.Drops.Add(unvouched.Span{From: c.From, Until: c.Until, Cause: api.SendDrops, Detail: fmt.Sprintf("a qdisc or the device dropped %d packets", c.Outbound)})
	}
}

// worrying returns the discards that may have been probes. A healthy server discards a trickle
// of packets for other reasons, and that must not blind it.
func (h *host) worrying(c Check) uint64 {
	const trickle, margin, fade = 3, 3, 0.99
	seconds := max(1, c.Until.Sub(c.From).Seconds())
	worrying := c.Backlog > 0 || float64(c.Discards) > trickle+margin*h.harmless*seconds
	if h.harmless *= fade; h.missed < c.From && c.Backlog == 0 && c.Until.Sub(c.From) > CheckEvery/2 {
		h.harmless = max(h.harmless, float64(c.Discards)/seconds)
	}
	if !worrying {
		return 0
	}
	return c.Discards
}

// WantsCheck reports whether an answer is waiting for a fresh reading of the counters.
func (e *Engine) WantsCheck() bool { return e.answers.latest > e.host.checked }
