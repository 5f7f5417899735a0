package replica

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"dropsight/internal/collector/store/kv"
)

// hangDisk keeps a node from saving entries until the test ends.
func (g *group) hangDisk(n *testNode) {
	hung := make(chan struct{})
	go func() {
		_ = n.node.Load().current.Load().log.db.Update(func(*kv.Tx) error { close(hung); <-g.Context().Done(); return errors.ErrUnsupported })
	}()
	<-hung
}

func TestNoCopyIsRemovedWhileANewNodeHasNone(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3)
	newcomer := g.nodes[2]
	g.start(g.nodes[:2], g.nodes[:2]...)
	g.write(1)
	g.intercept(func(_ *testNode, _ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == pathSnapshot && r.Host == newcomer.address {
			panic(http.ErrAbortHandler)
		}
	})
	g.start(g.nodes, newcomer)
	g.operate((*Leadership).Add, newcomer)
	var leaving *testNode
	var err error
	g.eventually("a leader lasts until it has answered", func() bool {
		leader := g.leader()
		l := leader.leadership.Load()
		if l == nil {
			return false
		}
		leaving = g.others(leader)[0]
		err = l.Remove(t.Context(), leaving.address)
		return !errors.Is(err, ErrNotLeader)
	})
	if !errors.Is(err, ErrRefused) {
		t.Fatalf("leaving one copy: %v", err)
	}
	g.mute(nil)
	g.operate((*Leadership).Remove, leaving)
	g.voters(2)
}

func TestACopyThatAnsweredTheRollCallStaysThroughAMomentOfSilence(t *testing.T) {
	const index = 9
	list := []Member{
		{Address: "leader", Voter: true, Current: true, Index: index},
		{Address: "leaving", Voter: true, Index: index},
		{Address: "newcomer"},
	}
	removal := change{raftpb.ConfChangeRemoveNode, "leaving"}
	if err := removal.vet(list, index); !errors.Is(err, ErrRefused) {
		t.Errorf("leaving one copy: %v", err)
	}
	list[1].Index--
	if err := removal.vet(list, index); err != nil {
		t.Errorf("removing a node that is down: %v", err)
	}
}

// The removal waits for a newcomer that gets no data.
func TestARemovalThatWaitsUndoesNoLaterAdd(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4)
	newcomer := g.nodes[3]
	g.start(g.nodes[:3], g.nodes[:3]...)
	g.write(1)
	g.intercept(func(_ *testNode, _ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == pathSnapshot && r.Host == newcomer.address {
			panic(http.ErrAbortHandler)
		}
	})
	g.start(g.nodes, newcomer)
	g.operate((*Leadership).Add, newcomer)
	leader := g.leader()
	l, kept := leader.leadership.Load(), g.others(leader)[0]
	var adding sync.WaitGroup
	adding.Go(func() {
		time.Sleep(rollCallWait / 4)
		_ = l.Add(t.Context(), kept.address) // it fails only if the term ends, and then so does the removal
		g.mute(nil)
	})
	if l.Remove(t.Context(), kept.address) == nil {
		t.Error("the node is removed")
	}
	adding.Wait()
	g.voters(4)
}

func TestNoNodeIsRemovedBesideOneThatCannotSave(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	l, followers := g.leader().leadership.Load(), g.others(g.leader())
	g.hangDisk(followers[0])
	if err := l.Remove(t.Context(), followers[1].address); err == nil {
		t.Fatal("the group was left without a majority that can save")
	}
	g.eventually("the node is no follower", func() bool {
		return slices.ContainsFunc(g.leader().leadership.Load().Members(), func(m Member) bool {
			return m.Address == followers[0].address && m.Role() == "catching-up"
		})
	})
	g.operate((*Leadership).Remove, followers[0])
	g.write(1)
}

func TestRemovalsAtOnceAreVettedInTurn(t *testing.T) {
	t.Parallel()
	g := running(t, 5)
	l, followers := g.leader().leadership.Load(), g.others(g.leader())
	g.stop(followers[0])
	var removed atomic.Int32
	var removing sync.WaitGroup
	for _, n := range followers[1:] {
		removing.Go(func() {
			if l.Remove(t.Context(), n.address) == nil {
				removed.Add(1)
			}
		})
	}
	if removing.Wait(); removed.Load() > 2 {
		t.Fatal("all were removed")
	}
	g.write(1)
}

func TestALeaderThatIsCutOffConfirmsNoMember(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	old := g.leader()
	old.cut.Store(true)
	if err := old.leadership.Load().Add(t.Context(), g.others(old)[0].address); !errors.Is(err, ErrNotLeader) {
		t.Error(err)
	}
}

func TestVet(t *testing.T) {
	const add, remove = raftpb.ConfChangeAddNode, raftpb.ConfChangeRemoveNode
	// The first member is the subject. Capitals have saved the entry; v votes, and l learns.
	for _, c := range []struct {
		kind    raftpb.ConfChangeType
		members string
		safe    bool
	}{
		{remove, "VVV", true}, {remove, "vVV", true}, {remove, "VVv", false}, {remove, "VV", true}, {remove, "V", false},
		{remove, "VVVl", false}, {remove, "vVVl", true}, {remove, "lVV", true}, {remove, "VVVVv", true}, {remove, "VVVvv", false},
		{add, "LV", true}, {add, "lVVV", false}, {add, "LVVv", true}, {add, "LVvv", false},
	} {
		var list []Member
		for i, letter := range c.members {
			m := Member{Address: modelNames[i], Voter: letter == 'V' || letter == 'v'}
			if m.Current = letter < 'a'; m.Current {
				m.Index = 1
			}
			list = append(list, m)
		}
		if err := (change{c.kind, modelNames[0]}).vet(list, 1); err == nil != c.safe {
			t.Errorf("%v in %s: %v", c.kind, c.members, err)
		}
	}
}
