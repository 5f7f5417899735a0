package ledger

import (
	"cmp"
	"math/bits"
	"time"

	"dropsight/internal/api"
)

// usualDelay tracks the 90th percentile of clean trains' extra delay, by small steps towards each sample.
type usualDelay struct {
	micros  float64
	samples int
	// lows are its lowest values in this period and in the one before, or zero.
	lows   [2]float64
	period api.Instant // when this one began
}

// usualDelays has one for each doubling of the probes' length. Long probes are slower without any queue, and bit errors prefer them.
type usualDelays [17]usualDelay

func (all *usualDelays) of(size uint16) *usualDelay { return &all[bits.Len16(size)] }

func (u *usualDelay) add(delay time.Duration, now api.Instant) {
	const quantile, leastGain = 0.9, 0.03
	micros := float64(delay.Microseconds())
	if u.samples++; u.samples == 1 {
		u.micros = micros
	}
	step := (u.micros + 1) * max(leastGain, 8/float64(u.samples+8))
	if micros > u.micros {
		u.micros += step * quantile
	} else {
		u.micros = max(0, u.micros-step*(1-quantile))
	}
	const settled, period = 100, 30 * time.Minute
	if now.Sub(u.period) > period {
		u.lows, u.period = [2]float64{0, u.lows[0]}, now
	}
	if u.samples >= settled && (u.lows[0] == 0 || u.micros < u.lows[0]) {
		u.lows[0] = u.micros
	}
}

func (u *usualDelay) get() (time.Duration, bool) {
	const enough = 20
	return time.Duration(u.micros) * time.Microsecond, u.samples >= enough
}

func (u *usualDelay) quiet() time.Duration {
	return time.Duration(min(u.micros, cmp.Or(u.lows[0], u.micros), cmp.Or(u.lows[1], u.micros))) * time.Microsecond
}

// timeArrival takes part of a window, and how it compared with its own stream. The slowest part counts:
// a train that overflows a queue has filled it, whatever its first probe found there.
// All of a pinned stream may stand in one queue, so it is compared with the rotation, which takes other paths.
func (l *Ledger) timeArrival(w *window, arrival anchor, delay time.Duration, timed bool) {
	if id := w.stream.id; id.Pinned {
		r := l.peers[id.Src].rotation
		if timed = r != nil && r.best.at > l.Mistimed && arrival.at.Sub(r.best.at) < 2*time.Second; timed {
			delay = max(delay, arrival.at.Sub(r.best.due(arrival.sent)))
		}
	}
	if w.last.at == 0 {
		w.timed = timed // later parts could be compared with the first
	}
	w.last, w.queued = arrival, max(w.queued, delay)
}

// timeQueue compares the first window of a visit with those just after it, since it had none before.
// Others get no second look, which clean windows do not get either.
func (l *Ledger) timeQueue(w *window) {
	const soon = 300 * time.Millisecond
	s := w.stream
	if w.timed || s.id.Pinned || w.last.at <= l.Mistimed || s.next-w.number < 2 || s.best.at.Sub(w.last.at).Abs() > soon {
		return
	}
	w.queued, w.timed = max(w.queued, w.last.at.Sub(s.best.due(w.last.sent))), true
}

// queueSign returns nil unless the window's survivors could be timed.
func (l *Ledger) queueSign(w *window) *api.Queue {
	usual, known := l.usual.of(w.size).get()
	if !w.timed || !known {
		return nil
	}
	return &api.Queue{Delay: w.queued, Usual: usual, Quiet: l.usual.of(w.size).quiet()}
}

// queued reports whether the window was clearly slower than the clean ones.
func (l *Ledger) queued(w *window) bool {
	const margin = 20 * time.Microsecond
	usual, known := l.usual.of(w.size).get()
	return w.timed && known && w.queued > usual+usual/4+margin
}
