package engine

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/sender"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

// pause is the gap between ticks from which the agent calls itself paused.
const pause = 250 * time.Millisecond

// afterOutage is how long the two ends of a cable may take to find each other again. Each asks once a second.
const afterOutage = 1200 * time.Millisecond

// host is what the engine knows about its own host's health.
type host struct {
	checked api.Instant    // when the latest reading of the counters began
	woke    api.Instant    // the end of the latest pause
	pause   unvouched.Span // that one, until it has been reported
	stray   api.Instant    // the latest packet that could not be read
	refused api.Instant    // the latest train that the host did not take
	unkeyed unvouched.Log  // the readings with Unkeyed
	toldMTU api.Instant    // see ReportSmallMTU
	newMAC  api.Instant    // the latest reading with NewMAC

	read, flipped int // packets in this tick, and the arrivals with flips among them

	sent, due doubtfulFlow

	cover     cover
	discards  discards
	short     uint64   // the ledger's count at the latest check
	throttled discards // on the way out
	asked     uint64   // questions about missing probes since that check
	routes    routes
	doubts    doubts
	still     standstills
	unseen    string
	idleLeg   bool
}

// known is the time up to which verdicts may be given. They wait for the device's counters, should those be slow to come.
func (h *host) known() api.Instant { return h.checked.Add(CheckEvery * 3 / 2) }

// Behind returns how long verdicts have been waiting for the device's counters, since the agent last stood still.
func (e *Engine) Behind() time.Duration { return max(e.now.Sub(max(e.host.known(), e.host.woke)), 0) }

// trouble reports a span.
func (e *Engine) trouble(s unvouched.Span) {
	e.reportHost(api.HostEvent{Cause: s.Cause, At: s.From, Until: s.Until, Detail: s.Detail})
}

// reportHost reports an event, as part of one not yet taken if it can.
func (e *Engine) reportHost(ev api.HostEvent) {
	i := slices.IndexFunc(e.found.Host, func(old api.HostEvent) bool { return old.Cause == ev.Cause })
	if i < 0 {
		e.found.Host = append(e.found.Host, ev)
		return
	}
	e.found.Host[i].Join(&ev)
	if ev.Cause == api.Paused {
		e.found.Host[i].Detail = ev.Detail
	}
}

// A pause does not blind the receiver by itself: the kernel fills the ring meanwhile, and counts what does not fit.
func (e *Engine) watchStall() {
	const jitter = 2 * time.Millisecond
	if e.now.Sub(e.last) > max(e.plan.Tick, ledger.Slow)+jitter {
		e.ledger.Stalls.Add(e.last, e.now)
	}
	if !e.pace.excused {
		e.reportPause()
	}
	if gap := e.now.Sub(e.last); gap > pause+e.plan.Tick && e.ticks > 1 {
		e.host.woke, e.pace.excused = e.now, false
		e.host.pause = unvouched.Span{From: e.last, Until: e.now, Cause: api.Paused, Detail: fmt.Sprintf("the agent did not run for %v", gap.Round(time.Millisecond))}
	}
}

func (e *Engine) reportPause() {
	if e.host.pause.Cause != "" {
		e.trouble(e.host.pause)
		e.host.pause = unvouched.Span{}
	}
}

// Overflowed says that the ring has dropped packets between the last tick and the given time.
func (e *Engine) Overflowed(dropped int, until api.Instant) {
	e.Deaf(until)
	lostFlips := dropped*e.host.flipped > e.host.read // most likely, and only a finding can say so
	if e.ticks == 1 || e.tester.Crowded(e.last) && !lostFlips {
		return // the agent was still starting, or a test filled the ring: neither is the host's trouble
	}
	e.trouble(unvouched.Span{From: e.last, Until: until, Cause: api.Overload, Detail: fmt.Sprintf("the receive ring overflowed by %d packets", dropped)})
}

// Deaf says that arrivals may have been missed between the last tick and the given time.
func (e *Engine) Deaf(until api.Instant) {
	e.ledger.Blind.Add(unvouched.Span{From: e.last, Until: until, Exact: true})
}

// Mistimed says that arrivals up to the given time may come with wrong times.
func (e *Engine) Mistimed(until api.Instant) { e.ledger.Mistimed = until }

// A Network's errors may wrap these.
var (
	// ErrTooLong says that MaxSegments has just fallen, which is no trouble.
	ErrTooLong = errors.New("too many segments")
	// ErrNoRoute says that the host has no route to a peer over the right interface.
	ErrNoRoute = errors.New("the host's routes are wrong")
)

// watchSend takes the outcome of a tick's trains. A missing route alone is not reported, since BGP withdraws those to dead peers.
func (e *Engine) watchSend(err error) {
	if err != nil && !errors.Is(err, ErrTooLong) && !errors.Is(err, ErrNoRoute) {
		e.host.refused = e.now
		e.trouble(unvouched.Span{From: e.now, Until: e.now, Cause: api.SendDrops, Detail: "a send failed: " + err.Error()})
	}
}

// watchReply takes the outcome of a message to a peer that has been heard. Without it the peer's visits go unanswered.
// Nor can the host ask about what it misses, so it claims to have heard nothing of that time.
func (e *Engine) watchReply(src netip.Addr, err error) {
	switch {
	case errors.Is(err, ErrNoRoute):
		e.vouchForNothing(unvouched.Span{From: e.last, Until: e.now, Own: src, Cause: api.HostRoute, Detail: err.Error()})
	case err != nil && !errors.Is(err, sender.ErrHeld):
		e.ledger.Void(src, e.now)
		e.trouble(unvouched.Span{From: e.now, Until: e.now, Cause: api.SendDrops, Detail: fmt.Sprintf("a message to UDP port %d failed: %v", e.ports.Messages(), err)})
	}
}

func (e *Engine) vouchForNothing(s unvouched.Span) {
	e.ledger.Blind.Add(unvouched.Span{From: s.From, Until: s.Until, Own: s.Own})
	e.sender.Drops.Add(unvouched.Span{From: s.From, Until: s.Until, Own: s.Own})
	if s.Cause != "" {
		e.trouble(s)
	}
}

// Check is what the host's counters and routes showed between two readings.
type Check struct {
	From  api.Instant // when the reading before began
	Began api.Instant
	Until api.Instant // when this one ended
	// Age is how old the drop counters may be. Partial says that the drivers' own were not read.
	Age     time.Duration
	Partial bool

	// As in hostnet. Outbound is the departures that may have been probes.
	Overruns, Discards, Backlog, Outbound, Outages   uint64
	Throttled                                        uint64
	IdleLeg, Flapped, Unread                         bool
	Repinned, NewMAC, Unkeyed                        bool
	Gateway, Detour, Misdelivered, Unseen            string
	Troubled, Discarding, GatewayOf, Held, Solicited []netip.Addr
	Doubts                                           []unvouched.Gateway
	// Missing are the addresses in its orders that the host does not have.
	Missing []netip.Addr
	// UnkeyedTo are the peers whose packets IPsec may have discarded, if Unkeyed. None stands for all.
	UnkeyedTo []netip.Addr
	// Rerouted says that some peers have just lost their route.
	Rerouted bool
}

// Checked takes a reading of the counters. Drops are only reported once they have cost a probe.
func (e *Engine) Checked(c Check) {
	h := &e.host
	h.checked = c.Began
	from := min(h.cover.until, c.From) // drops that show now may be as old as that
	for _, a := range e.addresses(c.Troubled) {
		e.watchDevices(a, c, from)
	}
	e.watchRoutes(c)
	e.watchGateways(c)
	e.watchOwnEntries(c)
	e.watchIPsec(c)
	h.sent.count(e.sender.Sent, e.now)
	h.due.count(e.ledger.Due, e.now)
	if mtus := e.ledger.MTUs; len(mtus) > 0 {
		c.Unseen = cmp.Or(c.Unseen, fmt.Sprint("an MTU of only ", slices.Min(slices.Collect(maps.Values(mtus)))))
	}

	if c.Discards+c.Backlog > 0 {
		for _, a := range e.addresses(c.Discarding) {
			a.discarded = c.Until
		}
	}
	// These drops are weighed against the missing probes of the whole host.
	if h.weigh(c, e.ledger.Short-h.short) || c.Backlog > 0 {
		dropped := c.Overruns + max(c.Discards, c.Backlog, 1)
		for _, a := range e.local {
			if c.Until.Sub(a.discarded) < unvouched.Memory { // which outlasts all that is weighed
				e.ledger.Blind.Add(droppedArrivals(unvouched.Span{From: from, Until: c.Until, Own: a.addr}, dropped))
			}
		}
	}
	departures := c
	departures.Discards = c.Throttled
	if h.throttled.add(departures, h.asked) {
		e.sender.Drops.Add(droppedDepartures(unvouched.Span{From: from, Until: c.Until}))
	}
	for _, own := range c.Held {
		e.sender.Drops.Add(droppedDepartures(unvouched.Span{From: from, Until: c.Until, Own: own}))
	}
	h.short, h.asked, h.unseen, h.idleLeg = e.ledger.Short, 0, c.Unseen, c.IdleLeg
	e.reviewWord()
}

// watchDevices takes what a reading shows of the devices under one address. Their drops may be as old as from.
func (e *Engine) watchDevices(a *address, c Check, from api.Instant) {
	if c.Outages > 0 {
		a.down = c.Until
		e.vouchForNothing(unvouched.Span{
			From: c.From, Until: c.Until, Own: a.addr,
			Cause: api.InterfaceDown, Detail: "it was set down or lost its carrier",
		})
	} else if settled := a.down.Add(afterOutage); a.down != 0 && c.From < settled {
		e.vouchForNothing(unvouched.Span{From: c.From, Until: min(c.Until, settled), Own: a.addr})
	}
	span := unvouched.Span{From: from, Until: c.Until, Own: a.addr}
	if c.Overruns > 0 {
		e.ledger.Blind.Add(droppedArrivals(span, c.Overruns))
	}
	if c.Outbound > 0 {
		e.sender.Drops.Add(droppedDepartures(span))
	}
}

func droppedArrivals(s unvouched.Span, n uint64) unvouched.Span {
	s.Cause, s.Detail = api.Overload, fmt.Sprintf("the device dropped %d arrivals", n)
	return s
}

func droppedDepartures(s unvouched.Span) unvouched.Span {
	s.Cause, s.Detail = api.SendDrops, "a qdisc, a firewall or the device dropped packets, or held them up"
	return s
}

// Unseen names what on this host may have dropped probes that it has vouched for. It is usually empty.
func (e *Engine) Unseen() string {
	switch h := &e.host; {
	case h.unseen != "":
		return h.unseen
	case e.now < h.routes.unsureUntil:
		return "a next hop that may be wrong (" + h.routes.unsure + ")"
	case e.unkeyedDuring(netip.Addr{}, e.now.Add(-doubtFor), e.now):
		return "an IPsec policy that has no security association"
	case h.discards.unsure(e.now):
		return "the device, whose rx_dropped rises too unevenly to rule it out"
	}
	return ""
}

// MissesProbes reports whether a peer has asked for a lost probe since the latest Check, or an ack has been late.
func (e *Engine) MissesProbes() bool {
	return e.host.asked > 0 || e.sender.Missed() > e.host.checked.Add(-e.sender.AckWait())
}

// Awaited yields the own and the peer's address of each pair whose ack is late.
func (e *Engine) Awaited(yield func(own, peer netip.Addr) bool) { e.sender.Awaited(yield) }

// IdleLeg is as in the latest Check.
func (e *Engine) IdleLeg() bool { return e.host.idleLeg }

// WantsCheck reports whether an answer or a verdict is waiting for a reading of the counters.
func (e *Engine) WantsCheck() bool {
	return e.answers.latest > e.host.checked || e.host.cover.due(e.now, e.host.checked)
}

// weigh takes a reading, and the trains found short since the one before. It reports whether rx_dropped accounts for those.
func (h *host) weigh(c Check, short uint64) (blamed bool) {
	blamed = h.discards.add(c, short)
	h.cover.checked(c, h.discards.decidedUntil(c))
	return blamed
}
