package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"dropsight/internal/clock"
)

// rollCallWait is how long the members get to show, by saving an entry, that a change is safe.
const rollCallWait = 4 * time.Second

// ErrRefused marks a change of members that would not be safe, or makes no sense.
var ErrRefused = errors.New("refused")

// Add makes the running node at address a member. It gets a vote once it has caught up.
func (l *Leadership) Add(ctx context.Context, address string) error {
	l.adding.Store(address, time.Now())
	return l.exclusively(ctx, func() error {
		if l.s.applied.get().Members.has(address) {
			return nil
		}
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
		return l.change(ctx, change{raftpb.ConfChangeAddLearnerNode, address})
	})
}

// Remove takes a node out of the group. A leader that is to go hands over and returns ErrNotLeader.
func (l *Leadership) Remove(ctx context.Context, address string) error {
	began := time.Now()
	// A node that was added a moment ago may be about to get its vote.
	for len(without(l.s.applied.get().Members.Learners, address)) > 0 && time.Since(began) < rollCallWait {
		if !clock.Sleep(ctx, 5*tick) {
			return ctx.Err()
		}
	}
	return l.exclusively(ctx, func() error {
		if !l.s.applied.get().Members.has(address) {
			return fmt.Errorf("%w: %s is not a member", ErrRefused, address)
		}
		if added, ok := l.adding.Load(address); ok && added.(time.Time).After(began) {
			return fmt.Errorf("%w: a later command has asked to add %s", ErrRefused, address)
		}
		return l.change(ctx, change{raftpb.ConfChangeRemoveNode, address})
	})
}

func (l *Leadership) promoteLearners() {
	for ; l.ctx.Err() == nil; clock.Sleep(l.ctx, 200*time.Millisecond) {
		if len(l.s.applied.get().Members.Learners) == 0 {
			continue
		}
		for _, m := range l.Members() {
			if m.Voter || !m.Current {
				continue
			}
			_ = l.exclusively(l.ctx, func() error { // tried again on the next round
				if !slices.Contains(l.s.applied.get().Members.Learners, m.Address) {
					return nil
				}
				return l.change(l.ctx, change{raftpb.ConfChangeAddNode, m.Address})
			})
		}
	}
}

// exclusively runs do if this node still leads, and keeps the members and the format from changing otherwise meanwhile.
func (l *Leadership) exclusively(ctx context.Context, do func() error) error {
	select {
	case l.changing <- struct{}{}:
		defer func() { <-l.changing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := l.Leads(ctx, 0); err != nil {
		return err
	}
	return do()
}

// change is one step of the members.
type change struct {
	kind    raftpb.ConfChangeType
	address string
}

// vet returns why a change is not safe, given which members have saved a fresh entry at index.
// A node that has done so holds all the data, and its disk works.
func (c change) vet(list []Member, index uint64) error {
	var subject Member
	var learner string
	voters, able := 0, 0
	for _, m := range list {
		if m.Address == c.address {
			subject, m.Voter = m, c.kind == raftpb.ConfChangeAddNode
		} else if !m.Voter {
			learner = m.Address
		}
		if m.Voter {
			if voters++; m.Index >= index {
				able++
			}
		}
	}
	holdsCopy := subject.Current || subject.Index >= index // even if it has since been silent for a moment
	switch {
	case c.kind == raftpb.ConfChangeAddNode && subject.Index < index:
		return fmt.Errorf("%w: %s has yet to catch up", ErrRefused, c.address)
	case able <= voters/2:
		return fmt.Errorf("%w: only %d of the %d members that would then vote are up, hold all the data and can save more, which is no majority", ErrRefused, able, voters)
	case c.kind == raftpb.ConfChangeRemoveNode && subject.Voter && holdsCopy && learner != "":
		return fmt.Errorf("%w: %s holds a copy of the data, and %s does not yet; wait until status shows that one as a follower, or remove it first", ErrRefused, c.address, learner)
	}
	return nil
}

// rollCall commits an empty entry, and waits until enough members have saved it for a change to be safe.
func (l *Leadership) rollCall(ctx context.Context, c change) error {
	waiting, cancel := context.WithTimeout(ctx, rollCallWait)
	defer cancel()
	index, err := l.propose(waiting, func() error { return l.s.raft.Propose(nil) })
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w: no majority of the members has saved anything for %v", ErrRefused, rollCallWait)
	} else if err == nil {
		for err = c.vet(l.Members(), index); err != nil && l.ctx.Err() == nil && clock.Sleep(waiting, tick); {
			err = c.vet(l.Members(), index)
		}
	}
	if l.ctx.Err() != nil {
		return ErrNotLeader
	}
	return cmp.Or(err, ctx.Err())
}

// change returns once c has been applied. Call it exclusively. Once c is proposed, only the end of the term ends the wait,
// so that the next change is vetted on its outcome.
func (l *Leadership) change(ctx context.Context, c change) error {
	// Raft turns a change into an empty entry until it has heard that the last is applied, so it is tried until it shows.
	for before := l.s.applied.get().Members; before.equal(l.s.applied.get().Members); {
		if err := l.rollCall(ctx, c); err != nil {
			return err
		}
		if c.address == l.s.cfg.Address {
			l.handOverToAny(ctx)
			return ErrNotLeader
		}
		index, err := l.propose(l.ctx, func() error {
			return l.s.raft.ProposeConfChange(&raftpb.ConfChange{Type: &c.kind, NodeId: new(idOf(c.address)), Context: []byte(c.address)})
		})
		if errors.Is(err, context.Canceled) || err == nil && l.WaitApplied(l.ctx, index) != nil {
			return ErrDeposed
		} else if err != nil {
			return err
		}
	}
	return nil
}
