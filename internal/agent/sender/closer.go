package sender

import (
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
	// overdueAfter is when the peer is told that its ack has not come.
	overdueAfter = 600 * time.Millisecond
	// A visit that lasts over drawnOut is reported with its end, from which api.HeardWithin then counts.
	// tellAfter, from a visit's end, leaves the rotation as much of that as it can to come by of itself.
	drawnOut  = time.Second
	tellAfter = api.HeardWithin - drawnOut - 100*time.Millisecond
)

// closing is what a stream's peer has yet to acknowledge.
type closing struct {
	owed     api.Instant // since when an ack has been awaited without any progress; zero if none is
	reminded api.Instant // when the peer was last told that it is overdue
	told     api.Instant // when a train last told it so, on any stream of the pair
	answered api.Instant // the latest ack
	acked    uint32      // the first window that no ack covers
	end      uint32      // the first window after the latest visit
	waiting  bool        // it is among acks.waiting
}

func (c *closing) overdue(now api.Instant) bool {
	return c.owed != 0 && now.Sub(c.owed) >= overdueAfter
}

func (c *closing) covers(window uint32) bool { return int32(c.acked-window) > 0 }

// wait is a stream that gets closers.
type wait struct {
	stream  *stream
	due     api.Instant
	closers int
}

// sendClosers serves the streams whose acks are late, as far as the budget goes.
func (s *Sender) sendClosers(trains int, now api.Instant) {
	a := &s.acks
	s.collect(now.Add(-s.AckWait()))
	a.sortLate(now)
	a.waiting = slices.DeleteFunc(a.waiting, func(w wait) bool {
		w.stream.waiting = w.stream.owed != 0 && now.Sub(w.stream.lastSent()) <= closeFor
		return !w.stream.waiting
	})
	// A first closer shows the peer a lost train, and a first reminder shows it a lost ack. Those take turns to go first.
	urgent := [...]func(*wait) bool{
		func(w *wait) bool { return w.closers == 0 },
		func(w *wait) bool { return w.stream.overdue(now) && w.stream.reminded <= w.stream.lastSent() },
	}
	a.turn ^= 1
	budget := max(1+int(s.Pace), int(s.Pace*float64(trains))/trainsPerCloser)
	for _, wanted := range [...]func(*wait) bool{urgent[a.turn], urgent[a.turn^1], nil} {
		for i := len(a.waiting) - 1; i >= 0 && budget > 0; i-- {
			w := &a.waiting[i]
			if w.due <= now && now.Sub(w.stream.lastSent()) >= s.AckWait() && (wanted == nil || wanted(w)) {
				s.sendCloser(w)
				w.due = now.Add(closerEvery)
				budget--
			}
		}
	}
}

// sendReminders sends a visit of one train to each peer that only closers have told of an overdue ack.
// A filter on the port for messages takes those with the acks, and the peer must not seem to have heard nothing.
func (s *Sender) sendReminders(now api.Instant) (err error) {
	for a := &s.acks; len(a.untold) > 0 && now.Sub(a.untold[0].last) >= tellAfter && s.Meter.room(now); a.untold = a.untold[1:] {
		v := &a.untold[0]
		peer := s.streams[v.stream.pair]
		if v.stream.covers(v.window) || !peer.planned || peer.told >= v.first || now.Sub(v.last) > api.HeardWithin {
			continue
		}
		if sendErr := s.sendRotation(&visit{stream: peer, left: 1, reminds: true}); sendErr != nil {
			err = sendErr
		}
	}
	return err
}

func (s *Sender) sendCloser(w *wait) {
	st := w.stream
	// Trying every key keeps a peer that has dropped one from looking like a dead link.
	key := &s.plan.Keys[w.closers%len(s.plan.Keys)]
	w.closers++
	h := st.summary(wire.KindCloser, true, s.Meter.Now())
	s.buf = wire.Message(s.buf, h, st.src, st.dst, key, nil)
	// A refusal here is one that the trains meet too, and report.
	_ = s.Meter.Send(wire.Outgoing{Tuple: s.ports.Message(st.src, st.dst, h.Sent), TTL: wire.TTL, Payload: s.buf})
}
