package sender

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/wire"
)

const (
	ackTicks    = 6 // an ack waits for a tick at each end
	closerEvery = 250 * time.Millisecond
	closerSlow  = 3 * time.Second  // from then on, closers go at a quarter of that pace
	closeFor    = 10 * time.Second // after that, the next visit has to carry the summary
)

// source is one of the sender's own addresses.
type source struct {
	acked api.Instant // when the latest packet known to have arrived was sent
}

func (s *Sender) awaitAck(st *stream, now api.Instant) {
	if !st.awaiting {
		s.unacked = append(s.unacked, st)
	}
	st.awaiting, st.closing, st.closed, st.closers = true, st.next-1, now, 0
	st.nextCloser = now.Add(ackTicks * s.plan.Tick)
}

// Ack takes the ack of a window or a closer.
func (s *Sender) Ack(src, dst netip.Addr, h *wire.Header, now api.Instant) {
	st := s.streams[pair{src, dst}]
	if st == nil || h.Incarnation != s.incarnation {
		return
	}
	if int32(h.Window-st.closing) >= 0 {
		st.nextCloser = 0
	}
	from := s.sources[src]
	from.acked = max(from.acked, now-api.Instant(uint32(now)-h.Echo()))
}

func (s *Sender) sendClosers(now api.Instant) {
	s.unacked = slices.DeleteFunc(s.unacked, func(st *stream) bool {
		waited := now.Sub(st.closed)
		if st.nextCloser == 0 || waited > closeFor {
			st.awaiting = false
			return true
		}
		if now < st.nextCloser {
			return false
		}
		st.nextCloser = now.Add(closerEvery)
		if waited > closerSlow {
			st.nextCloser = now.Add(4 * closerEvery)
		}
		// Trying every key keeps a peer that has dropped one from looking like a dead link.
		key := &s.plan.Keys[st.closers%len(s.plan.Keys)]
		st.closers++
		h := s.summary(st, wire.KindCloser, now)
		s.buf = wire.Message(s.buf, h, st.src, st.dst, key, nil)
		// A refusal here is one that the trains meet too, and report.
		_ = s.net.Send(wire.Outgoing{Tuple: s.ports.Message(st.src, st.dst, h.Sent), TTL: wire.TTL, Payload: s.buf})
		return false
	})
}

// Unheard returns since when nothing from src is known to have arrived anywhere,
// and the five-tuples, to up to n peers, of visits that have ended since.
func (s *Sender) Unheard(src netip.Addr, n int) (since api.Instant, tuples []api.Tuple) {
	since = s.sources[src].acked
	for _, st := range s.unacked {
		if st.src == src && st.nextCloser != 0 && st.closed > since && len(tuples) < n {
			tuples = append(tuples, s.ports.Slot(st.src, st.dst, st.closing).Tuple)
		}
	}
	return since, tuples
}
