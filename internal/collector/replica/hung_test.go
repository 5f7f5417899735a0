package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"dropsight/internal/collector/store/kv"
)

// hasRole waits until a leader gives a node that role.
func (g *group) hasRole(n *testNode, role string) {
	g.Helper()
	g.eventually("it shows as "+role, func() bool {
		return slices.ContainsFunc(g.leader().leadership.Load().Members(), func(m Member) bool {
			return m.Address == n.address && m.Role() == role
		})
	})
}

// hangPastDeadline holds up a node's writes to a file until release.
func (g *group) hangPastDeadline(n *testNode, name string) (release func()) {
	s := n.node.Load().current.Load()
	db := map[string]*kv.DB{stateFile: s.state, logFile: s.log.db}[name]
	hung, works := make(chan struct{}), make(chan struct{})
	release = sync.OnceFunc(func() { close(works) })
	g.Cleanup(release)
	go func() { _ = db.Update(func(*kv.Tx) error { close(hung); <-works; return errors.ErrUnsupported }) }()
	<-hung
	g.eventually("a write is acknowledged", func() bool { return slices.ContainsFunc(g.nodes, g.tryWrite) })
	g.eventually("the deadline passes", func() bool {
		s.waits.age(diskDeadline)
		return strings.HasSuffix(fmt.Sprint(s.waits.hung()), name)
	})
	return release
}

func TestANodeWhoseWriteHangsWithdrawsAndSaysWhy(t *testing.T) {
	t.Parallel()
	for name, role := range map[string]string{stateFile: "catching-up", logFile: "unreachable"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := running(t, 3)
			n := g.others(g.leader())[0]
			s, release := n.node.Load(), g.hangPastDeadline(n, name)

			g.waiting(n, "its disk has taken over")
			g.hasRole(n, role)
			if s.Ready() == nil {
				t.Error("it says that it is ready")
			}
			g.write(1)

			release()
			g.converge(g.nodes...)
			g.eventually("it is ready", func() bool { return s.Ready() == nil })
		})
	}
}

func TestAHungStateFileBesideADeadNodeStopsNoWrites(t *testing.T) {
	t.Parallel()
	for name, roles := range map[string]struct{ dead, hung int }{
		"two followers": {1, 2}, "the leader is dead": {0, 1}, "the leader hangs": {1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := running(t, 3)
			leader := g.leader()
			nodes := append([]*testNode{leader}, g.others(leader)...)
			hung, sound := nodes[roles.hung], nodes[3-roles.dead-roles.hung]
			sound.cut.Store(roles.dead == 0) // so that only the hung node has every entry
			release := g.hangPastDeadline(hung, stateFile)
			g.stop(nodes[roles.dead])
			sound.cut.Store(false)
			for range 3 {
				g.eventually("the sound node acknowledges a write", func() bool { return g.tryWrite(sound) })
			}
			release()
			g.converge(hung, sound)
		})
	}
}

func TestANodeWithdrawsOnceEntriesForAHungStateFileFillItsLog(t *testing.T) {
	s := session{Node: &Node{}, files: &files{log: &raftLog{}}}
	s.log.brimming.Store(true)
	if s.withdrawn() != nil {
		t.Error("it withdrew with a sound disk")
	}
	if s.waits.during(writingState, func() error { s.waits.age(diskDeadline); return s.withdrawn() }) == nil {
		t.Error("it takes more entries")
	}
}

func TestManySlowWritesAreNoHang(t *testing.T) {
	var d diskWaits
	for range 3 {
		if err := d.during("write", func() error { d.age(diskDeadline - diskPoll); return d.hung() }); err != nil {
			t.Fatal(err)
		}
	}
}
