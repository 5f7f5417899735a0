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

// Closers are filtered with the acks. However seldom a peer is visited, it must not vouch for a visit's time without a word of having heard it.
func TestAFilterOnMessagesLeavesNoVisitLookingLost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hosts    int
		rate     float64
		troubled bool
	}{
		"a large fleet":          {60, 300, false},
		"a low rate":             {4, 20, false},
		"peers that miss a tick": {60, 300, true},
	} {
		n := newNet(1, c.hosts)
		for _, nd := range n.nodes {
			nd.assign(c.rate, nd.plan.Keys...)
		}
		n.run(2 * time.Second)
		n.cut(func(from, to int, out *wire.Outgoing) bool { return (from == 0 || to == 0) && !isProbe(out) })
		for range 4 {
			for _, nd := range n.nodes[1:] {
				if c.troubled {
					nd.Deaf(nd.Now())
				}
			}
			n.run(4 * time.Second)
		}
		n.fate = nil
		n.run(5 * time.Second)
		visits := 0
		for _, nd := range n.nodes {
			for _, u := range nd.found.Unanswered {
				visits++
				peer := n.nodes[slices.Index(n.roster.Racks[0], u.Tuple.Dst)]
				from, by := u.At-nd.offset+peer.offset, max(u.At, u.Until).Add(api.HeardWithin)-nd.offset+peer.offset
				heard := slices.ContainsFunc(append(peer.Unheard(), peer.found.Unheard...), func(h api.Unheard) bool {
					return h.Src == nd.addr && h.At <= by && h.Until >= from
				})
				listened, spans := true, peer.tallies(from.Add(-time.Second), by, by.Add(time.Second), 0)[0].Heard
				for at := from; at < by; at = at.Add(tick) {
					listened = listened && covers(spans, at)
				}
				if listened && !heard {
					t.Errorf("%s: host %d has no word for %+v", name, peer.index, u)
				}
			}
		}
		if visits == 0 {
			t.Errorf("%s: no visit was given up on", name)
		}
	}
}
