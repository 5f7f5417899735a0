package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"dropsight/internal/clock"
)

// absentAfter is how long a node must be silent to count as unreachable.
const absentAfter = time.Second

// ErrRefused marks a change of members that would not be safe, or makes no sense.
var ErrRefused = errors.New("refused")

// Member is a node as the leader sees it.
type Member struct {
	Address   string
	Leader    bool
	Voter     bool
	Reachable bool
	Current   bool // it takes entries as they come
	Index     uint64
}

// Members lists the group's nodes by address.
func (l *Leadership) Members() []Member {
	list, _ := ask(l.s, l.s.members)
	return list
}

func (s *session) members() (list []Member) {
	progress := s.raft.Status().Progress
	for _, address := range slices.Sorted(slices.Values(s.applied.get().Members.all())) {
		p, self := progress[idOf(address)], address == s.cfg.Address
		reachable := self || time.Since(s.heard[idOf(address)]) < absentAfter
		list = append(list, Member{
			Address: address, Leader: self, Voter: !p.IsLearner, Index: p.Match,
			Reachable: reachable, Current: reachable && p.State == tracker.StateReplicate,
		})
	}
	return list
}

// Add makes the running node at address a member. It gets a vote once it has caught up.
func (l *Leadership) Add(ctx context.Context, address string) error {
	if slices.Contains(l.s.Members(), address) {
		return nil
	}
	l.admitting.Lock()
	defer l.admitting.Unlock()
	asking, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	theirs, err := l.s.askStanding(asking, address, question{})
	switch {
	case err != nil:
		return fmt.Errorf("%w: start the collector at %s first: %w", ErrRefused, address, err)
	case !theirs.Meta.blank() && theirs.Meta.Group != l.s.applied.get().Group:
		return fmt.Errorf("%w: %s: %w; start it on an empty directory, with --peers", ErrRefused, address, errForeign)
	case !slices.Contains(theirs.Peers, address):
		return fmt.Errorf("%w: that node does not go by the address %s; use one from its --peers", ErrRefused, address)
	case l.s.cfg.Formats.shared(map[string]standing{address: theirs}) < l.Format():
		return fmt.Errorf("%w: %s runs a version of dropsight that cannot read the data, which is in format %d; upgrade it first", ErrRefused, address, l.Format())
	}
	return l.change(l.ctx, raftpb.ConfChangeAddLearnerNode, address)
}

// Remove takes a node out of the group. A leader that is to go hands over and returns ErrNotLeader.
func (l *Leadership) Remove(ctx context.Context, address string) error {
	list := l.Members()
	if !slices.ContainsFunc(list, func(m Member) bool { return m.Address == address }) {
		return fmt.Errorf("%w: %s is not a member", ErrRefused, address)
	}
	voters, reachable := 0, 0
	for _, m := range list {
		if m.Voter && m.Address != address {
			if voters++; m.Reachable {
				reachable++
			}
		}
	}
	if reachable <= voters/2 {
		return fmt.Errorf("%w: without %s, no majority of the members would be up", ErrRefused, address)
	}
	if address == l.s.cfg.Address {
		l.handOverToAny(ctx)
		return ErrNotLeader
	}
	return l.change(ctx, raftpb.ConfChangeRemoveNode, address)
}

// change returns once a change of members has been applied.
// Raft takes one at a time, and turns any other into an empty entry, so it is tried until it shows.
func (l *Leadership) change(ctx context.Context, kind raftpb.ConfChangeType, address string) error {
	for {
		now := l.s.applied.get().Members
		member, learner := slices.Contains(now.all(), address), slices.Contains(now.Learners, address)
		due := map[raftpb.ConfChangeType]bool{
			raftpb.ConfChangeAddLearnerNode: !member, raftpb.ConfChangeAddNode: learner, raftpb.ConfChangeRemoveNode: member,
		}
		if !due[kind] {
			return nil
		}
		index, err := l.propose(ctx, func() error {
			if !slices.Equal(l.s.applied.get().Members.all(), now.all()) {
				return l.s.raft.Propose(nil) // overtaken by another change: look again
			}
			return l.s.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: new(idOf(address)), Context: []byte(address)})
		})
		if err != nil {
			return err
		}
		if l.WaitApplied(ctx, index) != nil {
			return ErrDeposed
		}
	}
}

func (l *Leadership) promoteLearners() {
	for ; l.ctx.Err() == nil; clock.Sleep(l.ctx, 200*time.Millisecond) {
		if len(l.s.applied.get().Members.Learners) == 0 {
			continue
		}
		target := l.s.applied.get().Applied.Index
		clock.Sleep(l.ctx, 100*time.Millisecond)
		for _, m := range l.Members() {
			if !m.Voter && m.Current && m.Index >= target {
				_ = l.change(l.ctx, raftpb.ConfChangeAddNode, m.Address) // tried again on the next round
			}
		}
	}
}

// changeMembers runs in the loop.
func (s *session) changeMembers(changes []*raftpb.ConfChange, now members) {
	s.know(now.all()...)
	for _, change := range changes {
		s.raft.ApplyConfChange(change)
	}
	s.cfg.Log.Info("members changed", "voters", now.Voters, "catching_up", now.Learners)
	s.noteMembership(s.applied.get())
}

func (s *session) noteMembership(m meta) {
	switch {
	case m.Members.has(s.cfg.Address):
		s.setTrouble("")
	case m.Owner == s.cfg.Address:
		s.setTrouble("it was removed from its group. Stop it for good, or run: dropsight members add " + s.cfg.Address)
	default:
		s.setTrouble("no leader has sent it the data yet. If it is not a member, run: dropsight members add " + s.cfg.Address)
	}
}

// Role is the word for the member in api.CollectorStatus.
func (m Member) Role() string {
	switch {
	case m.Leader:
		return "leader"
	case !m.Reachable:
		return "unreachable"
	case m.Voter && m.Current:
		return "follower"
	}
	return "catching-up"
}
