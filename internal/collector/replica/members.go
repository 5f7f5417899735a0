package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// absentAfter is how long a node must be silent to count as unreachable.
	absentAfter = time.Second
	// markTicks is how often a leader notes its commit index. A node that lacks the mark before last is behind.
	markTicks = 250
)

// Member is a node as the leader sees it.
type Member struct {
	Address   string
	Leader    bool
	Voter     bool
	Reachable bool
	Current   bool   // it saves entries as they come, a few seconds late at most, and its disk does not hang
	Index     uint64 // of the last entry that it has saved
}

// Members lists the group's nodes by address.
func (l *Leadership) Members() []Member {
	list, _ := ask(l.s, l.members)
	return list
}

func (l *Leadership) members() (list []Member) {
	s := l.s
	progress, now := s.raft.Status().Progress, s.applied.get().Members
	for _, address := range slices.Sorted(slices.Values(now.all())) {
		p, self := progress[idOf(address)], address == s.cfg.Address
		reachable := self || time.Since(s.heard[idOf(address)]) < absentAfter
		sender := s.senders[idOf(address)]
		applying := reachable && (sender == nil || !sender.hung.Load())
		list = append(list, Member{
			Address: address, Leader: self, Voter: slices.Contains(now.Voters, address), Index: p.Match,
			Reachable: reachable, Current: applying && p.State == tracker.StateReplicate && p.Match >= l.marks[0],
		})
	}
	return list
}

// mark runs in the loop, at every tick.
func (l *Leadership) mark() {
	if l.ticks++; l.ticks%markTicks == 0 {
		l.marks = [2]uint64{l.marks[1], l.s.raft.BasicStatus().GetCommit()}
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
