package replica

import (
	"context"
	"time"
)

// A follower suspects its leader after suspectAfter without a word. An election then settles the matter within electionWait, or is not going to.
const (
	suspectAfter = 3 * heartbeatTicks * tick
	electionWait = 1500 * time.Millisecond
)

// AwaitElection returns at once unless the leader has just fallen silent. It then waits until that
// one or another is heard, so that callers learn the outcome at once and need not keep asking.
func (n *Node) AwaitElection(ctx context.Context) {
	s := n.current.Load()
	if s == nil {
		return
	}
	if settled := s.election.Load(); settled != nil {
		select {
		case <-*settled:
		case <-s.ctx.Done():
		case <-ctx.Done():
		}
	}
}

// trackElection runs in the loop.
func (s *session) trackElection() {
	leader := s.leader.Load()
	if s.leadership != nil {
		s.led = time.Now()
	} else if leader != nil {
		s.led = s.heard[idOf(*leader)]
	}
	silence := time.Since(s.led)
	pending := (leader == nil || silence > suspectAfter) && silence < electionWait
	if settled := s.election.Load(); pending && settled == nil {
		s.election.Store(new(make(chan struct{})))
	} else if !pending && settled != nil {
		s.election.Store(nil)
		close(*settled)
	}
}
