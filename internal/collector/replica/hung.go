package replica

import (
	"context"
	"fmt"
	"sync"
	"time"

	"dropsight/internal/clock"
)

// A call to a disk cannot be cut short. So while one has taken over diskDeadline, the node serves nobody,
// and says why. Time is counted in polls, so a node that was itself paused does not blame its disk.
const (
	diskDeadline = 15 * time.Second
	diskPoll     = 250 * time.Millisecond
)

// writingState is the one call during which the log can still be saved.
const writingState = "write " + stateFile

// diskWaits are the calls to the disk that are under way. The zero value is ready.
type diskWaits struct {
	mu      sync.Mutex
	waited  map[string]time.Duration // by what the call does
	overdue error
	blocked bool // a call other than writingState is overdue
}

// during runs a call to the disk. No two calls with the same what may overlap.
func (d *diskWaits) during(what string, call func() error) error {
	d.update(func() { d.waited[what] = 0 })
	defer d.update(func() { delete(d.waited, what) })
	return call()
}

// age lets time pass for every call.
func (d *diskWaits) age(by time.Duration) {
	d.update(func() {
		for what := range d.waited {
			d.waited[what] += by
		}
	})
}

func (d *diskWaits) update(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.waited == nil {
		d.waited = map[string]time.Duration{}
	}
	change()
	d.overdue, d.blocked = nil, false
	for what, waited := range d.waited {
		if waited >= diskDeadline {
			d.overdue = fmt.Errorf("its disk has taken over %v to %s", diskDeadline, what)
			d.blocked = d.blocked || what != writingState
		}
	}
}

// hung returns nil unless a call is past the deadline.
func (d *diskWaits) hung() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.overdue
}

// withdrawn returns nil while the node can take part in Raft. The group may need its log for a majority,
// so that goes on beside a state file that hangs, until the entries that wait for it fill the log.
func (s *session) withdrawn() error {
	s.waits.mu.Lock()
	defer s.waits.mu.Unlock()
	if s.waits.blocked || s.log.brimming.Load() {
		return s.waits.overdue
	}
	return nil
}

// mayStand reports whether the node may ask for votes. One whose disk hangs does so only once no other has won:
// it may have the longest log, and then leads just long enough to hand that on. It runs in the loop.
func (s *session) mayStand() bool {
	return time.Now().After(s.abstaining) && (s.waits.hung() == nil || time.Since(s.led) > electionWait)
}

// Hung returns nil unless a call to this node's disk is past the deadline.
func (n *Node) Hung() error { return n.waits.hung() }

// watchWaits times the calls to the disk until ctx ends, and logs when it hangs and when it works again.
func (n *Node) watchWaits(ctx context.Context) {
	for wasHung := false; clock.Sleep(ctx, diskPoll); {
		n.waits.age(diskPoll)
		err := n.waits.hung()
		switch {
		case err != nil && !wasHung:
			n.cfg.Log.Warn("this node is waiting", "because", err)
		case err == nil && wasHung:
			n.cfg.Log.Info("this node's disk answers again")
		}
		wasHung = err != nil
	}
}
