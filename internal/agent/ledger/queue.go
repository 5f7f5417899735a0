package ledger

import (
	"time"

	"dropsight/internal/api"
)

// usualDelay tracks the 90th percentile of clean trains' extra delay, by small steps towards each sample.
type usualDelay struct {
	micros  float64
	samples int
}

func (u *usualDelay) add(delay time.Duration) {
	const quantile, leastGain = 0.9, 0.03
	u.samples++
	step := (u.micros + 1) * max(leastGain, 8/float64(u.samples+8))
	if float64(delay.Microseconds()) > u.micros {
		u.micros += step * quantile
	} else {
		u.micros = max(0, u.micros-step*(1-quantile))
	}
}

func (u *usualDelay) get() (time.Duration, bool) {
	const enough = 50
	return time.Duration(u.micros) * time.Microsecond, u.samples >= enough
}

// timeFirst takes a window's first arrival, and how it compared with its own stream.
// All of a pinned stream may stand in one queue, so it is compared with the rotation, which takes other paths.
func (l *Ledger) timeFirst(w *window, first anchor, delay time.Duration, timed bool) {
	if id := w.stream.id; id.Pinned {
		r := l.peers[id.Src].rotation
		if timed = r != nil && r.best.at > l.Mistimed && first.at.Sub(r.best.at) < 2*time.Second; timed {
			delay = max(delay, first.at.Sub(r.best.due(first.sent)))
		}
	}
	w.first, w.queued, w.timed = first, delay, timed
}

// timeQueue compares a window with a quicker one that came just after it. The first of a visit has none before it.
func (l *Ledger) timeQueue(w *window) {
	const soon = 300 * time.Millisecond
	s := w.stream
	if s.id.Pinned || w.first.at <= l.Mistimed || s.next-w.number < 2 || s.best.at.Sub(w.first.at).Abs() > soon {
		return
	}
	w.queued, w.timed = max(w.queued, w.first.at.Sub(s.best.due(w.first.sent))), true
}

// queueSign returns nil unless the window's first survivor could be timed.
func (l *Ledger) queueSign(w *window) *api.Queue {
	usual, known := l.usual.get()
	if !w.timed || !known {
		return nil
	}
	return &api.Queue{Delay: w.queued, Usual: usual}
}

// queued reports whether the window was clearly slower than the clean ones.
func (l *Ledger) queued(w *window) bool {
	const margin = 20 * time.Microsecond
	usual, known := l.usual.get()
	return w.timed && known && w.queued > usual+usual/4+margin
}
