package engine

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// Half of node 0's five-tuples take a leg that is dead both ways, and whose gateway has never answered.
func TestALegThatIsDeadFromTheStartGivesEvidence(t *testing.T) {
	t.Parallel()
	n := newNet(1, 4)
	nd := n.nodes[0]
	nd.counters = func(c *Check) { c.Gateway = "the gateway of eth0 answers no ARP or neighbour discovery" }
	n.cut(func(from, to int, out *wire.Outgoing) bool { return (from == 0 || to == 0) && out.Tuple.SrcPort%2 == 0 })
	n.run(10 * time.Second)
	if len(nd.found.Hits) == 0 || !slices.Contains(nd.causes(), api.HostRoute) || nd.Unseen() == "" {
		t.Errorf("%d hits, causes %v, unseen %q", len(nd.found.Hits), nd.causes(), nd.Unseen())
	}
	if all, _ := n.hits(api.Loss); len(all) > len(nd.found.Hits) {
		t.Error("probes that its kernel discards are reported lost")
	}
}

func TestABusyHostReportsANearlyTotalLoss(t *testing.T) {
	t.Parallel()
	n := newNet(1, 4)
	nd := n.nodes[0]
	n.cut(func(_, to int, _ *wire.Outgoing) bool { return to == 0 && n.random.IntN(1000) >= 4 })
	nd.stutter(40, 80*time.Millisecond, 200*time.Millisecond, false)
	if len(nd.found.Hits) == 0 {
		t.Errorf("no hits, and causes %v", nd.causes())
	}
}
