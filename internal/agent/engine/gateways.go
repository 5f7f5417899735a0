package engine

import (
	"maps"
	"net/netip"
	"time"

	"dropsight/internal/agent/sender"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

// doubts are the next hops that may be losing probes. A probe for a next hop that does not work is no evidence.
// The one exception is a next hop that a dead cable has silenced: that cable's finding must go on.
type doubts map[doubtKey]*doubt

type doubtKey struct {
	own    netip.Addr
	detail string
}

type doubt struct {
	usable      api.Instant     // when the last reading began that did not show it
	since, seen api.Instant     // the ends of the first and the latest reading that did
	before      sender.Outcomes // the visits up to usable
	heardOn     bool            // packets still came through a router just after usable
	avoided     bool            // enough visits have been acknowledged since to show that the kernel keeps to other next hops
	blamed      bool            // the verdict has been hostsFault
	isolated    bool            // see isolatedMate
	verdict     verdict
	call        call
	control     call // by the kernel's own entry
}

type verdict uint8

const (
	undecided     verdict = iota // the address vouches for nothing
	hostsFault                   // nor does it now, and the host says why
	eithersFault                 // it vouches, and the host is listed beside its links
	unproven                     // it vouches for now
	notHostsFault                // it vouches
)

// watchGateways judges each next hop in doubt anew, and keeps an address from vouching while one loses its probes.
func (e *Engine) watchGateways(c Check) {
	for _, a := range e.local {
		e.noteCut(a)
	}
	all := e.host.doubts
	for _, g := range c.Doubts {
		key, a := doubtKey{g.Own, g.Detail}, e.address(g.Own)
		if a == nil {
			continue
		}
		d := all[key]
		if d == nil {
			d = &doubt{usable: c.From, since: c.Until}
			all[key] = d
		}
		d.seen = c.Until
		switch {
		case g.Pinned:
			d.verdict = e.judgePinned(g, d)
		case g.Stranger:
			d.verdict = e.judgeStranger(g, a, d)
		case g.Unsighted:
			d.verdict = unproven
			if e.sender.Answered(g.Own, g.Peers[0]) == 0 {
				e.excuseMate(g, c)
			}
		case g.Direct:
			d.verdict = e.judgeSilentPeer(g, a, d)
			e.excuseMate(g, c)
		default:
			d.verdict = e.checkByCalls(g, a, d, e.judgeSilentGateway(g, a, d))
		}
		switch d.verdict {
		case undecided:
			e.vouchForNothing(unvouched.Span{From: c.From, Until: c.Until, Own: g.Own})
		case hostsFault:
			d.blamed = true
			e.misrouted(g, d.since, c)
		case eithersFault:
			e.cannotRuleOut(g.Detail)
		case unproven, notHostsFault:
		}
	}
	maps.DeleteFunc(all, func(key doubtKey, d *doubt) bool {
		if d.seen != c.Until && d.verdict < unproven { // it was put right at some time since the reading before
			e.vouchForNothing(unvouched.Span{From: c.From, Until: c.Until, Own: key.own})
		}
		return d.seen != c.Until
	})
}

// visitsBy returns the visits within a time that a next hop may have carried.
func (e *Engine) visitsBy(g unvouched.Gateway, from, until api.Instant) sender.Outcomes {
	visits := e.sender.Outcomes(g.Own, g.Peers, from, until)
	if g.Direct {
		return visits
	}
	return visits.Routed()
}

// trialVisits is how many it takes to show that none of a gateway's legs loses all.
func trialVisits(g unvouched.Gateway) int {
	const least, perFurtherLeg = 4, 48
	return least + perFurtherLeg*(g.Legs-1)
}

// judgePinned allows for gateways that have a virtual Ethernet address, and send from another.
func (e *Engine) judgePinned(g unvouched.Gateway, d *doubt) verdict {
	if d.verdict == notHostsFault {
		if e.visitsBy(g, d.seen.Add(-time.Second), d.seen).Misses(2 * g.Legs) {
			e.cannotRuleOut(g.Detail) // a virtual address can change unseen
		}
		if e.wentStale(g, d) {
			d.since = d.seen.Add(-time.Second)
			return hostsFault
		}
		return notHostsFault
	}
	switch visits := e.visitsBy(g, d.lately(), d.seen); {
	case visits.Misses(2 * g.Legs), len(visits) == 0 && d.age() <= resolving:
		return hostsFault
	case !visits.Misses(4*g.Legs) && len(visits) >= trialVisits(g):
		return notHostsFault
	}
	return unproven
}

// judgeStranger takes a gateway that answers, but may be no router. One that has forwarded anything is a router.
func (e *Engine) judgeStranger(g unvouched.Gateway, a *address, d *doubt) verdict {
	if d.verdict == notHostsFault {
		return notHostsFault
	}
	e.lookBack(g, a, d, time.Second)
	visits := e.visitsBy(g, d.lately(), d.seen)
	loses := visits.Acked() == 0
	if g.Legs > 1 && !loses {
		visits = visits.Reached()
		loses = visits.Misses(2 * g.Legs)
	}
	switch {
	case len(visits) < trialVisits(g) && g.Mate:
		return undecided
	case len(visits) < trialVisits(g):
		return unproven
	case !loses:
		return notHostsFault
	case a.heardRouted < d.since: // its peers may all be gone
		return unproven
	case g.Mate, d.before.Acked() > 0:
		return hostsFault
	}
	return eithersFault // a virtual router in front of a black hole looks the same
}

func (d *doubt) age() time.Duration { return d.seen.Sub(d.since) }

// lately is the start of the time whose visits show what a next hop in doubt does now.
func (d *doubt) lately() api.Instant { return max(d.since, d.seen.Add(-2*asksFor)) }
