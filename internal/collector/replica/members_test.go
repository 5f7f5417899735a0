package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/collector/store/kv"
)

func (g *group) voters(want int) {
	g.Helper()
	g.eventually("all members vote", func() bool {
		list := g.leader().leadership.Load().Members()
		return len(list) == want && !slices.ContainsFunc(list, func(m Member) bool { return !m.Voter })
	})
}

func TestGrowFromOneToThreeToFive(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 5)
	first := g.nodes[0]
	g.start(nil, first)
	g.write(2)
	g.stop(first)
	rollBack := g.remember(first)
	g.start(nil, first)
	for _, size := range []int{3, 5} {
		joining := g.nodes[size-2 : size]
		g.start(g.nodes[:size], joining...)
		for _, n := range joining {
			g.operate((*Leadership).Add, n)
		}
		g.voters(size)
		g.write(2)
	}

	// Its disk now says that it stands alone.
	g.stop(first)
	g.write(2)
	rollBack()
	g.start(g.nodes, first)
	g.converge(g.nodes...)
	g.stop(g.nodes[1:3]...)
	g.write(1)
}

func TestReplaceADeadNodeAndThenTheLeader(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4)
	g.start(g.nodes[:3], g.nodes[:3]...)
	g.write(2)
	g.converge(g.nodes[:3]...)
	g.stop(g.nodes[0])
	g.write(1)
	g.eventually("removing a second node is refused", func() bool {
		list := g.leader().leadership.Load().Members()
		return slices.ContainsFunc(list, func(m Member) bool { return m.Address == g.nodes[0].address && !m.Reachable })
	})
	l := g.leader().leadership.Load()
	if err := l.Remove(t.Context(), g.nodes[1].address); !errors.Is(err, ErrRefused) {
		t.Fatalf("removing one of the two that are up: %v", err)
	}
	if err := l.Add(t.Context(), g.nodes[3].address); !errors.Is(err, ErrRefused) {
		t.Fatalf("adding a node that is not running: %v", err)
	}
	g.operate((*Leadership).Remove, g.nodes[0])
	g.start(g.nodes[1:], g.nodes[3])
	g.operate((*Leadership).Add, g.nodes[3])
	g.voters(3)
	g.converge(g.nodes[1:]...)

	leaving := g.leader()
	g.operate((*Leadership).Remove, leaving)
	g.voters(2)
	g.stop(leaving)
	g.write(1)
}

func TestALeaderThatStopsHandsOver(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	old := g.leader()
	g.must(old.halt())
	old.halt = nil
	g.write(1)
	g.converge(g.others(old)...)
}

func TestRestoreMakesANewGroup(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	var backup bytes.Buffer
	g.must(g.leader().leadership.Load().Read(t.Context(), func(tx *kv.Tx) error { _, err := tx.WriteTo(&backup); return err }))
	g.stop(g.nodes...)
	restored, stale := g.nodes[1], g.nodes[2]
	restore := func(data []byte, format int) error {
		return Restore(restored.dir, bytes.NewReader(data), Formats{format, format}, func(*kv.Tx, string) error { return nil })
	}
	if err := restore(backup.Bytes(), 1); err == nil || !strings.Contains(err.Error(), "empty directory") {
		t.Fatalf("restoring over data: %v", err)
	}
	g.must(errors.Join(os.RemoveAll(g.nodes[0].dir), os.RemoveAll(restored.dir)))
	if restore(backup.Bytes()[:8200], 1) == nil || restore(backup.Bytes(), 2) == nil {
		t.Fatal("a cut backup, or one in another format, was restored")
	}
	g.must(restore(backup.Bytes(), 1))

	g.start(g.nodes, g.nodes...)
	g.waiting(restored, "another group")
	g.stop(stale)
	g.must(os.RemoveAll(stale.dir))
	g.start(g.nodes, stale)
	g.write(1)
	g.converge(g.nodes...)
}

// editMeta changes what a stopped node's state file says of itself.
func (g *group) editMeta(n *testNode, edit func(*meta)) {
	db, err := kv.Open(filepath.Join(n.dir, stateFile))
	g.must(err)
	m, err := viewMeta(db)
	g.must(err)
	edit(&m)
	g.must(errors.Join(db.Update(m.write), db.Close()))
}

func TestALoneNodeThatWasReplacedDoesNotLeadAgain(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*group, *testNode){
		"as it was":       func(*group, *testNode) {},
		"without its log": func(g *group, n *testNode) { g.must(os.Remove(filepath.Join(n.dir, logFile))) },
		"left by 0.3.0":   func(g *group, n *testNode) { g.editMeta(n, func(m *meta) { m.Owner = "" }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 2)
			old, successor := g.nodes[0], g.nodes[1]
			g.start(nil, old)
			g.write(1)
			g.start(g.nodes, successor)
			g.operate((*Leadership).Add, successor)
			g.voters(2)
			g.operate((*Leadership).Remove, old)
			g.eventually("the node learns of it", func() bool { return !slices.Contains(old.node.Load().Members(), old.address) })
			g.stop(old)
			meanwhile(g, old)
			g.start(nil, old)
			g.waiting(old, "it was removed")
			if g.tryWrite(old) {
				t.Error("it acknowledged a write")
			}

			// The node that is left can still move, even to the other's address.
			g.write(1)
			g.stop(old, successor)
			old.dir = successor.dir
			g.start(nil, old)
			g.write(1)
			g.converge(old)
		})
	}
}
