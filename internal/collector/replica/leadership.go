package replica

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"dropsight/internal/collector/store/kv"
)

// commitGap is the least time between rounds of commands. A round costs every node a sync and some requests, however little it holds.
const commitGap = 15 * time.Millisecond

// Leadership is one term in which this node leads. Once that has ended every method fails,
// so nothing that was worked out under it is committed under another.
type Leadership struct {
	s      *session
	term   uint64
	ctx    context.Context
	depose context.CancelFunc

	assured  atomic.Pointer[time.Time] // when a majority last found that this node still led, at the earliest
	changing chan struct{}             // see exclusively
	adding   sync.Map                  // by address: when the latest Add began

	handingOver sync.Mutex

	// These belong to the loop.
	gathered []proposal
	proposed time.Time // when the last were handed to Raft
	commits  []waiter  // by index
	polls    map[uint64]poll
	lastPoll uint64
	polled   time.Time // when that began
	ticks    int
	contacts map[uint64]contact
	marks    [2]uint64 // see markTicks; the older first

	transferring bool // gathered commands wait, so that a successor can catch up
}

type outcome struct {
	index uint64
	err   error
}

type proposal struct {
	command []byte
	done    chan<- outcome
}

type waiter struct {
	index uint64
	done  chan<- outcome
}

// trackLeadership follows Raft into and out of leadership, and releases those who wait on it.
func (s *session) trackLeadership(status raft.BasicStatus, reads []raft.ReadState) {
	leading := status.RaftState == raft.StateLeader
	if s.leadership != nil && (!leading || s.leadership.term != status.GetTerm()) {
		s.endLeadership()
	}
	if !leading {
		return
	}
	if s.leadership == nil {
		s.beginLeadership(status.GetTerm())
	}
	l := s.leadership
	for len(l.commits) > 0 && l.commits[0].index <= status.GetCommit() {
		l.commits[0].done <- outcome{index: l.commits[0].index}
		l.commits = l.commits[1:]
	}
	for _, read := range reads {
		l.endPoll(read)
	}
}

func (s *session) beginLeadership(term uint64) {
	l := &Leadership{s: s, term: term, polls: map[uint64]poll{}, contacts: map[uint64]contact{}, changing: make(chan struct{}, 1)}
	l.ctx, l.depose = context.WithCancel(s.ctx)
	s.leadership = l
	s.workers.Go(l.watchDisk)
	s.workers.Go(l.watchCommits)
	opening := s.last.Index // of the entry with which Raft opens a term
	s.workers.Go(func() {
		if l.WaitApplied(l.ctx, opening) == nil && l.raiseTo(s.cfg.LeastFormat) == nil {
			s.caughtUp.Store(true)
			s.workers.Go(l.upgrade)
			s.workers.Go(l.promoteLearners)
			s.cfg.Lead(l.ctx, l)
		}
	})
}

func (s *session) endLeadership() {
	l := s.leadership
	if l == nil {
		return
	}
	for _, p := range l.gathered {
		p.done <- outcome{err: ErrNotLeader}
	}
	l.depose()
	s.leadership = nil
}

// Commit returns a command's index once a majority has it on disk. It does not wait for it to be applied.
func (l *Leadership) Commit(ctx context.Context, command []byte) (uint64, error) {
	return l.call(ctx, ErrDeposed, func(done chan<- outcome) {
		l.gathered = append(l.gathered, proposal{command, done})
		if wait := commitGap - time.Since(l.proposed); len(l.gathered) == 1 && wait > 0 {
			time.AfterFunc(wait, func() { l.s.post(l.proposeGathered) })
		} else if len(l.gathered) == 1 {
			l.proposeGathered()
		}
	})
}

// proposeGathered starts a round. It runs in the loop.
func (l *Leadership) proposeGathered() {
	if l.s.leadership != l || l.transferring {
		return
	}
	index := l.s.last.Index
	for _, p := range l.gathered {
		if l.await(l.s.raft.Propose(p.command), index+1, p.done) {
			index++
		}
	}
	l.gathered, l.proposed = nil, time.Now()
}

// propose has the loop make one proposal at once.
func (l *Leadership) propose(ctx context.Context, propose func() error) (uint64, error) {
	return l.call(ctx, ErrDeposed, func(done chan<- outcome) { l.await(propose(), l.s.last.Index+1, done) })
}

// await tells done when the entry at index is committed, or at once why its proposal failed. It reports whether that was taken.
func (l *Leadership) await(err error, index uint64, done chan<- outcome) bool {
	switch {
	case err == nil:
		l.commits = append(l.commits, waiter{index, done})
	case !errors.Is(err, raft.ErrProposalDropped):
		done <- outcome{err: err}
	case l.s.raft.BasicStatus().LeadTransferee != raft.None:
		done <- outcome{err: ErrNotLeader}
	default:
		done <- outcome{err: ErrBusy}
	}
	return err == nil
}

// Read runs read on a state that includes all that was committed before the call, under any leader.
func (l *Leadership) Read(ctx context.Context, read func(*kv.Tx) error) error {
	index, err := l.call(ctx, ErrNotLeader, l.beginPoll)
	if err != nil {
		return err
	}
	if err := l.WaitApplied(ctx, index); err != nil {
		return err
	}
	return l.s.view(read)
}

// View runs read on this node's state, without asking whether it still leads.
func (l *Leadership) View(read func(*kv.Tx) error) error { return l.s.view(read) }

// Changed returns a channel that is closed when more has been applied.
func (l *Leadership) Changed() <-chan struct{} {
	_, changed := l.s.applied.watch()
	return changed
}

// WaitApplied returns once View sees the entry at index.
func (l *Leadership) WaitApplied(ctx context.Context, index uint64) error {
	for {
		m, changed := l.s.applied.watch()
		if m.Applied.Index >= index {
			return nil
		}
		select {
		case <-changed:
		case <-l.ctx.Done():
			return ErrNotLeader
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// call has the loop run start if the term still lasts, and waits for its outcome. If the term ends first, it returns lost.
func (l *Leadership) call(ctx context.Context, lost error, start func(done chan<- outcome)) (uint64, error) {
	if l.ctx.Err() != nil {
		return 0, ErrNotLeader
	}
	done := make(chan outcome, 1)
	l.s.post(func() {
		if l.s.leadership == l {
			start(done)
		}
	})
	select {
	case o := <-done:
		return o.index, o.err
	case <-l.ctx.Done():
		if len(done) > 0 && errors.Is((<-done).err, ErrNotLeader) {
			return 0, ErrNotLeader
		}
		return 0, lost
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
