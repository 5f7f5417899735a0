package engine

import (
	"slices"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/sender"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// word is what the host has vouched for ahead of its counters. Receivers hold their verdicts until it can no longer be retracted.
type word struct {
	given       map[ledger.Stream]promise
	retractions []retraction
	until       api.Instant // receivers may ask whether it still stands
}

// promise is the latest answers to one stream.
type promise struct {
	header      wire.Header
	sent, given api.Instant // the newest window, and the reading that the first answer rested on
}

type retraction struct {
	stream ledger.Stream
	header wire.Header
	left   int // sends
}

// giveWord takes an answer that vouches for w, and puts the terms in its header.
func (e *Engine) giveWord(w *sender.Window, h *wire.Header) {
	c := &e.host.cover
	if w.Sent < c.until {
		return
	}
	c.want(w.Sent)
	h.SetHold(c.wait() + 4*e.plan.Tick)
	e.word.until = max(e.word.until, w.Sent.Add(max(h.Hold(), ledger.Grace)+2*e.sender.AckWait()))
	if e.word.given == nil {
		e.word.given = map[ledger.Stream]promise{}
	}
	id := ledger.StreamOf(w.Tuple.Src, w.Tuple.Dst, h)
	p, known := e.word.given[id]
	if !known {
		p.given = e.host.checked
	}
	e.word.given[id] = promise{*h, max(p.sent, w.Sent), p.given}
}

// reviewWord follows a reading of the counters.
func (e *Engine) reviewWord() {
	const sends = 4 // the host is dropping packets
	var fresh []retraction
	for id, p := range e.word.given {
		trouble, dropped := e.sender.Drops.Of(id.Src).To(id.Dst).During(p.given+1, e.now)
		if dropped {
			fresh = append(fresh, retraction{id, p.header.Retraction(), sends})
		}
		if trouble.Cause != "" {
			e.trouble(trouble)
		}
		if dropped || p.sent < e.host.cover.until {
			delete(e.word.given, id)
		}
	}
	slices.SortFunc(fresh, func(a, b retraction) int { return a.stream.Dst.Compare(b.stream.Dst) })
	e.word.retractions = append(e.word.retractions, fresh...)
}

// retract sends each retraction once in a tick, as far as there is time.
func (e *Engine) retract() {
	const part = 5 * time.Millisecond
	w := &e.word
	for sent, n := 0, len(w.retractions); sent < n && !e.busy(sent, part); sent++ {
		r := w.retractions[0]
		e.message(r.stream.Src, r.stream.Dst, r.header, wire.Answer{Vouch: wire.Dropped})
		if w.retractions, r.left = w.retractions[1:], r.left-1; r.left > 0 {
			w.retractions = append(w.retractions, r)
		}
	}
}
