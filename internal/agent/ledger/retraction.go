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
		s.hold, s.answered = min(h.Hold(), giveUp), at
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

// outlived reports whether a window's sender has lived through the time in which it would have retracted. If that is not known, it is asked again.
// Only counters that lag need this: fresh ones were read before the first answer.
func (l *Ledger) outlived(w *window, now api.Instant) bool {
	const lagging = 500 * time.Millisecond
	s := w.stream
	if s.hold < lagging || max(s.heard, s.answered) >= w.at.Add(s.hold) || l.Paused != nil && l.Paused(s.id.Src) {
		return true
	}
	if now >= s.nextCall && l.retries.AllowN(now.Time(), 1) {
		w.called, s.nextCall = true, now.Add(firstWait)
		l.out.Asks = append(l.out.Asks, Ask{s.id, w.number, wire.Ask{Brief: true}})
	}
	return false
}
