package replica

import "testing"

func TestTheFormatRisesOnlyWithTheLastNode(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	format := func(n *testNode) int {
		if s := n.node.Load().current.Load(); s != nil {
			return s.applied.get().Format
		}
		return 0
	}
	upgraded := map[*testNode]bool{}
	for range g.nodes {
		n := g.leader()
		if upgraded[n] || format(n) != 1 {
			t.Fatalf("%s leads, with data of format %d, while an old node is up", n.address, format(n))
		}
		g.must(n.halt()) // it hands over, perhaps to a new node
		n.leadership.Store(nil)
		cfg := g.config(n, g.nodes)
		cfg.Formats.Newest, upgraded[n] = 2, true
		g.launch(n, cfg)
		g.write(3)
		g.converge(g.nodes...)
	}
	for _, n := range g.nodes {
		if format(n) != 2 {
			t.Errorf("%s has data of format %d", n.address, format(n))
		}
	}
}
