package replica

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// queue never blocks its writer. Raft's flow control bounds what can gather in it.
type queue struct {
	mu       sync.Mutex
	messages []*raftpb.Message
	filled   chan struct{}
	taken    time.Time // when the batch in hand was taken; zero if there is none
}

func newQueue() *queue { return &queue{filled: make(chan struct{}, 1)} }

func (q *queue) push(m *raftpb.Message) {
	q.mu.Lock()
	q.messages = append(q.messages, m)
	q.mu.Unlock()
	select {
	case q.filled <- struct{}{}:
	default:
	}
}

// take waits for messages and returns all that have gathered. It returns nil once ctx has ended.
func (q *queue) take(ctx context.Context) (batch []*raftpb.Message) {
	q.idle()
	for len(batch) == 0 {
		select {
		case <-ctx.Done():
			return nil
		case <-q.filled:
		}
		q.mu.Lock()
		if batch, q.messages = q.messages, nil; len(batch) > 0 {
			q.taken = time.Now()
		}
		q.mu.Unlock()
	}
	return batch
}

func (q *queue) idle() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.taken = time.Time{}
}

// busyFor returns how long the reader has had its present batch, or 0 if it is waiting for one.
func (q *queue) busyFor() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.taken.IsZero() {
		return 0
	}
	return time.Since(q.taken)
}
