package replica

import (
	"context"
	"time"
)

// A follower doubts its leader after doubtAfter without a word. An election then settles the matter within doubtFor, or is not going to.
const (
	doubtAfter = 3 * heartbeatTicks * tick
	doubtFor   = 1500 * time.Millisecond
)

// AwaitElection returns at once unless the leader has just fallen silent. It then waits until that
// one or another is heard, so that callers learn the outcome at once and need not keep asking.
func (n *Node) AwaitElection(ctx context.Context) {
	s := n.current.Load()
	if s == nil {
		return
	}
	if settled := s.doubt.Load(); settled != nil {
		select {
		case <-*settled:
		case <-s.ctx.Done():
		case <-ctx.Done():
		}
	}
}

// weighDoubt runs in the loop.
func (s *session) weighDoubt() {
	leader := s.leader.Load()
	if s.office != nil {
		s.led = time.Now()
	} else if leader != nil {
		s.led = s.heard[idOf(*leader)]
	}
	silence := time.Since(s.led)
	doubting := (leader == nil || silence > doubtAfter) && silence < doubtFor
	if settled := s.doubt.Load(); doubting && settled == nil {
		s.doubt.Store(new(make(chan struct{})))
	} else if !doubting && settled != nil {
		s.doubt.Store(nil)
		close(*settled)
	}
}
