package engine

import (
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// pieces joins the probes of a train that arrive one by one, as they do without receive offload.
// The first is accounted for at once, and the clean ones that follow it together, at the time of the last.
type pieces struct {
	rest        wire.Arrival // N is 0 if none is held
	first, last api.Instant
}

// join reports whether the arrival goes on from the one before, and holds it if so.
func (p *pieces) join(a *wire.Arrival, at api.Instant) bool {
	const together = time.Millisecond
	r := &p.rest
	if a.First != r.First+r.N || a.Header != r.Header || a.Tuple != r.Tuple || a.TTL != r.TTL || a.TOS != r.TOS || len(a.Flips) > 0 || a.Own != 0 || at.Sub(p.first) > together {
		return false
	}
	r.N, p.last = r.N+a.N, at
	return true
}

// expect takes probes that have been accounted for. Nothing must be held.
func (p *pieces) expect(a *wire.Arrival, at api.Instant) {
	p.rest, p.first = wire.Arrival{Tuple: a.Tuple, Header: a.Header, First: a.First + a.N, TTL: a.TTL, TOS: a.TOS}, at
}

func (e *Engine) flushPieces() {
	if r := &e.pieces.rest; r.N > 0 {
		e.ledger.Probes(r, e.pieces.last)
		r.First, r.N = r.First+r.N, 0
	}
}
