package engine

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/sender"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

// resolving is far more than a gateway's first answer takes.
const resolving = 500 * time.Millisecond

// routes is what the engine holds against the host's own routes.
type routes struct {
	suspect api.Instant // since when checks have shown something wrong, or 0

	detour      string // as in the latest Check
	detourSince api.Instant
	works       bool // visits have been acknowledged in spite of it

	// unread is when changes of routes may have gone unseen. A wrong route loses whole trains, so only those are in doubt.
	unread unvouched.Log
	reread []unvouched.Span // the latest readings that followed such changes

	unsure      string // see cannotRuleOut
	unsureUntil api.Instant
}

// watchRoutes keeps the host from vouching while its routes lose probes. If an address hears nobody, it is the cable that does.
func (e *Engine) watchRoutes(c Check) {
	r := &e.host.routes
	if c.Rerouted || c.Repinned {
		e.sender.Drops.Add(unvouched.Span{From: c.From, Until: c.Until})
	}
	if c.Flapped {
		span := unvouched.Span{From: c.From, Until: c.Until, Cause: api.HostRoute, Detail: whileUnread}
		e.sender.Drops.Add(span)
		e.ledger.Blind.Add(span)
	}
	if c.Unread {
		const kept = 256
		r.unread.Add(unvouched.Span{From: c.From, Until: c.Until})
		r.reread = append(r.reread[max(0, len(r.reread)+1-kept):], unvouched.Span{From: c.Began, Until: c.Until})
	}
	if len(c.Missing) > 0 { // the others go on vouching
		e.trouble(unvouched.Span{From: c.From, Until: c.Until, Cause: api.HostRoute, Detail: "no interface has the address " + c.Missing[0].String()})
	}
	if c.Misdelivered != "" {
		e.vouchForNothing(unvouched.Span{From: c.From, Until: c.Until, Cause: api.HostRoute, Detail: c.Misdelivered})
	}
	detour, wrong := r.judgeDetour(c, e.sender.Missed()), false
	for _, a := range e.local {
		why := detour
		if c.Gateway != "" && slices.Contains(e.addresses(c.GatewayOf), a) {
			why = c.Gateway
		}
		was := a.misrouted
		// Peers all but stop probing a host that they do not hear, and that the collectors have lost.
		a.delivers = was && (a.delivers || e.sender.Outcomes(a.addr, nil, r.suspect, c.Until).Acked() > 0)
		a.convicted = why != detour && was && !a.delivers && (a.convicted || a.heard.Sub(r.suspect) > resolving)
		a.misrouted = why != "" && (a.convicted || !a.deaf(c.Until))
		if slices.Contains(c.Solicited, a.addr) {
			a.solicited = c.Until
		}
		if a.solicited == c.Until && c.Until.Sub(max(a.heardRouted, a.down)) > resolving && e.sender.Missed() > a.heardRouted {
			e.cannotRuleOut("it keeps asking for " + a.addr.String() + ", as if the host did not answer")
		}
		switch {
		case a.misrouted:
			wrong, r.suspect = true, cmp.Or(r.suspect, c.Until)
			e.misrouted(unvouched.Gateway{Own: a.addr, Detail: why}, r.suspect, c)
		case why == "" && was: // it was put right at some time since the reading before
			e.vouchForNothing(unvouched.Span{From: c.From, Until: c.Until, Own: a.addr})
		case why != detour && a.down != c.Until: // an address in the wrong subnet hears nobody either
			e.cannotRuleOut(why)
		}
	}
	if !wrong {
		r.suspect = 0
	}
}

// misrouted takes a reading in which the host's routes lose an address's probes, as they have since the given time.
func (e *Engine) misrouted(g unvouched.Gateway, since api.Instant, c Check) {
	span := unvouched.Span{From: c.From, Until: c.Until, Own: g.Own}
	lasts := c.Until.Sub(since) > resolving
	if lasts {
		e.trouble(unvouched.Span{From: c.From, Until: c.Until, Cause: api.HostRoute, Detail: g.Detail})
		// It may have taken a while to show, and the visits of that time are not yet reported.
		span.From = since.Add(-api.UnansweredAtLast)
	}
	d := e.host.doubts[doubtKey{g.Own, g.Detail}]
	sends, isolated := span, d != nil && e.isolatedMate(g, d)
	if isolated {
		sends.Peer = g.Peers[0]
	}
	e.sender.Drops.Add(sends)
	// With another way out, it can still ask about what it misses. That may be lost on a leg that is misaddressed.
	if lasts && (isolated || e.visitsBy(g, max(since, c.Until.Add(-2*asksFor)), c.Until).Acked() > 0) {
		e.cannotRuleOut(g.Detail)
	} else if d == nil || g.Legs > 1 || !d.call.works() {
		span.Doubtful, span.Detail = true, "it could not ask their senders: "+g.Detail
		e.ledger.Blind.Add(span)
	}
}

// isolatedMate reports whether a next hop is a peer on the link, and visits through routers have been
// acknowledged beside that trouble. If those are lost later, that has another cause.
func (e *Engine) isolatedMate(g unvouched.Gateway, d *doubt) bool {
	if !g.Direct {
		return false
	}
	_, routed := e.sender.Watch(g.Own, g.Peers[0], d.seen)
	acked := e.sender.Outcomes(g.Own, nil, d.seen.Add(-time.Second), d.seen).Routed().Acked() > 0
	d.isolated = d.isolated || acked && d.age() > time.Second
	return !routed && (acked || d.isolated)
}

// excuseMate takes a reading in which the kernel discards the probes for a peer on the link. Those are no evidence,
// unless the host's own cable, its switch or a trunk may be what has silenced that peer.
func (e *Engine) excuseMate(g unvouched.Gateway, c Check) {
	_, routed := e.sender.Watch(g.Own, g.Peers[0], c.Until)
	lately := c.Until.Add(-time.Second)
	if routed || !e.sender.SameRack(g.Own, g.Peers[0]) || e.sender.Answered(g.Own, netip.Addr{}) <= lately {
		return
	}
	another := func(o unvouched.Gateway) bool { return o.Direct && o.Own == g.Own && o.Peers[0] != g.Peers[0] }
	bridged := func(o sender.Outcome) bool { return !o.Routed && !o.Missed }
	if !slices.ContainsFunc(c.Doubts, another) || slices.ContainsFunc(e.sender.Outcomes(g.Own, nil, lately, c.Until), bridged) {
		e.sender.Drops.Add(unvouched.Span{From: c.From, Until: c.Until, Own: g.Own, Peer: g.Peers[0]})
	}
}

// mayHaveMoved takes a total loss, and reports whether the host's routes may have been wrong for a moment of it.
func (e *Engine) mayHaveMoved(t api.Tuple, from, until api.Instant) bool {
	if _, unread := e.host.routes.unread.During(from, until); !unread {
		return false
	}
	// One peer gets few of the visits, so its loss must also outlast the longest rest between two readings.
	const longerThanARest = 4 * time.Second
	toAll := e.sender.Outcomes(t.Src, nil, from.Add(-asksFor), from.Add(asksFor)).Routed()
	toPeer := e.sender.Outcomes(t.Src, []netip.Addr{t.Dst}, from.Add(-unvouched.Memory), e.now)
	return !e.lostThroughAReading(toAll, from, 0) && !e.lostThroughAReading(toPeer, from, longerThanARest)
}

// lostThroughAReading reports whether all of some visits were lost from before a reading until after it,
// at the given time, and for at least so long. That reading would have shown a route that lost them.
func (e *Engine) lostThroughAReading(visits sender.Outcomes, at api.Instant, least time.Duration) bool {
	first, _ := slices.BinarySearchFunc(visits, at, func(o sender.Outcome, at api.Instant) int { return cmp.Compare(o.Ended, at) })
	end := first
	for end < len(visits) && visits[end].Missed {
		end++
	}
	for first > 0 && visits[first-1].Missed {
		first--
	}
	lasted := end-first >= leastMissed && visits[end-1].Ended.Sub(visits[first].Ended) >= least
	return lasted && slices.ContainsFunc(e.host.routes.reread, func(reading unvouched.Span) bool {
		return visits[first].Ended < reading.From && reading.Until < visits[end-1].Ended
	})
}

// cannotRuleOut has the host listed beside any finding about its links.
func (e *Engine) cannotRuleOut(why string) {
	e.host.routes.unsure, e.host.routes.unsureUntil = why, e.now.Add(doubtFor)
}

// judgeDetour returns the check's detour if acks have been missed for as long as it has been there.
func (r *routes) judgeDetour(c Check, missed api.Instant) string {
	const trial = 3 * time.Second
	if c.Detour != r.detour {
		r.detour, r.detourSince, r.works = c.Detour, c.From, false
	}
	if r.works = r.works || c.Until.Sub(max(missed, r.detourSince)) > trial; r.works || missed <= r.detourSince {
		return ""
	}
	return r.detour
}
