package ledger

import "dropsight/internal/agent/wire"

// takeTerms takes what an answer's header says of the whole stream, and reports whether it is a retraction.
func (l *Ledger) takeTerms(s *stream, h *wire.Header) (retracted bool) {
	if s == nil {
		return false
	}
	if !h.Retracts() {
		s.hold = min(h.Hold(), giveUp)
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
