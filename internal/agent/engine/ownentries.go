package engine

import (
	"cmp"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/unvouched"
)

// watchOwnEntries keeps an address from vouching for arrivals while the host may have spoilt its neighbours' entries for it.
func (e *Engine) watchOwnEntries(c Check) {
	h := &e.host
	if c.NewMAC {
		h.newMAC = c.Until
		// The configuration is not read at once.
		e.ledger.Blind.Add(unvouched.Span{From: c.From.Add(-ledger.Grace), Until: c.Until})
	} else if h.newMAC != 0 && c.From.Sub(h.newMAC) < asksFor {
		e.ledger.Blind.Add(unvouched.Span{From: c.From, Until: c.Until})
	}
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
