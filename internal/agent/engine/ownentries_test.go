package engine

import (
	"errors"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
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

func TestASwitchThatKeepsTheOldEthernetAddressIsTheHostsTroubleUntilItDelivers(t *testing.T) {
	t.Parallel()
	changed, stale := false, true
	p := start(func(p *play, c *Check) {
		c.NewMAC = !changed && p.after(lapse)
		changed = changed || c.NewMAC
	}, func(p *play, _, to int, _ *wire.Outgoing) bool { return stale && to == 0 && p.after(lapse) })
	nd := p.nodes[0]
	listens := func() bool {
		during := nd.Now()
		p.run(time.Second)
		return covers(nd.Tallies(Delivered{Saved: nd.Now()}, false)[0].Heard, during)
	}
	p.run(lapse + 3*asksFor)
	if listens() {
		t.Error("it claims to have listened while frames went to its old address")
	}
	if !slices.Contains(nd.causes(), api.HostRoute) {
		t.Errorf("it reports only %v", nd.causes())
	}
	stale = false
	p.run(lapse)
	stale = true
	p.run(lapse)
	if !listens() {
		t.Error("the change of address still hides a dead link after the switch has learnt it")
	}
}
