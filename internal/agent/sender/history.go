package sender

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

const (
	// remember is how long a window is kept at least. A stream's last visit stays until the next.
	remember = 15 * time.Second
	// queued is the longest that a host may hold a packet before it drops it.
	queued = 2 * time.Second
)

type pair struct{ src, dst netip.Addr }

// stream is the windows from one address to another. Windows and positions wrap.
type stream struct {
	pair
	route *route
	burst *burst   // set if the stream is pinned
	log   []record // of the windows just before next
	closing

	id        uint32 // as in wire.Header.Incarnation
	next      uint32
	prevStart uint32
	prevCount uint8
	ttl       uint8 // with which the peer's latest message came, or zero
	planned   bool
}

type record struct {
	sent             api.Instant
	size             uint16
	followUp         uint16 // probes granted
	count, dscp      uint8
	refused, stalled bool
	ends, acked      bool // it is the last of a visit; and has had an ack of its own
}

func (st *stream) record(r record, visit int) {
	if len(st.log) == cap(st.log) {
		recent, _ := slices.BinarySearchFunc(st.log, r.sent.Add(-remember), func(old record, t api.Instant) int { return int(old.sent - t) })
		// Trimming only in bulk keeps the cost per window constant. The previous visit is kept for its closer.
		if old := min(recent, len(st.log)-visit); old > 0 && old >= len(st.log)/4 {
			st.log = slices.Delete(st.log, 0, old)
		}
	}
	st.log = append(st.log, r)
	st.next++
	st.prevStart += uint32(st.prevCount)
	st.prevCount = r.count
}

// find returns nil for a window that is forgotten.
func (st *stream) find(window uint32) *record {
	back := st.next - window
	if back == 0 || back > uint32(len(st.log)) {
		return nil
	}
	return &st.log[len(st.log)-int(back)]
}

// header names one of the stream's windows.
func (st *stream) header(kind wire.Kind, window uint32) wire.Header {
	return wire.Header{Kind: kind, Pinned: st.burst != nil, Incarnation: st.id, Window: window}
}

// summary starts the header of the stream's next window, or of a closer.
func (st *stream) summary(kind wire.Kind, wantsAck bool, now api.Instant) wire.Header {
	h := st.header(kind, st.next)
	h.PrevStart, h.PrevCount, h.Sent = st.prevStart, st.prevCount, uint32(now)
	h.Closing = wantsAck && kind == wire.KindProbe
	if h.Overdue = wantsAck && st.overdue(now); h.Overdue {
		st.reminded = now
	}
	return h
}

// way returns the route as the plan has it, unless the peer's packets show another distance.
// Then no hop is known to be fixed by the others.
func (st *stream) way() trace.Route {
	r := st.route.Route
	if hops := wire.TTL - int(st.ttl); hops != r.Hops && hops >= 0 && hops <= wire.MaxDistance {
		r.Hops, r.KeyHops = hops, math.MaxUint16
	}
	return r
}

// Route returns the way to a peer. It fails for one that is not being probed.
func (s *Sender) Route(src, dst netip.Addr) (trace.Route, bool) {
	st := s.streams[pair{src, dst}]
	if st == nil || !st.planned {
		return trace.Route{}, false
	}
	return st.way(), true
}

// lookUp returns the stream that a peer's message is about, or nil.
func (s *Sender) lookUp(a *wire.Arrival) *stream {
	p, h := pair{a.Tuple.Dst, a.Tuple.Src}, &a.Header
	st := s.streams[p]
	if h.Pinned {
		st = s.bursts.streams[h.Incarnation]
	}
	if st == nil || st.id != h.Incarnation || st.pair != p {
		return nil
	}
	st.ttl = a.TTL
	return st
}

// Window is a window that was sent.
type Window struct {
	Tuple api.Tuple
	Route trace.Route
	Sent  api.Instant
	// Of a burst: the trace that stands for a new one, or an earlier one.
	Path, Before *api.Path

	record
	stream *stream
	number uint32
}

// DSCP returns the window's class.
func (w *Window) DSCP() uint8 { return w.dscp }

// Probes returns how many the window has.
func (w *Window) Probes() int { return int(w.count) }

// Size returns the length of the window's payloads.
func (w *Window) Size() int { return int(w.size) }

// Pinned reports whether the window was part of a burst.
func (w *Window) Pinned() bool { return w.stream.burst != nil }

// Windows looks up the window that a peer asks about, and up to more after it.
// It returns none if the first is forgotten or from another run.
func (s *Sender) Windows(ask *wire.Arrival, more uint8) (windows []Window) {
	st := s.lookUp(ask)
	for n := ask.Header.Window; st != nil && len(windows) <= int(more) && st.find(n) != nil; n++ {
		windows = append(windows, s.window(st, n, *st.find(n)))
	}
	return windows
}

func (s *Sender) window(st *stream, number uint32, r record) Window {
	h := st.header(wire.KindProbe, number)
	w := Window{Tuple: h.Slot(s.ports, st.src, st.dst).Tuple, Route: st.way(), Sent: r.sent, record: r, stream: st, number: number}
	if b := st.burst; b != nil {
		w.Path, w.Before = b.path, b.before
	}
	return w
}

// Vouch says what the sender knows about a window, with the trouble that keeps it from vouching.
// Drops must be complete up to some time after the question came.
func (s *Sender) Vouch(w *Window, now api.Instant) (wire.Answer, unvouched.Span) {
	answer := wire.Answer{Count: w.count, DSCP: w.dscp, Size: w.size, Sent: uint32(w.Sent)}
	drops := s.Drops.Of(w.Tuple.Src).To(w.Tuple.Dst)
	span, dropped := drops.During(w.Sent, w.Sent.Add(queued))
	switch {
	case dropped || w.refused:
		answer.Vouch = wire.Dropped
	case w.stalled || w.Sent <= s.rekeyed || now.Sub(w.Sent) > unvouched.Memory: // the receiver may have dropped an old key
		answer.Vouch = wire.Unsure
	default:
		answer.Vouch = wire.Left
		since := max(s.rekeyed, drops.Last(), now.Add(-remember))
		for answer.Earlier < math.MaxUint8 {
			if r := w.stream.find(w.number - 1 - uint32(answer.Earlier)); r == nil || r.refused || r.stalled || r.sent <= since {
				break
			}
			answer.Earlier++
		}
	}
	return answer, span
}

// recent is the rotation's latest windows.
type recent struct {
	windows [64]struct {
		stream *stream
		number uint32
	}
	added uint64
}

func (r *recent) add(st *stream) {
	w := &r.windows[r.added%uint64(len(r.windows))]
	w.stream, w.number = st, st.next
	r.added++
}

// Sample returns one of the rotation's latest windows, each as likely as the others.
func (s *Sender) Sample(random uint64) (Window, bool) {
	if s.recent.added == 0 {
		return Window{}, false
	}
	w := s.recent.windows[random%min(s.recent.added, uint64(len(s.recent.windows)))]
	r := w.stream.find(w.number)
	if r == nil || !w.stream.planned {
		return Window{}, false
	}
	return s.window(w.stream, w.number, *r), true
}
