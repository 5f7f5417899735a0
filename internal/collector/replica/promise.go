package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// promise bounds what a node may have told the others before it started, and since forgotten.
// The node behaves as if it remembered the worst: it has voted in Term, and its log reaches Log.
type promise struct {
	Term  uint64
	Log   position
	Group string // that the others are in; a blank node joins no other
}

// binds reports whether the node takes part in a group, going by the name in a request.
// A blank sender has none, and only ever replies.
func (p *promise) binds(group string) bool { return p != nil && (group == "" || group == p.Group) }

// keptBy reports whether a log that ends at last holds all that the node may have confirmed.
func (p *promise) keptBy(last position) bool { return p != nil && !last.before(p.Log) }

// allowsVote reports whether the node may back a candidate, itself included, whose log ends at last.
func (p *promise) allowsVote(term uint64, last position) bool {
	return p.keptBy(last) && term > p.Term
}

// allows applies allowsVote to requests for votes. A pre-vote binds nobody to a term, so only the log matters.
func (p *promise) allows(m *raftpb.Message) bool {
	last := position{m.GetLogTerm(), m.GetIndex()}
	switch m.GetType() {
	case raftpb.MsgPreVote:
		return p.keptBy(last)
	case raftpb.MsgVote:
		return p.allowsVote(m.GetTerm(), last)
	}
	return p != nil
}

// mayLeave vets a message to another node.
func (s *session) mayLeave(m *raftpb.Message) bool {
	if s.withdrawn() != nil {
		return false
	}
	if m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
		if told := (position{m.GetTerm(), m.GetIndex()}); s.confirmed.before(told) {
			s.confirmed = told
		}
	}
	return s.promise.allows(m) && (m.GetType() != raftpb.MsgPreVote || s.mayStand())
}

// receive vets a message from another node and gives it to Raft.
func (s *session) receive(m *raftpb.Message) {
	if !s.promise.allows(m) {
		return
	}
	if s.leadership != nil {
		s.leadership.hear(m)
	}
	status := s.raft.BasicStatus()
	switch m.GetType() {
	case raftpb.MsgPreVote:
		if m.GetFrom() == status.Lead && m.GetTerm() > status.GetTerm() {
			_ = s.raft.ForgetLeader() // it has stepped down, so there is no need to wait for it
		}
		// Hence no candidate is more than one term ahead of a majority, which rejoin relies on.
		s.adoptTerm(m.GetTerm() - 1)
	case raftpb.MsgHeartbeat:
		if m.GetTerm() >= status.GetTerm() && s.overrated(m, status) {
			s.cfg.Log.Warn("the leader remembers more of this node's log than the disk does; starting a new term")
			s.adoptTerm(m.GetTerm() + 1)
		}
	}
	_ = s.raft.Step(m) // Raft ignores what is out of date
	if status.RaftState == raft.StateLeader && (m.GetType() == raftpb.MsgAppResp || m.GetType() == raftpb.MsgPreVote) {
		s.standAgain()
	} else if s.outranks(m, status) {
		_ = s.raft.Campaign()
	}
}

// outranks reports whether a request for a vote shows an election to be stuck, and this node to be the one that can win it.
// It then stands again at once, which spares the group a second timeout.
func (s *session) outranks(m *raftpb.Message, own raft.BasicStatus) bool {
	theirs := position{m.GetLogTerm(), m.GetIndex()}
	switch {
	case m.GetType() == raftpb.MsgPreVote && own.RaftState == raft.StatePreCandidate:
		return theirs.before(s.last) // it stood too early for the other to back it
	case m.GetType() == raftpb.MsgVote && own.RaftState == raft.StateCandidate && m.GetTerm() == own.GetTerm():
		return theirs.before(s.last) || theirs == s.last && m.GetFrom() < own.ID // each has voted for itself
	}
	return false
}

// overrated reports whether a heartbeat commits entries that this node confirmed before it started, and may have lost.
// A leader never lowers its idea of a follower's log within a term, so the cure is a new term.
func (s *session) overrated(heartbeat *raftpb.Message, status raft.BasicStatus) bool {
	holds := func(p position) bool { return p.Term == heartbeat.GetTerm() && p.Index >= heartbeat.GetCommit() }
	return heartbeat.GetCommit() > status.GetCommit() && !holds(s.confirmed) && !holds(s.last)
}

// adoptTerm moves the node up to a term, as any message from that term would.
func (s *session) adoptTerm(term uint64) {
	if term > s.raft.BasicStatus().GetTerm() {
		_ = s.raft.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

// standAgain lets a leader that was deposed only for the sake of a new term take it without waiting.
func (s *session) standAgain() {
	if s.raft.BasicStatus().RaftState != raft.StateLeader {
		_ = s.raft.Campaign()
	}
}
