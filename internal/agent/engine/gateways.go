package engine

import (
	"maps"
	"net/netip"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

// asksFor is how long the kernel goes on using a neighbour that it asks in vain.
const asksFor = 3 * time.Second

// doubts are the gateways that may be losing probes. The host is to blame for loss that begins with the state of
// its neighbour entry. The fabric is for loss that begins before that state, or after the state has proved harmless.
type doubts map[doubtKey]*doubt

type doubtKey struct {
	own    netip.Addr
	detail string
}

type doubt struct {
	since, seen api.Instant // the ends of the first and the latest reading that showed it
	verdict     verdict
}

type verdict uint8

const (
	undecided verdict = iota
	hostsFault
	notHostsFault
)

// watchGateways keeps an address from vouching while its neighbour entry is what loses its probes.
func (e *Engine) watchGateways(c Check) {
	all := e.host.doubts
	for _, g := range c.Doubts {
		key, a := doubtKey{g.Own, g.Detail}, e.address(g.Own)
		if a == nil {
			continue
		}
		d, known := all[key]
		if !known {
			d = &doubt{since: c.Until}
			all[key] = d
		}
		d.seen = c.Until
		switch {
		case g.Pinned:
			e.judgePinned(g, d)
		case !known:
			d.verdict = e.judgeLapse(g, a, c)
		case d.verdict == undecided && c.Until.Sub(d.since) > resolving && a.down != c.Until && !a.deaf(c.Until):
			e.cannotRuleOut(g.Detail)
		}
		if d.verdict == hostsFault {
			e.misrouted(g.Own, g.Detail, d.since, c)
		}
	}
	maps.DeleteFunc(all, func(key doubtKey, d *doubt) bool {
		if d.seen != c.Until && d.verdict == hostsFault { // it was put right at some time since the reading before
			e.vouchForNothing(unvouched.Span{From: c.From, Until: c.Until, Own: key.own})
		}
		return d.seen != c.Until
	})
}

// judgeLapse takes the first reading in which a gateway is silent. A cable that lost the kernel's questions
// lost the probes of that time too.
func (e *Engine) judgeLapse(g unvouched.Gateway, a *address, c Check) verdict {
	from := max(c.Until.Add(-asksFor), a.down) // after an outage it may have another cable
	asking := e.sender.Acked(g.Own, from, c.From)
	switch {
	case asking.Visits == 0:
		return undecided
	case !asking.Misses(2 * g.Legs):
		return hostsFault
	case e.sender.Drops.Of(g.Own).Last() >= from, g.Legs == 1 && asking.Missed < asking.Visits:
		return undecided // something else may have lost those
	}
	return notHostsFault
}

// judgePinned allows for gateways that have a virtual Ethernet address, and send from another.
func (e *Engine) judgePinned(g unvouched.Gateway, d *doubt) {
	if d.verdict == notHostsFault {
		if e.sender.Acked(g.Own, d.seen.Add(-time.Second), d.seen).Misses(2 * g.Legs) {
			e.cannotRuleOut(g.Detail) // a virtual address can change unseen
		}
		return
	}
	// With several legs, it takes many visits to show that none of them loses all.
	const leastVisits, perFurtherLeg = 4, 48
	switch acked := e.sender.Acked(g.Own, d.since, d.seen); {
	case acked.Misses(2 * g.Legs), acked.Visits == 0 && d.seen.Sub(d.since) <= resolving:
		d.verdict = hostsFault
	case !acked.Misses(4*g.Legs) && acked.Visits >= leastVisits+perFurtherLeg*(g.Legs-1):
		d.verdict = notHostsFault
	default:
		d.verdict = undecided
	}
}
