package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"dropsight/internal/clock"
)

// Raft keeps a leader whose heartbeats are answered, whether or not its entries arrive. And the followers of one
// that steps down still wait out their timeout. So a leader resigns by itself, and names a successor.
const (
	// unheardTicks is how long a leader goes on at most without a word from a majority.
	unheardTicks = electionTicks + 10
	// stallAfter is how long it goes on while it commits nothing, and no majority gets any nearer to a commit.
	stallAfter = 4 * time.Second
	stallPoll  = 250 * time.Millisecond
	// abstainFor is how long it then leaves elections to the others. With the longest log, it would win them.
	abstainFor = 2 * time.Second
	// anyVoter is an index that every voter lacks.
	anyVoter = math.MaxUint64
)

// contact is what a leader last heard from a node.
type contact struct {
	tick  int
	saved uint64
}

// hear runs in the loop.
func (l *Leadership) hear(m *raftpb.Message) {
	c := l.contacts[m.GetFrom()]
	if c.tick = l.ticks; m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
		c.saved = max(c.saved, m.GetIndex())
	}
	l.contacts[m.GetFrom()] = c
}

// checkContact runs in the loop, after each of Raft's ticks.
func (l *Leadership) checkContact() {
	voters, heard := l.s.applied.get().Members.Voters, 0
	for _, address := range voters {
		if address == l.s.cfg.Address || l.ticks-l.contacts[idOf(address)].tick < unheardTicks {
			heard++
		}
	}
	if heard <= len(voters)/2 || l.s.raft.BasicStatus().RaftState != raft.StateLeader {
		l.s.cfg.Log.Info("stepping down, because this node has lost touch with a majority", "heard", heard, "of", len(voters))
		l.resign(anyVoter)
	}
}

// resign ends the term. Of the voters that lack the entry at index, it tells the one that has saved the most to stand at once.
// It runs in the loop.
func (l *Leadership) resign(index uint64) {
	s := l.s
	if s.endLeadership(); s.raft.BasicStatus().RaftState == raft.StateLeader {
		s.adoptTerm(l.term + 1)
	}
	var successor uint64
	var best contact
	for _, id := range idsOf(without(s.applied.get().Members.Voters, s.cfg.Address)) {
		if c := l.contacts[id]; c.saved < index && (c.saved > best.saved || c.saved == best.saved && c.tick > best.tick) {
			successor, best = id, c
		}
	}
	s.send(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(idOf(s.cfg.Address)), To: &successor, Term: &l.term})
}

// standDown resigns, unless the term has ended, and leaves the next election to the others. It runs in the loop.
func (l *Leadership) standDown(index uint64) {
	if l.s.leadership == l {
		l.s.abstaining = time.Now().Add(abstainFor)
		l.resign(index)
	}
}

// headway is how near a voter has come to saving the entries that wait.
type headway struct {
	saved   uint64
	arrived int64
	at      time.Time // when it last came nearer
}

// update reports whether the voter still counts as getting nearer. a is nil if it did not answer.
// A slow link and a slow disk both do, and a transfer that keeps starting over does not.
func (h *headway) update(p tracker.Progress, a *standing, target uint64, now time.Time) bool {
	nearer := h.at.IsZero() || p.Match >= target || p.Match > h.saved || p.State == tracker.StateSnapshot
	if h.saved = p.Match; a != nil {
		// Releases up to 0.3.0 do not say what has arrived.
		nearer = nearer || a.Arrived == nil || *a.Arrived > h.arrived || a.Saving > 0 && a.Saving < applyStall
		if a.Arrived != nil {
			h.arrived = max(h.arrived, *a.Arrived)
		}
	}
	if nearer {
		h.at = now
	}
	return now.Sub(h.at) < stallAfter
}

// watchCommits resigns once entries wait, and no majority gets any nearer to saving them.
func (l *Leadership) watchCommits() {
	var commit, target uint64
	var headways map[string]headway
	for s := l.s; clock.Sleep(l.ctx, stallPoll); {
		var last uint64
		status, ok := ask(s, func() raft.Status { last = s.last.Index; return s.raft.Status() })
		if !ok {
			return
		}
		voters := s.applied.get().Members.Voters
		if status.GetCommit() != commit || target <= commit || len(voters) == 1 {
			commit, target, headways = status.GetCommit(), last, map[string]headway{}
			continue
		}
		answers, _ := s.askAll(without(voters, s.cfg.Address), question{})
		answers[s.cfg.Address] = standing{Saving: s.saves.busyFor(), Arrived: new(int64)}
		nearing := 0
		for _, address := range voters {
			var answer *standing
			if a, answered := answers[address]; answered {
				answer = &a
			}
			h := headways[address]
			if h.update(status.Progress[idOf(address)], answer, target, time.Now()) {
				nearing++
			}
			headways[address] = h
		}
		if nearing > len(voters)/2 {
			continue
		}
		stalled := commit
		s.post(func() {
			if s.leadership == l && s.raft.BasicStatus().GetCommit() == stalled {
				s.cfg.Log.Warn("stepping down, because no majority saves this node's entries; check the path to the others, its MTU, and their disks")
				l.standDown(stalled + 1) // those that have more are on this node's side of the fault
			}
		})
	}
}
