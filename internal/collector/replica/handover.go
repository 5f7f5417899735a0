package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"dropsight/internal/clock"
)

// handOverTimeout bounds how long a leader waits for a successor. Raft gives a transfer up after one election timeout.
const handOverTimeout = 500 * time.Millisecond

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
	s.observe(waited)
}

// relieves reports whether a node's disk is clearly faster than a strained leader's. Releases up to 0.3.0 give no delay.
func (a standing) relieves(leader standing) bool {
	return a.Strain < atEase || a.Delay > 0 && a.Delay < leader.Delay/2
}

// watchDisk hands over once this node's disk is slow and another's is faster. Every answer waits for the leader's.
func (l *Leadership) watchDisk() {
	for s := l.s; clock.Sleep(l.ctx, handOverTimeout); {
		own, _ := ask(s, func() standing { return s.answer(question{}) })
		if own.Strain < tooStrained {
			continue
		}
		successors := l.successors()
		answers, _ := s.askAll(successors, question{})
		for _, address := range successors {
			if a, answered := answers[address]; answered && a.relieves(own) {
				s.cfg.Log.Warn("handing over, because this node's disk is slow", "to", address)
				if err := l.HandOver(l.ctx, address); err != nil && !errors.Is(err, ErrRefused) {
					s.post(func() { l.standDown(anyVoter) }) // the follower's disk is too slow to catch up in the time that Raft allows
				}
				break
			}
		}
	}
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

// HandOver passes the lead to the follower at address, which spares the group a timeout. It returns nil once the term has ended.
// Commands are refused meanwhile, for half a second at most.
func (l *Leadership) HandOver(ctx context.Context, address string) error {
	s := l.s
	if !slices.Contains(l.successors(), address) {
		return fmt.Errorf("%w: %s is not a follower that is up to date", ErrRefused, address)
	}
	s.post(func() {
		if s.leadership == l {
			s.raft.TransferLeader(idOf(address))
		}
	})
	// The successor may need this node's vote, so wait until it has won. ctx may end with the term.
	for began := time.Now(); time.Since(began) < handOverTimeout && clock.Sleep(s.ctx, tick); {
		if ended := l.ctx.Err() != nil; ended && s.leader.Load() != nil || !ended && ctx.Err() != nil {
			break
		}
	}
	if l.ctx.Err() == nil {
		return fmt.Errorf("%s did not take over", address)
	}
	return nil
}

func (l *Leadership) handOverToAny(ctx context.Context) {
	if successors := l.successors(); len(successors) > 0 {
		_ = l.HandOver(ctx, successors[0]) // otherwise an election follows, or the caller asks again
	}
}
