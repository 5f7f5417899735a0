package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"dropsight/internal/clock"
)

const (
	askTimeout = time.Second
	askPause   = 50 * time.Millisecond
	// quietStart is how long a node waits for the others before it says so in its log.
	quietStart = 2 * time.Second
)

// question asks a node for its standing, after it has moved up to Fence, a term.
type question struct {
	Group string `json:"group"`
	Fence uint64 `json:"fence"`
}

// standing is how far a node has got.
type standing struct {
	Meta   meta     `json:"meta"`
	Term   uint64   `json:"term"`
	Log    position `json:"log"`
	Change uint64   `json:"change"` // the index of the last change of members in its log
	Peers  []string `json:"peers"`
	Newest int      `json:"newest"` // of its program's Formats
	// Starting says that its own census is not over, so Peers are as fresh as its start.
	Starting bool `json:"starting"`
	// Witness says that Term and Log cover all that the node has ever told others, whatever became of its disk.
	Witness   bool          `json:"witness"`
	Strain    float64       `json:"strain"`    // of its disk: see pace
	Delay     time.Duration `json:"delay"`     // likewise
	Saving    time.Duration `json:"saving"`    // how long the write in hand has taken
	Arrived   *int64        `json:"arrived"`   // see session.arrived
	Receiving bool          `json:"receiving"` // a snapshot
}

// answer runs in the loop.
func (s *session) answer(q question) standing {
	m := s.applied.get()
	if q.Fence > 0 && (q.Group == m.Group || m.blank() && (s.promise == nil || s.promise.binds(q.Group))) {
		leading := s.raft.BasicStatus().RaftState == raft.StateLeader
		if s.adoptTerm(q.Fence); leading {
			s.standAgain()
		}
	}
	return standing{
		Meta: m, Term: s.raft.BasicStatus().GetTerm(), Log: s.last, Change: s.change, Peers: s.cfg.Peers, Newest: s.cfg.Formats.Newest,
		Starting: s.promise == nil, Witness: s.promise.keptBy(s.last), Strain: s.strain, Delay: s.delay(), Saving: s.saves.busyFor(),
		Arrived: new(s.arrived.Load()), Receiving: s.receiving.Load(),
	}
}

// rejoin learns the node's promise, without which it neither sends nor takes any Raft message.
// While its log falls short of the promise and nobody leads, it asks again:
// the entries in question may have been a leader's unsaved ones, which no disk has.
func (s *session) rejoin(settled bool) {
	for began := time.Now(); s.ctx.Err() == nil; clock.Sleep(s.ctx, askPause) {
		if settled {
			caughtUp, _ := ask(s, func() bool { return s.raft.BasicStatus().Lead != raft.None && s.promise.keptBy(s.last) })
			if time.Since(began) > quietStart || !s.meta.blank() {
				s.noteMembership(s.applied.get())
			}
			if caughtUp {
				return
			}
			if clock.Sleep(s.ctx, askTimeout); s.leader.Load() != nil {
				continue
			}
		}
		p, err := s.learnPromise(!settled)
		switch {
		case err == nil:
			settled, _ = ask(s, func() bool { s.settle(p); return true })
			s.trusting = s.trusting && !settled
		case !settled && time.Since(began) > quietStart && s.ctx.Err() == nil:
			s.setTrouble(err.Error())
			clock.Sleep(s.ctx, 4*askPause)
		}
	}
}

// settle runs in the loop.
func (s *session) settle(p promise) {
	first := s.promise == nil
	if s.promise.binds(p.Group) {
		p.Term = s.promise.Term // votes cast since then are on the disk
	}
	s.promise = &p
	s.adoptTerm(p.Term)
	if voters := s.applied.get().Members.Voters; first && slices.Equal(voters, []string{s.cfg.Address}) {
		_ = s.raft.Campaign()
	}
}

// learnPromise asks the others.
func (s *session) learnPromise(mayFence bool) (promise, error) {
	c, err := s.takeCensus(question{})
	switch {
	case err != nil:
		return promise{}, err
	case c.newest().blank():
		return promise{}, s.found(c)
	case !mayFence && !c.complete():
		return promise{}, c.shortfall()
	}
	return c.secure(func(fence question) (*census, error) {
		s.fenced = true
		return s.takeCensus(fence)
	})
}

// takeCensus fails unless enough nodes answer.
func (s *session) takeCensus(q question) (*census, error) {
	own, ok := ask(s, func() standing { return s.answer(question{}) })
	if !ok {
		return nil, ErrNotLeader
	}
	c := &census{self: s.cfg.Address, own: own}
	err := c.gather(func(addresses []string) (map[string]standing, map[string]error) { return s.askAll(addresses, q) })
	if m, ok := errors.AsType[misnamed](err); ok {
		own.Meta.Group = m.name
		return nil, s.rewrite(own.Meta)
	} else if err != nil {
		return nil, err
	}
	if err := refuseOlder(s.cfg.LeastFormat, c.answers); err != nil {
		return nil, err
	}
	founding := q.Fence == 0 && c.newest().blank() // found says what that lacks
	if !c.enough() && !founding {
		if !s.trusting {
			return nil, c.shortfall()
		}
		if aside := s.disk.setAside(); aside != "" {
			return nil, fmt.Errorf("%w. --trust-disk does not cover a node that has lost a file: if what %s held may go, move that away", c.shortfall(), aside)
		}
		s.cfg.Log.Warn("going on without enough of the other nodes, as --trust-disk allows", "unheard", c.unheard())
	}
	return c, nil
}

func (s *session) askAll(addresses []string, q question) (answers map[string]standing, failures map[string]error) {
	answers, failures = map[string]standing{}, map[string]error{}
	ctx, cancel := context.WithTimeout(s.ctx, askTimeout)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, address := range addresses {
		wg.Go(func() {
			answer, err := s.askStanding(ctx, address, q)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures[address] = err
			} else {
				answers[address] = answer
			}
		})
	}
	wg.Wait()
	return answers, failures
}

// found starts a new group if every node is blank. One node does so, and the others get its first snapshot.
// The error says why this session cannot take part.
func (s *session) found(c *census) error {
	for _, address := range slices.Sorted(maps.Keys(c.answers)) {
		if theirs := c.answers[address].Peers; !slices.Equal(theirs, s.cfg.Peers) {
			return fmt.Errorf("%s was started with other peers: %s", address, strings.Join(theirs, ","))
		}
	}
	if !c.complete() {
		return fmt.Errorf("a new group starts once all its nodes are up, and %w", c.shortfall())
	}
	if founder := s.cfg.Peers[0]; founder != s.cfg.Address {
		return fmt.Errorf("%s has yet to start the group", founder)
	}
	if len(s.cfg.Peers) > 1 && s.disk.has(stateFile+corruptSuffix) && !s.trusting {
		return fmt.Errorf("no node has a sound copy of the data: restore a backup, or remove %s to start afresh", s.disk.path(stateFile+corruptSuffix))
	}
	first := meta{Format: s.cfg.Formats.shared(c.answers), Group: rand.Text(), Applied: position{1, 1}, Members: members{Voters: s.cfg.Peers}}
	s.cfg.Log.Info("starting a new group", "nodes", s.cfg.Peers)
	return s.rewrite(first)
}

// rewrite ends the session, and has the next one start from another meta and a new census.
func (s *session) rewrite(m meta) error {
	s.fail(reopen{func() error {
		s.promise = nil
		return s.state.Update(m.write)
	}})
	return errReopen
}
