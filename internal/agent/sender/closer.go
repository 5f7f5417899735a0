package sender

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

const (
	closerEvery = 250 * time.Millisecond
	closeFor    = 10 * time.Second // after that, the next visit has to carry the summary
	// Closers are at most this share of a tick's trains, so that an outage cannot multiply the load.
	trainsPerCloser = 3
)

// source is one of the sender's own addresses.
type source struct {
	acked api.Instant // when the latest packet known to have arrived was sent
}

// closing is the end of a stream's latest visit.
type closing struct {
	awaited bool // no ack has come
	queued  bool
	window  uint32
	at      api.Instant
	closers int
}

// wait is a stream in a queue, and when it may next get a closer.
type wait struct {
	stream *stream
	due    api.Instant
}

// ackWait allows for a tick at each end, and for the host's scheduler.
func (s *Sender) ackWait() time.Duration { return 2*s.plan.Tick + 100*time.Millisecond }

func (s *Sender) awaitAck(st *stream, now api.Instant) {
	if !st.closing.queued {
		s.ended = append(s.ended, wait{st, now.Add(s.ackWait())})
	}
	st.closing = closing{awaited: true, queued: true, window: st.next - 1, at: now}
}

// Ack takes the ack of a window or a closer.
func (s *Sender) Ack(src, dst netip.Addr, h *wire.Header, now api.Instant) {
	st := s.streams[pair{src, dst}]
	if st == nil || h.Incarnation != s.incarnation {
		return
	}
	if int32(h.Window-st.closing.window) >= 0 {
		st.closing.awaited = false
	}
	from := s.sources[src]
	from.acked = max(from.acked, now-api.Instant(int32(uint32(now)-h.Echo())))
}

// sendClosers serves the visits that have waited longest, as far as the budget goes.
func (s *Sender) sendClosers(trains int, now api.Instant) {
	ended := 0
	for ; ended < len(s.ended) && s.ended[ended].due <= now; ended++ {
		if w := s.ended[ended]; w.stream.closing.awaited {
			s.unacked = append(s.unacked, w)
		} else {
			w.stream.closing.queued = false
		}
	}
	s.ended = slices.Delete(s.ended, 0, ended)

	budget := max(2, trains/trainsPerCloser)
	for n := len(s.unacked); n > 0 && budget > 0; n-- {
		w := s.unacked[0]
		s.unacked = s.unacked[1:]
		c := &w.stream.closing
		if !c.awaited || now.Sub(c.at) > closeFor {
			*c = closing{}
			continue
		}
		if w.due <= now && now.Sub(c.at) >= s.ackWait() {
			s.sendCloser(w.stream)
			w.due = now.Add(closerEvery)
			budget--
		}
		s.unacked = append(s.unacked, w)
	}
}

func (s *Sender) sendCloser(st *stream) {
	// Trying every key keeps a peer that has dropped one from looking like a dead link.
	key := &s.plan.Keys[st.closing.closers%len(s.plan.Keys)]
	st.closing.closers++
	h := s.summary(st, wire.KindCloser, s.net.Now())
	s.buf = wire.Message(s.buf, h, st.src, st.dst, key, nil)
	// A refusal here is one that the trains meet too, and report.
	_ = s.net.Send(wire.Outgoing{Tuple: s.ports.Message(st.src, st.dst, h.Sent), TTL: wire.TTL, Payload: s.buf})
}

// Acked returns when the latest packet from src that is known to have arrived was sent.
func (s *Sender) Acked(src netip.Addr) api.Instant { return s.sources[src].acked }

// Unheard returns five-tuples from src, to up to n peers, that have ended a visit since Acked.
func (s *Sender) Unheard(src netip.Addr, n int) (tuples []api.Tuple) {
	since := s.Acked(src)
	for _, w := range s.unacked {
		if st := w.stream; st.src == src && st.closing.awaited && st.closing.at > since {
			if tuples = append(tuples, s.ports.Slot(st.src, st.dst, st.closing.window).Tuple); len(tuples) == n {
				break
			}
		}
	}
	return tuples
}
