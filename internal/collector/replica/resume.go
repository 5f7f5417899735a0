package replica

// saved is what the process remembers of its last session. The node confirmed no entry beyond log, and voted in no term
// beyond term. So unlike a node that has just started, it can tell by itself whether its disk has lost anything.
type saved struct {
	group        string
	term, vote   uint64
	log, applied position
}

// noteSaved runs once the session's loop and workers have ended.
func (s *session) noteSaved() {
	m, status := s.applied.get(), s.raft.BasicStatus()
	s.saved = saved{group: m.Group, term: status.GetTerm(), vote: status.GetVote(), log: s.log.last(), applied: m.Applied}
}

// resume keeps the node's promise only if the files hold all that the last session saved. It runs before the loop.
func (s *session) resume() {
	if s.promise == nil {
		return
	}
	before := s.saved
	sameGroup := before.group == "" || before.group == s.meta.Group
	if !sameGroup || s.last.before(before.log) || s.meta.Applied.before(before.applied) {
		s.promise = nil
		return
	}
	if status := s.raft.BasicStatus(); status.GetTerm() != before.term || status.GetVote() != before.vote {
		s.promise.Term = max(s.promise.Term, before.term)
		s.adoptTerm(before.term)
	}
}
