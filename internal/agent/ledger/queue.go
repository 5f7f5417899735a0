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

// heldTrains are the latest clean trains that something held up. They are the controls for a harmed train that was:
// a queue drops only at its fullest, and a silent fault at any time.
type heldTrains struct {
	ring [256]struct {
		stream *stream
		first  anchor
	}
	next uint8
}

func (h *heldTrains) add(s *stream, first anchor) {
	h.ring[h.next].stream, h.ring[h.next].first = s, first
	h.next++
}

// compare counts those between a window's hosts, at about its time, that waited from half to twice as long. Those are likely to have shared its path.
func (h *heldTrains) compare(w *window) (shorter, longer int) {
	const near = time.Second // beyond which clocks drift too far
	for i := range h.ring {
		if t := &h.ring[i]; t.stream == w.stream && t.first.at.Sub(w.first.at).Abs() < near {
			switch more := t.first.at.Sub(w.first.due(t.first.sent)); {
			case more < -w.wait/2 || more > w.wait:
			case more > 0:
				longer++
			default:
				shorter++
			}
		}
	}
	return shorter, longer
}

// timing is how long a window's probes took, beyond the quickest recent ones of its stream.
type timing struct {
	first, last     anchor        // its arrivals
	wait, longest   time.Duration // of that, and of the slowest
	timed           bool          // there was something to compare with
	shorter, longer int           // as in api.Queue
}

// timeClean learns from a train that lost nothing.
func (l *Ledger) timeClean(s *stream, size uint16, first anchor, wait time.Duration) {
	u := l.usual.of(size)
	if u.add(wait, first.at); wait > api.Held(u.quiet()) {
		l.held.add(s, first)
	}
}

// timeArrival takes part of a window, and how it compared with its own stream.
// All of a pinned stream may stand in one queue, so it is compared with the rotation, which takes other paths.
func (l *Ledger) timeArrival(w *window, arrival anchor, delay time.Duration, timed bool) {
	if id := w.stream.id; id.Pinned {
		r := l.peers[id.Src].rotation
		if timed = r != nil && r.best.at > l.Mistimed && arrival.at.Sub(r.best.at) < 2*time.Second; timed {
			delay = max(delay, arrival.at.Sub(r.best.due(arrival.sent)))
		}
	}
	if w.first.at == 0 {
		w.first, w.wait, w.timed = arrival, delay, timed
	}
	w.last, w.longest = arrival, max(w.longest, delay)
}

// timeQueue compares a window that lacks probes with the trains that have come since.
// Those before it may have waited in the same queue, and the first of a visit has none.
func (l *Ledger) timeQueue(w *window) {
	const soon = 300 * time.Millisecond
	s := w.stream
	if s.id.Pinned || w.first.at <= l.Mistimed {
		return
	}
	if s.next-w.number >= 2 && s.best.at.Sub(w.first.at).Abs() <= soon {
		more := max(w.first.at.Sub(s.best.due(w.first.sent))-w.wait, 0)
		w.wait, w.longest, w.timed = w.wait+more, w.longest+more, true
	}
	if w.wait > api.Held(l.usual.of(w.size).quiet()) {
		if shorter, longer := l.held.compare(w); shorter+longer > w.shorter+w.longer {
			w.shorter, w.longer = shorter, longer
		}
	}
}

// queueSign returns nil unless the window's survivors could be timed.
func (l *Ledger) queueSign(w *window) *api.Queue {
	u := l.usual.of(w.size)
	if _, known := u.get(); !w.timed || !known {
		return nil
	}
	q := &api.Queue{Wait: w.wait, Delay: w.longest, Quiet: u.quiet(), Shorter: w.shorter, Longer: w.longer}
	for i := range int(w.count) {
		lost := w.got[i/64]>>(i%64)&1 == 0
		if lost && !q.Tail {
			q.Runs++
		}
		q.Tail = lost
	}
	return q
}

// queued reports whether the window was clearly slower than the clean ones.
func (l *Ledger) queued(w *window) bool {
	const margin = 20 * time.Microsecond
	usual, known := l.usual.of(w.size).get()
	return w.timed && known && w.wait > usual+usual/4+margin
}
