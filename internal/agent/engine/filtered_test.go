package engine

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestUnansweredVisitsSayWhetherOnlyMessagesAreLost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lost func(n *testNet, out *wire.Outgoing) bool
		want bool
	}{
		"a filter":            {func(n *testNet, out *wire.Outgoing) bool { return !isProbe(out) || n.random.IntN(100) == 0 }, true},
		"a dead link":         {func(*testNet, *wire.Outgoing) bool { return true }, false},
		"heavy loss":          {func(n *testNet, _ *wire.Outgoing) bool { return n.random.IntN(20) > 0 }, false},
		"most paths are dead": {func(_ *testNet, out *wire.Outgoing) bool { return out.Tuple.SrcPort%16 > 0 }, false},
	} {
		n := newNet(1, 4)
		n.cut(func(_, to int, out *wire.Outgoing) bool { return to == 0 && c.lost(n, out) })
		n.run(12 * time.Second)
		if got := slices.ContainsFunc(n.nodes[0].found.Unanswered, func(u api.Unanswered) bool { return u.OnlyProbes }); got != c.want {
			t.Errorf("%s: the host says %v", name, got)
		}
	}
}
