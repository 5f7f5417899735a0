package engine

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

// watchOwnEntries keeps an address from vouching for arrivals while the host may have spoilt its neighbours' entries for it.
func (e *Engine) watchOwnEntries(c Check) {
	h := &e.host
	e.watchNewMAC(c)
	if h.refused == 0 || c.From.Sub(h.refused) > afterOutage {
		return
	}
	// A firewall that refuses all probes may also drop the answers to a router's neighbour discovery.
	for _, a := range e.local {
		if len(e.sender.Outcomes(a.addr, nil, h.refused.Add(-time.Second), h.refused)) > 0 {
			continue
		}
		if heard := cmp.Or(a.heardRouted, a.heard); c.Until.Sub(heard) > resolving || a.unresolved {
			e.ledger.Blind.Add(unvouched.Span{From: min(max(heard, c.From.Add(-asksFor)), c.From), Until: c.Until, Own: a.addr})
			a.unresolved = c.Until.Sub(heard) > resolving
		}
	}
}

// OldMACKept reports whether a router may still be sending to an Ethernet address that the host no longer has.
func (e *Engine) OldMACKept() bool {
	return slices.ContainsFunc(e.local, func(a *address) bool { return a.oldMACKept })
}

// watchNewMAC claims no arrivals while neighbours may be sending to the host's old Ethernet address. Hosts soon ask
// again, but a router may keep its entry for hours, so only a delivery shows that it has learnt the new one.
func (e *Engine) watchNewMAC(c Check) {
	h := &e.host
	switch {
	case c.NewMAC:
		h.newMAC = c.Until
		// The configuration is not read at once.
		e.ledger.Blind.Add(unvouched.Span{From: c.From.Add(-ledger.Grace), Until: c.Until})
	case h.newMAC == 0:
	case c.From.Sub(h.newMAC) < asksFor:
		e.ledger.Blind.Add(unvouched.Span{From: c.From, Until: c.Until})
	}
	for _, a := range e.local {
		if !a.oldMACKept && !c.NewMAC {
			continue
		}
		span := unvouched.Span{From: c.From, Until: c.Until, Own: a.addr}
		e.ledger.Blind.Add(span)
		a.oldMACKept = cmp.Or(a.heardRouted, a.heard) <= h.newMAC
		if a.oldMACKept && e.sender.Missed() > max(h.newMAC.Add(asksFor), c.Until.Add(-asksFor)) {
			span.Cause, span.Detail = api.HostRoute, "no router has delivered to it since its Ethernet address changed"
			e.trouble(span)
		}
	}
}
