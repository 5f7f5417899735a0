package ledger

import (
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// takeTerms takes what an answer's header says of the whole stream, and reports whether it is a retraction.
func (l *Ledger) takeTerms(s *stream, h *wire.Header, at api.Instant) (retracted bool) {
	if s == nil {
		return false
	}
	if !h.Retracts() {
		// An answer that vouches for nothing ahead of the counters has no terms, and leaves those of earlier ones.
		if hold := min(h.Hold(), giveUp); hold >= s.hold || at >= s.heldUntil {
			s.hold, s.heldUntil = hold, at.Add(hold)
		} else {
			s.heldUntil = max(s.heldUntil, at.Add(hold))
		}
		s.answered = at
		return false
	}
	s.leftFrom = s.leftEnd
	for _, w := range l.queue {
		if w.stream == s && w.vouch == wire.Left {
			w.vouch = wire.Dropped
		}
	}
	return true
}

// outlived reports whether a window's sender has lived through the time in which it would have retracted.
// Only counters that lag need this: fresh ones were read before the first answer.
func (l *Ledger) outlived(w *window) bool {
	const lagging = 500 * time.Millisecond
	s := w.stream
	return s.hold < lagging || max(s.heard, s.answered) >= w.at.Add(s.hold) || l.Paused != nil && l.Paused(s.id.Src)
}

// awaitsWord asks a sender again until it has outlived a window, but not for long: its other trains of that time count as clean, so its losses must count too.
func (l *Ledger) awaitsWord(w *window, now api.Instant) bool {
	const patience = 4 * firstWait
	s := w.stream
	if l.outlived(w) || now.Sub(w.at) > max(s.hold, Grace)+patience {
		return false
	}
	if now >= s.nextCall && l.retries.AllowN(now.Time(), 1) {
		w.called, s.nextCall = true, now.Add(firstWait)
		l.out.Asks = append(l.out.Asks, Ask{s.id, w.number, wire.Ask{Brief: true}})
	}
	return true
}
