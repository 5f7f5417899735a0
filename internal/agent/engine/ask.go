package engine

import (
	"slices"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/wire"
)

// The end of an outage reveals thousands of lost trains at once, each worth a question and an answer.
// Sent in one tick, they would leave the ring unread and pass for a pause. So they get a part of each tick.
const (
	leastMessages = 16      // of each sort in a tick, however late it is
	maxAsks       = 1 << 14 // waiting; the ledger repeats any that are dropped
)

// busy reports whether the rest of a batch must wait for the next tick, having had its part of this one.
func (e *Engine) busy(sent int, part time.Duration) bool {
	return sent >= leastMessages && e.net.Now().Sub(e.now) >= part
}

// ask sends the ledger's questions, oldest first.
func (e *Engine) ask(fresh []ledger.Ask) {
	if slices.ContainsFunc(fresh, func(a ledger.Ask) bool { return a.Urgency == wire.Whole && !a.Stream.Pinned }) {
		e.surveys.alarm.raised = true
	}
	e.asks = append(e.asks, fresh[:min(len(fresh), maxAsks-len(e.asks))]...)
	for sent := 0; len(e.asks) > 0 && !e.busy(sent, e.plan.Tick/4); sent++ {
		a := &e.asks[0]
		e.message(a.Stream.Dst, a.Stream.Src, a.Header(), a.Ask)
		e.asks = e.asks[1:]
	}
}
