package ledger

import "slices"

// MissesWhole reports whether a train of which nothing has come is waiting for its verdict.
func (l *Ledger) MissesWhole() bool {
	return slices.ContainsFunc(l.queue, func(w *window) bool { return w.stage != judged && w.received() == 0 })
}
