package replica

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"dropsight/internal/collector/store/kv"
)

// A follower stands for election after 350 to 700 ms without a word from the leader.
// Time is counted in ticks, so a node that was itself held up does not blame the leader.
const (
	tick           = 10 * time.Millisecond
	heartbeatTicks = 4
	electionTicks  = 35
)

const (
	maxMessage   = 1 << 20  // bytes of entries in one append
	maxInflight  = 16 << 20 // bytes on their way to one follower
	maxUnapplied = 64 << 20 // bytes that a leader takes ahead of its state file
)

// session is a node's time with one set of open files.
//
// One goroutine, the loop, owns Raft. It never waits for a disk or the network: one more goroutine
// saves the log, one applies it, and one sends to each other node.
type session struct {
	*Node
	*files
	applied  watched
	digests  digests
	caughtUp atomic.Bool  // the state has all that was committed before the node started
	arrived  atomic.Int64 // bytes of large requests with entries, less those that broke off
	copied   sync.Map     // has the addresses to which the last snapshot got through
	leader   atomic.Pointer[string]
	election atomic.Pointer[chan struct{}] // set while the leader is silent and an election may settle it

	ctx     context.Context
	fail    context.CancelCauseFunc
	ended   chan struct{} // closed once nothing of the session runs
	workers sync.WaitGroup
	calls   chan func()
	saves   *queue
	applies *queue

	// These belong to the loop.
	raft       *raft.RawNode
	last       position // of the log, with entries not yet saved
	change     uint64   // the index of the last change of members that the log has held
	confirmed  position // the highest index that this session has confirmed to a leader, and that leader's term
	addresses  map[uint64]string
	heard      map[uint64]time.Time
	led        time.Time // when any leader was last heard
	abstaining time.Time // until when the node does not stand
	pace                 // of its disk
	senders    map[uint64]*sender
	leadership *Leadership // nil unless leading

	voteRequests []*raftpb.Message // sent as a leader's successor, in an election that is still open
}

func newSession(n *Node, f *files) (*session, error) {
	s := &session{
		Node: n, files: f, calls: make(chan func(), 256), saves: newQueue(), applies: newQueue(),
		last: f.log.last(), ended: make(chan struct{}),
		addresses: map[uint64]string{}, heard: map[uint64]time.Time{}, senders: map[uint64]*sender{},
	}
	s.change, _ = f.log.lastChange()
	s.applied.set(f.meta)
	s.know(n.cfg.Address)
	s.know(f.meta.Members.all()...)
	var err error
	s.raft, err = raft.NewRawNode(&raft.Config{
		ID: idOf(n.cfg.Address), Storage: storage{f.log, &s.applied}, Applied: f.meta.Applied.Index,
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxMessage, MaxInflightMsgs: 1024, MaxInflightBytes: maxInflight,
		MaxUncommittedEntriesSize: maxUnapplied, MaxCommittedSizePerReady: maxUnapplied / 2,
		Logger: raftLogger(n.cfg.Log),
	})
	return s, err
}

// run returns nil if ctx ended, and otherwise why the session cannot go on.
func (s *session) run(ctx context.Context) error {
	defer close(s.ended)
	s.ctx, s.fail = context.WithCancelCause(context.WithoutCancel(ctx))
	s.workers.Go(func() { s.work(logFile, s.saves, s.save, 0) })
	s.workers.Go(func() { s.work(stateFile, s.applies, s.apply, applyRest) })
	s.workers.Go(s.scrub)
	s.workers.Go(s.compare)
	s.resume()
	settled := s.promise != nil
	s.workers.Go(func() { s.rejoin(settled) })
	s.workers.Go(func() {
		select {
		case <-ctx.Done():
			if l, _ := ask(s, func() *Leadership { return s.leadership }); l != nil {
				l.handOverToAny(s.ctx)
			}
			s.fail(nil)
		case <-s.ctx.Done():
		}
	})
	s.current.Store(s)
	s.loop()
	s.current.Store(nil)
	s.endLeadership()
	s.workers.Wait()
	s.noteSaved()
	if ctx.Err() != nil {
		return nil
	}
	err := context.Cause(s.ctx)
	if r, ok := errors.AsType[reopen](err); ok {
		if err = s.waits.during("replace its files", r.after); err == nil {
			return errReopen
		}
	}
	return err
}

// reopen ends a session in order to change its files once nothing else writes them.
type reopen struct{ after func() error }

func (reopen) Error() string { return "the node is reopening its files" }

func (s *session) loop() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
			s.tick()
		case call := <-s.calls:
			call()
		}
		s.advance()
	}
}

func (s *session) tick() {
	s.trackElection()
	s.trackStrain()
	s.repeatVoteRequests()
	if s.promise.keptBy(s.applied.get().Applied) {
		s.caughtUp.Store(true)
	}
	// An election waits for disks, so while a vote is being saved, time stands still.
	if s.promise == nil || s.leader.Load() == nil && s.saves.busyFor() > 0 {
		return
	}
	s.raft.Tick()
	if l := s.leadership; l != nil {
		l.renewLease()
		l.mark()
		l.checkContact()
	}
}

// advance hands on all that Raft has to say. The loop calls it after every event, so each sees the last one's effects.
func (s *session) advance() {
	for s.raft.HasReady() {
		ready := s.raft.Ready()
		for _, e := range ready.Entries {
			if s.last = positionOf(e); e.GetType() == raftpb.EntryConfChange {
				s.change = e.GetIndex()
			}
		}
		for _, m := range ready.Messages {
			s.route(m)
		}
		status := s.raft.BasicStatus()
		if ready.SoftState != nil {
			s.noteLeader(status)
		}
		s.trackLeadership(status, ready.ReadStates)
	}
}

func (s *session) route(m *raftpb.Message) {
	switch m.GetTo() {
	case raft.LocalAppendThread:
		s.saves.push(m)
	case raft.LocalApplyThread:
		s.applies.push(m)
	case idOf(s.cfg.Address):
		if m.GetType() != raftpb.MsgVoteResp || s.promise.allowsVote(m.GetTerm(), s.last) {
			_ = s.raft.Step(m) // Raft ignores what is out of date
		}
	default:
		if !s.mayLeave(m) {
			return
		}
		if m.GetType() == raftpb.MsgVote && string(m.Context) == transferCampaign {
			s.voteRequests = append(s.voteRequests, m)
		}
		s.send(m)
	}
}

func (s *session) noteLeader(status raft.BasicStatus) {
	if address, ok := s.addresses[status.Lead]; ok {
		s.leader.Store(&address)
		s.cfg.Log.Info("leader chosen", "leader", address, "term", status.GetTerm())
	} else {
		s.leader.Store(nil)
	}
}

func (s *session) know(addresses ...string) {
	for _, address := range addresses {
		s.addresses[idOf(address)] = address
	}
}

// post has the loop run call, unless the session ends first.
func (s *session) post(call func()) {
	select {
	case s.calls <- call:
	case <-s.ctx.Done():
	}
}

// ask has the loop run call, and returns its result. If the session ends first, it returns false.
func ask[T any](s *session, call func() T) (result T, ok bool) {
	done := make(chan T, 1)
	s.post(func() { done <- call() })
	select {
	case result = <-done:
		return result, true
	case <-s.ctx.Done():
		return result, false
	}
}

// view reads the state file. Damage ends the session, and the next one sets the file aside.
func (s *session) view(read func(*kv.Tx) error) error {
	err := s.state.View(read)
	if errors.Is(err, kv.ErrCorrupt) {
		s.fail(err)
	}
	if err != nil && s.ctx.Err() != nil {
		return ErrNotLeader
	}
	return err
}
