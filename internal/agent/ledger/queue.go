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

// timeQueue compares a window with a quicker one that came just after it. The first of a visit has none before it.
func (l *Ledger) timeQueue(w *window) {
	const soon = 300 * time.Millisecond
	s := w.stream
	if w.first.at <= l.Mistimed || s.next-w.number < 2 || s.best.at.Sub(w.first.at).Abs() > soon {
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

// queued reports whether the window was so slow that the hosts' own jitter is no explanation.
func (l *Ledger) queued(w *window) bool {
	const least, times = 200 * time.Microsecond, 8
	usual, known := l.usual.get()
	return w.timed && known && w.queued > max(least, times*usual)
}
