package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"dropsight/internal/clock"
)

const (
	// handOverTimeout bounds how long a leader waits for a successor that is silent.
	handOverTimeout = 500 * time.Millisecond
	// successorPatience is how long a successor gets to save the last entries, and then to save its vote.
	successorPatience = 2 * time.Second
)

// A disk's strain is the share of the last few seconds that it spent on writes to the log beyond their first slowWrite.
// Its delay is how long the write in hand had taken, on average over the moments that had one, so that idling does not pass for speed.
const (
	slowWrite    = 100 * time.Millisecond
	strainMemory = 3 * time.Second
	// A leader above tooStrained gives way to a follower below atEase, or with under half its delay. Under a load that strains all alike, it stays.
	tooStrained, atEase = 0.4, 0.1
	// applyStall is how long a leader waits for its state file before it hands over.
	applyStall = 10 * time.Second
)

// pace is a disk's recent past. Each field is a mean over ticks, which fades in strainMemory.
type pace struct {
	strain, busy float64
	waited       float64 // in nanoseconds
}

// observe takes one tick, at which the write in hand has taken that long: 0 if there is none.
func (p *pace) observe(waited time.Duration) {
	const weight = float64(tick) / float64(strainMemory)
	if p.strain *= 1 - weight; waited > slowWrite {
		p.strain += weight
	}
	if p.busy *= 1 - weight; waited > 0 {
		p.busy += weight
	}
	p.waited += (float64(waited) - p.waited) * weight
}

func (p *pace) delay() time.Duration {
	if p.busy < 1e-6 { // idle for long
		return 0
	}
	return time.Duration(p.waited / p.busy)
}

// trackStrain runs in the loop, at every tick.
func (s *session) trackStrain() {
	waited := s.saves.busyFor()
	if applying := s.applies.busyFor(); applying > applyStall {
		waited = max(waited, applying)
	}
	if s.waits.hung() != nil {
		waited = max(waited, diskDeadline)
	}
	s.observe(waited)
}

// relieves reports whether a node's disk is clearly faster than a strained leader's. Releases up to 0.3.0 give no delay.
func (a standing) relieves(leader standing) bool {
	return a.Strain < atEase || a.Delay > 0 && a.Delay < leader.Delay/2
}

// watchDisk hands over once this node's disk is slow and another's is faster. Every answer waits for the leader's.
func (l *Leadership) watchDisk() {
	unsuited := map[string]time.Time{} // until when
	for s := l.s; clock.Sleep(l.ctx, handOverTimeout); {
		own, _ := ask(s, func() standing { return s.answer(question{}) })
		if own.Strain < tooStrained {
			continue
		}
		successors := l.successors()
		answers, _ := s.askAll(successors, question{})
		for _, address := range successors {
			a, answered := answers[address]
			if !answered || !a.relieves(own) || own.bearable() && !l.suits(address, unsuited) {
				continue
			}
			s.cfg.Log.Warn("handing over, because this node's disk is slow", "to", address)
			if err := l.HandOver(l.ctx, address); err != nil && !errors.Is(err, ErrRefused) {
				s.post(func() { l.standDown(anyVoter) }) // the follower's disk is too slow to catch up in time
			}
			break
		}
	}
}

// HasSlowerDisk reports whether a follower's disk is so slow that, as leader, it would give way to this node.
func (l *Leadership) HasSlowerDisk(address string) bool {
	own, _ := ask(l.s, func() standing { return l.s.answer(question{}) })
	answers, _ := l.s.askAll([]string{address}, question{})
	return answers[address].Strain >= tooStrained && own.relieves(answers[address])
}

// bearable reports whether a slow disk costs less than a leader that cannot do all of its work.
func (a standing) bearable() bool {
	return a.Saving < successorPatience && a.Delay < successorPatience/2
}

// suits asks Node.Suits about a successor, unless that has lately said no.
func (l *Leadership) suits(address string, unsuited map[string]time.Time) bool {
	const askAgain = 5 * time.Second
	if time.Now().Before(unsuited[address]) {
		return false
	}
	if l.s.Suits == nil || l.s.Suits(l.ctx, address) {
		return true
	}
	unsuited[address] = time.Now().Add(askAgain)
	return false
}

// successors returns the followers that could take over at once, those that are furthest on first.
func (l *Leadership) successors() (addresses []string) {
	list := l.Members()
	slices.SortStableFunc(list, func(a, b Member) int { return cmp.Compare(b.Index, a.Index) })
	for _, m := range list {
		if m.Voter && m.Current && !m.Leader {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}

// HandOver passes the lead to the follower at address, which spares the group a timeout.
// It returns nil once the term has ended. Commands wait meanwhile, and go on if it fails.
func (l *Leadership) HandOver(ctx context.Context, address string) error {
	s := l.s
	l.handingOver.Lock()
	defer l.handingOver.Unlock()
	if !slices.Contains(l.successors(), address) {
		return fmt.Errorf("%w: %s is not a follower that is up to date", ErrRefused, address)
	}
	defer s.post(l.endTransfer)
	for began := time.Now(); time.Since(began) < successorPatience && ctx.Err() == nil; {
		heard, _ := ask(s, func() bool { return l.transferTo(idOf(address)) })
		if !heard || !clock.Sleep(l.ctx, tick) {
			break
		}
	}
	if l.ctx.Err() == nil {
		return fmt.Errorf("%s did not take over", address)
	}
	// The successor may need this node's vote, so wait until it has won. ctx may end with the term.
	for began := time.Now(); time.Since(began) < handOverTimeout && clock.Sleep(s.ctx, tick); {
		if s.leader.Load() != nil {
			break
		}
	}
	return nil
}

// transferTo holds commands back, and renews Raft's transfer, which lasts only one election timeout.
// It reports whether the term goes on and the successor still answers. It runs in the loop.
func (l *Leadership) transferTo(id uint64) bool {
	if l.s.leadership != l {
		return false
	}
	l.transferring = true
	l.s.raft.TransferLeader(id)
	return time.Since(l.s.heard[id]) < handOverTimeout
}

// endTransfer runs in the loop.
func (l *Leadership) endTransfer() {
	if l.s.leadership != l {
		return
	}
	l.s.raft.TransferLeader(idOf(l.s.cfg.Address)) // cancels the transfer
	l.transferring = false
	l.proposeGathered()
}

// transferCampaign is the context that Raft gives the requests for votes of a successor.
const transferCampaign = "CampaignTransfer"

// repeatVoteRequests keeps the voters from standing themselves while a successor saves its own vote.
// Each repeat restarts their election timeout. It runs in the loop, at every tick.
func (s *session) repeatVoteRequests() {
	if len(s.voteRequests) == 0 {
		return
	}
	status, saving := s.raft.BasicStatus(), s.saves.busyFor()
	s.voteRequests = slices.DeleteFunc(s.voteRequests, func(m *raftpb.Message) bool {
		return status.RaftState != raft.StateCandidate || m.GetTerm() != status.GetTerm()
	})
	if saving == 0 || saving > successorPatience {
		return
	}
	for _, m := range s.voteRequests {
		s.send(m)
	}
}

func (l *Leadership) handOverToAny(ctx context.Context) {
	if successors := l.successors(); len(successors) > 0 {
		_ = l.HandOver(ctx, successors[0]) // otherwise an election follows, or the caller asks again
	}
}
