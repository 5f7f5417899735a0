package engine

import (
	"errors"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
)

func TestAHostThatMaySpoilItsNeighboursEntriesClaimsNoArrivals(t *testing.T) {
	t.Parallel()
	for _, trouble := range []string{"", "a new address", "a firewall", "a few refusals"} {
		n := newNet(1, 3)
		nd := n.nodes[0]
		nd.counters = func(c *Check) {
			c.NewMAC = trouble == "a new address" && nd.host.newMAC == 0
			if trouble == "a few refusals" {
				nd.watchSend(errors.New("not permitted"))
			}
		}
		if trouble == "a firewall" {
			nd.refuse = errors.New("not permitted")
		}
		n.cut(func(_, to int, _ *wire.Outgoing) bool { return to == 0 })
		n.run(2 * time.Second)
		nd.refuse = nil
		n.run(time.Second / 2)
		during := nd.Now()
		n.run(time.Second / 2)
		if got := covers(nd.Tallies(Delivered{Saved: nd.Now()}, false)[0].Heard, during); got != (trouble == "" || trouble == "a few refusals") {
			t.Errorf("with %q, it claims to have listened: %t", trouble, got)
		}
	}
}
