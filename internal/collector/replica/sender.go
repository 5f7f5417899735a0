package replica

import (
	"bytes"
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"dropsight/internal/clock"
)

const (
	// urgentLanes is enough for a heartbeat to find a free one throughout an election timeout.
	urgentLanes = electionTicks/heartbeatTicks + 1
	// sendTimeout ends an urgent request. It ends one with entries only if no urgent one has got through for as long.
	sendTimeout = time.Second
	// stuckAfter ends a connection for entries that alone has stopped, as on a faulty path among many.
	stuckAfter = 3 * time.Second
)

// sender carries messages to one node. Raft makes up for those that are lost.
//
// Entries go in order, on one connection. Heartbeats and votes take whichever of several is free: a lost packet stalls
// its connection for longer than an election timeout, and must not hold up the next heartbeat.
type sender struct {
	*session
	address         string
	entries, urgent *queue
	shipped         *raftpb.Message // the last append that was delivered; only sendEntries uses these two
	awaited         time.Time       // until when a repeat of it is not worth the link's time
	reached         atomic.Int64    // when an urgent request last got through, on clock.Mono
	hung            atomic.Bool     // its last reply was hungReply
}

// send queues a message for another node. It runs in the loop.
func (s *session) send(m *raftpb.Message) {
	id := m.GetTo()
	address, known := s.addresses[id]
	if !known {
		return
	}
	if s.senders[id] == nil {
		s.senders[id] = newSender(s, address)
	}
	switch m.GetType() {
	case raftpb.MsgSnap:
		s.workers.Go(func() { s.sendSnapshot(address) })
	case raftpb.MsgApp:
		s.senders[id].entries.push(m)
	default:
		s.senders[id].urgent.push(m)
	}
}

func newSender(s *session, address string) *sender {
	to := &sender{session: s, address: address, entries: newQueue(), urgent: newQueue()}
	s.workers.Go(func() { to.drain(to.entries, to.sendEntries) })
	for range urgentLanes {
		s.workers.Go(func() { to.drain(to.urgent, to.sendUrgent) })
	}
	return to
}

func (to *sender) drain(q *queue, send func([]*raftpb.Message) error) {
	for batch := q.take(to.ctx); batch != nil; batch = q.take(to.ctx) {
		if send(batch) != nil {
			clock.Sleep(to.ctx, 2*tick)
		}
	}
}

func (to *sender) sendUrgent(batch []*raftpb.Message) error {
	ctx, cancel := context.WithTimeout(to.ctx, sendTimeout)
	defer cancel()
	err := to.deliver(ctx, to.calling, batch)
	if err == nil {
		to.reached.Store(int64(clock.Mono()))
	}
	return err
}

// sendEntries sends about maxMessage in a request, so that a node on a slow link saves some while the rest is on its way.
func (to *sender) sendEntries(batch []*raftpb.Message) error {
	if batch = withoutRepeats(batch); time.Now().Before(to.awaited) && repeats(batch[0], to.shipped) {
		batch = batch[1:]
	}
	for len(batch) > 0 {
		n := 1
		for size := proto.Size(batch[0]); n < len(batch); n++ {
			if size += proto.Size(batch[n]); size > maxMessage {
				break
			}
		}
		began := time.Now()
		if err := to.ship(batch[:n]); err != nil {
			to.post(func() { to.raft.ReportUnreachable(idOf(to.address)) })
			return err
		}
		to.shipped, to.awaited, batch = batch[n-1], time.Now().Add(min(time.Since(began), sendTimeout)), batch[n:]
	}
	return nil
}

// repeats reports whether an append holds just the entries of an earlier one.
func repeats(m, earlier *raftpb.Message) bool {
	return len(m.Entries) > 0 && len(m.Entries) == len(earlier.Entries) && m.GetTerm() == earlier.GetTerm() && m.GetIndex() == earlier.GetIndex()
}

// ship takes as long as the link needs. One that was cut is dialled afresh.
func (to *sender) ship(batch []*raftpb.Message) error {
	ctx, cancel := context.WithCancel(to.ctx)
	defer cancel()
	watchdog := time.AfterFunc(sendTimeout, func() {
		for clock.Mono()-time.Duration(to.reached.Load()) < sendTimeout && clock.Sleep(ctx, sendTimeout/10) {
		}
		cancel()
	})
	defer watchdog.Stop()
	return to.deliver(ctx, to.shipping, batch)
}

// withoutRepeats drops the appends that a later one starts over from. While Raft probes a follower, it repeats
// up to maxMessage at every heartbeat, and heartbeats do not wait for entries.
func withoutRepeats(batch []*raftpb.Message) (kept []*raftpb.Message) {
	for _, m := range batch {
		for len(kept) > 0 && kept[len(kept)-1].GetIndex() >= m.GetIndex() {
			kept = kept[:len(kept)-1]
		}
		kept = append(kept, m)
	}
	return kept
}

func (to *sender) deliver(ctx context.Context, via *http.Transport, batch []*raftpb.Message) error {
	body, err := proto.Marshal(&raftpb.Message{Responses: batch}) // the envelope is only a list
	if err != nil {
		return err
	}
	reply, err := to.request(ctx, via, to.address, pathMessages, bytes.NewReader(body))
	if err == nil {
		to.hung.Store(string(reply) == hungReply)
	}
	return err
}
