package replica

import (
	"errors"
	"testing"
	"time"
)

func (n *testNode) format() int {
	if s := n.node.Load().current.Load(); s != nil {
		return s.applied.get().Format
	}
	return 0
}

// startReading starts nodes whose program reads formats up to newest.
func (g *group) startReading(newest int, peers []*testNode, nodes ...*testNode) {
	for _, n := range nodes {
		cfg := g.config(n, peers)
		cfg.Formats.Newest = newest
		g.launch(n, cfg)
	}
}

func (g *group) wantFormat(format int, nodes ...*testNode) {
	g.Helper()
	for _, n := range nodes {
		g.eventually("a node has the format that all read", func() bool { return n.format() == format })
	}
}

func TestTheFormatRisesOnlyWithTheLastNode(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	upgrade := func(newest int, n *testNode) {
		g.stop(n)
		g.startReading(newest, g.nodes, n)
		g.write(3)
		g.converge(g.nodes...)
	}
	upgrade(3, g.nodes[0])
	upgrade(3, g.nodes[1])

	// The old node is away, so a new one leads, and serves in the old format.
	old := g.nodes[2]
	g.stop(old)
	g.write(3)
	time.Sleep(2*upgradePoll + askTimeout)
	g.wantFormat(1, g.nodes[:2]...)
	g.wipe(old)
	g.start(g.nodes, old)
	g.converge(g.nodes...)
	time.Sleep(2 * upgradePoll)
	g.wantFormat(1, g.nodes...)

	upgrade(2, old)
	g.wantFormat(2, g.nodes...)
	upgrade(3, old)
	g.wantFormat(3, g.nodes...)
}

func TestANewGroupTakesTheFormatThatAllRead(t *testing.T) {
	t.Parallel()
	for old := range 3 {
		g := newGroup(t, 3)
		g.startReading(2, g.nodes, g.nodes[old])
		g.startReading(3, g.nodes, g.others(g.nodes[old])...)
		g.write(1)
		g.wantFormat(2, g.nodes...)
		g.stop(g.nodes...)
	}
}

func TestANodeThatCannotReadTheDataIsNotAdded(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 2)
	g.startReading(2, g.nodes[:1], g.nodes[0])
	g.start(g.nodes, g.nodes[1])
	g.waiting(g.nodes[1], "members add")
	if err := g.leader().leadership.Load().Add(t.Context(), g.nodes[1].address); !errors.Is(err, ErrRefused) {
		t.Fatal(err)
	}
}

func TestANodeWaitsWhileAnotherCannotReadWhatItWrites(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	upgrade := func(n *testNode, trustDisk bool) {
		cfg := g.config(n, g.nodes)
		cfg.Formats.Newest, cfg.LeastFormat, cfg.TrustDisk = 3, 2, trustDisk
		g.launch(n, cfg)
	}
	g.write(3)
	g.stop(g.nodes[0])
	upgrade(g.nodes[0], false)
	g.waiting(g.nodes[0], "cannot run beside this one")
	g.write(3)
	g.converge(g.nodes[1:]...)

	// With one member still away, the data rises only as far as it must.
	g.stop(g.nodes...)
	upgrade(g.nodes[0], true)
	upgrade(g.nodes[1], true)
	g.wantFormat(2, g.nodes[:2]...)
	g.write(3)
	upgrade(g.nodes[2], false)
	g.wantFormat(3, g.nodes...)
	g.converge(g.nodes...)
}
