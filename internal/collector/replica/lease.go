package replica

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"

	"dropsight/internal/collector/store/kv"
)

// Lease is less than the time in which followers replace a leader that has fallen silent.
const Lease = 300 * time.Millisecond

// poll is a round in which the leader asks whether a majority still follows it.
type poll struct {
	began time.Time
	done  chan<- outcome // gets the commit index; nil if nobody waits
}

// Leads returns nil if a majority followed this node at a moment no longer ago than within.
// With Lease it seldom waits, but trusts the clock to have run during a hang. With 0 it always asks the others.
func (l *Leadership) Leads(ctx context.Context, within time.Duration) error {
	if assured := l.assured.Load(); assured != nil && time.Since(*assured) < within && l.ctx.Err() == nil {
		return nil
	}
	_, err := l.call(ctx, ErrNotLeader, l.beginPoll)
	return err
}

// The rest runs in the loop.

func (l *Leadership) renewLease() {
	if time.Since(l.polled) > Lease/3 {
		l.beginPoll(nil)
	}
}

func (l *Leadership) beginPoll(done chan<- outcome) {
	l.lastPoll, l.polled = l.lastPoll+1, time.Now()
	l.polls[l.lastPoll] = poll{l.polled, done}
	l.s.raft.ReadIndex(kv.Key("", l.term, l.lastPoll))
}

func (l *Leadership) endPoll(read raft.ReadState) {
	id := kv.Number(read.RequestCtx)
	p, ok := l.polls[id]
	if !ok {
		return
	}
	delete(l.polls, id)
	if l.assured.Store(&p.began); p.done != nil {
		p.done <- outcome{index: read.Index}
	}
}
