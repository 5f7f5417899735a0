package engine

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// One sender's link uses up all of each receiver's invitations, unless they come back.
func TestASettledLinkLeavesTheFollowUpsToANewFault(t *testing.T) {
	t.Parallel()
	n := newNet(15, 3)
	reassign(func(a *api.Assignment) { a.FollowUp = 50 }, n.nodes...)
	standing := n.nodes[0].addr
	for _, nd := range n.nodes {
		nd.Settle(&api.Settled{Version: 2, Senders: []netip.Addr{standing}}, &n.roster)
	}
	n.cut(func(from, _ int, out *wire.Outgoing) bool {
		oneIn := [...]int{4, 60, 1 << 30}[from]
		return isProbe(out) && n.random.IntN(8*oneIn) == 0
	})
	n.run(20 * time.Second)
	n.drain()
	checkBooks(t, n)
	hits, _ := n.hits(api.Loss)
	news, followed := 0, 0
	for _, h := range hits {
		switch {
		case h.Tuple.Src == standing && h.FollowUp > 0:
			t.Fatalf("a loss on the settled link got a follow-up: %+v", h)
		case h.Tuple.Src != standing && !h.Retest:
			news, followed = news+1, followed+min(h.FollowUp, 1)
		}
	}
	if news < 20 || 10*followed < 8*news {
		t.Errorf("%d of the new fault's %d losses got follow-ups", followed, news)
	}
}

func TestLossesOnASettledLinkGetNoWarningAndFewTraces(t *testing.T) {
	t.Parallel()
	n := newNet(16, 3)
	standing := n.nodes[0].addr
	for _, nd := range n.nodes {
		nd.Settle(&api.Settled{Version: 2, Senders: []netip.Addr{standing}}, &n.roster)
	}
	n.cut(func(from, _ int, out *wire.Outgoing) bool { return isProbe(out) && from < 2 && n.random.IntN(400) == 0 })
	var warned, lost, traced [2]int // of the other sender, and of the settled one
	side := func(h api.Hit) int { return slices.Index([]netip.Addr{n.nodes[1].addr, standing}, h.Tuple.Src) }
	for range 20 {
		n.run(time.Second)
		for _, nd := range n.nodes {
			for _, h := range nd.Warnings() {
				warned[side(h)]++
			}
		}
	}
	n.drain()
	checkBooks(t, n)
	hits, _ := n.hits(api.Loss)
	for _, h := range hits {
		if lost[side(h)]++; h.Path != nil {
			traced[side(h)]++
		}
	}
	if warned[0] == 0 || warned[1] > 0 || 2*traced[0] < lost[0] || traced[1] == 0 || 4*traced[1] > lost[1] {
		t.Errorf("of %v losses, %v had warnings and %v traces", lost, warned, traced)
	}
}
