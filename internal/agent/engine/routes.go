package engine

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

// routes is what the engine holds against the host's own routes.
type routes struct {
	suspect api.Instant // since when checks have shown something wrong, or 0

	detour      string // as in the latest Check
	detourSince api.Instant
	works       bool // visits have been acknowledged in spite of it
}

// watchRoutes keeps the host from vouching while its routes lose probes. If an address hears nobody, it is the cable that does.
func (e *Engine) watchRoutes(c Check) {
	const resolving = 500 * time.Millisecond // far more than a gateway's first answer takes
	r := &e.host.routes
	if c.Rerouted {
		e.sender.Drops.Add(unvouched.Span{From: c.From, Until: c.Until})
	}
	if c.Flapped {
		span := unvouched.Span{From: c.From, Until: c.Until, Cause: api.HostRoute, Detail: "its routes changed faster than they could be read"}
		e.sender.Drops.Add(span)
		e.ledger.Blind.Add(span)
	}
	if len(c.Missing) > 0 { // the others go on vouching
		e.trouble(unvouched.Span{From: c.From, Until: c.Until, Cause: api.HostRoute, Detail: "no interface has the address " + c.Missing[0].String()})
	}
	if c.Misdelivered != "" {
		e.vouchForNothing(unvouched.Span{From: c.From, Until: c.Until, Cause: api.HostRoute, Detail: c.Misdelivered})
	}
	wrong := cmp.Or(c.Gateway, r.judgeDetour(c, e.sender.Missed()))
	if wrong == "" || slices.ContainsFunc(e.local, func(a *address) bool { return c.Until.Sub(a.heard) > time.Second }) {
		if r.suspect != 0 && wrong == "" { // it was put right at some time since the reading before
			e.vouchForNothing(unvouched.Span{From: c.From, Until: c.Until})
		}
		r.suspect = 0
		return
	}
	r.suspect = cmp.Or(r.suspect, c.Until)
	span := unvouched.Span{From: c.From, Until: c.Until, Detail: wrong}
	if c.Until.Sub(r.suspect) > resolving {
		// It may have taken a while to show, and the visits of that time are not yet reported.
		e.vouchForNothing(unvouched.Span{From: r.suspect.Add(-api.UnansweredAtLast), Until: c.Until})
		span.Cause = api.HostRoute
	}
	e.vouchForNothing(span)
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
