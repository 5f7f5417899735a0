package sender

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// remember is how long a window is kept at least. A stream's last visit stays until the next.
const remember = 15 * time.Second

// stream is the windows from one address to another. Windows and positions wrap.
type stream struct {
	pair
	route     *trace.Route
	next      uint32
	prevStart uint32
	prevCount uint8
	log       []record // of the windows just before next
	closing   closing
}

type record struct {
	sent             api.Instant
	size             uint16
	count, dscp      uint8
	refused, stalled bool
}

func (st *stream) record(r record) {
	if len(st.log) == cap(st.log) {
		recent, _ := slices.BinarySearchFunc(st.log, r.sent.Add(-remember), func(old record, t api.Instant) int { return int(old.sent - t) })
		// Trimming only in bulk keeps the cost per window constant. The previous visit is kept for its closer.
		if old := min(recent, len(st.log)-8); old > 0 && old >= len(st.log)/4 {
			st.log = slices.Delete(st.log, 0, old)
		}
	}
	st.log = append(st.log, r)
	st.next++
	st.prevStart += uint32(st.prevCount)
	st.prevCount = r.count
}

func (st *stream) find(window uint32) (record, bool) {
	back := st.next - window
	if back == 0 || back > uint32(len(st.log)) {
		return record{}, false
	}
	return st.log[len(st.log)-int(back)], true
}

// Window is a window that was sent.
type Window struct {
	Tuple api.Tuple
	Route trace.Route
	Sent  api.Instant
	record
}

// DSCP returns the window's class.
func (w *Window) DSCP() uint8 { return w.dscp }

// Window looks up a window that h names. It fails for one that is forgotten or from another run.
func (s *Sender) Window(src, dst netip.Addr, h *wire.Header) (Window, bool) {
	st := s.streams[pair{src, dst}]
	if st == nil || h.Incarnation != s.incarnation {
		return Window{}, false
	}
	return s.window(st, h.Window)
}

func (s *Sender) window(st *stream, number uint32) (Window, bool) {
	r, ok := st.find(number)
	return Window{s.ports.Slot(st.src, st.dst, number).Tuple, *st.route, r.sent, r}, ok
}

// Vouch says what the sender knows about a window, with the trouble that keeps it from vouching.
// Drops must be complete up to some time after the question came.
func (s *Sender) Vouch(w *Window, now api.Instant) (wire.Answer, unvouched.Span) {
	const queued = 2 * time.Second // the longest that a host may hold a packet before it drops it
	answer := wire.Answer{Count: w.count, DSCP: w.dscp, Size: w.size, Sent: uint32(w.Sent)}
	span, dropped := s.Drops.During(w.Sent, w.Sent.Add(queued))
	switch {
	case dropped || w.refused:
		answer.Vouch = wire.Dropped
	case w.stalled || w.Sent <= s.rekeyed || now.Sub(w.Sent) > unvouched.Memory: // the receiver may have dropped an old key
		answer.Vouch = wire.Unsure
	default:
		answer.Vouch = wire.Left
	}
	return answer, span
}

// Sample returns a recent window, drawn by n. Of a few peers being visited it takes the farthest, whose path tells the most.
func (s *Sender) Sample(n uint64) (best Window, ok bool) {
	const draws = 3
	for i := range uint64(min(draws, len(s.visits))) {
		random := rotation.Mix(n*draws + i + uint64(s.incarnation)<<32)
		st := s.visits[random%uint64(len(s.visits))].stream
		if w, _ := s.window(st, st.next-1-uint32(random>>32)%uint32(len(st.log))); !ok || w.Route.Hops > best.Route.Hops {
			best, ok = w, true
		}
	}
	return best, ok
}
