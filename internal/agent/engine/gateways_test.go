package engine

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// blames returns what a node's evidence puts the loss on its way out down to.
func (nd *node) blames() string {
	hits, _ := nd.net.hits(api.Loss)
	switch link := len(hits)+len(nd.found.Unanswered) > 0; {
	case link && nd.Unseen() != "":
		return "the link or the host"
	case link && slices.Contains(nd.causes(), api.HostRoute):
		return "each by turns"
	case link:
		return "the link"
	case slices.Contains(nd.causes(), api.HostRoute):
		return "the host"
	}
	return "nothing"
}

// Node 0's gateway is in doubt from 5 s on. One of its legs loses everything from the given time on.
func TestLossIsTheHostsIfItBeginsWithTheNeighbourEntry(t *testing.T) {
	t.Parallel()
	const doubted, never = 5 * time.Second, time.Hour
	for name, c := range map[string]struct {
		pinned, outage bool
		lost           time.Duration
		want           string
	}{
		"the gateway stops answering":           {false, false, doubted, "the host"},
		"the cable dies, and the entry later":   {false, false, doubted - asksFor, "the link"},
		"the gateway is silent after an outage": {false, true, doubted, "the link or the host"},
		"a permanent entry goes stale":          {true, false, doubted, "the host"},
		"a permanent entry for a virtual MAC":   {true, false, never, "nothing"},
		"the same, and the cable dies later":    {true, false, doubted + 3*time.Second, "the link or the host"},
	} {
		for _, legs := range []int{1, 2} {
			n := newNet(1, 4)
			nd, began := n.nodes[0], n.now
			nd.counters = func(check *Check) {
				if n.now-began < doubted {
					return
				}
				if c.outage && len(nd.host.doubts) == 0 {
					check.Outages = 2
				}
				check.Doubts = []unvouched.Gateway{{Own: nd.addr, Pinned: c.pinned, Legs: legs, Detail: name}}
			}
			n.cut(func(from, _ int, out *wire.Outgoing) bool {
				return from == 0 && n.now-began >= c.lost && int(out.Tuple.SrcPort)%legs == 0
			})
			n.run(13 * time.Second)
			nd.counters = nil
			n.fate = nil
			n.run(3 * time.Second)
			if got := nd.blames(); got != c.want {
				t.Errorf("%s, with %d legs: it blames %s, want %s", name, legs, got, c.want)
			}
		}
	}
}

// Node 0 has a second address, whose NIC is in trouble. The first one's link loses probes both ways.
func TestEachNICVouchesByItself(t *testing.T) {
	t.Parallel()
	second := []netip.Addr{netip.MustParseAddr("198.19.200.2")}
	n := newNet(1, 3)
	nd, lost := n.nodes[0], 0
	reassign(func(a *api.Assignment) { a.Sources = append(a.Sources, api.Source{Addr: second[0]}) }, nd)
	nd.counters = func(c *Check) {
		nd.address(second[0]).heard = c.Until
		c.Outages, c.Overruns, c.Outbound, c.Troubled = 1, 1, 1, second
		c.Discards, c.Discarding = 1000, second
		c.Gateway, c.GatewayOf = "silent", second
	}
	n.cut(func(from, to int, out *wire.Outgoing) bool {
		drop := (from == 0 || to == 0) && isProbe(out) && n.random.IntN(500) == 0
		if drop {
			lost++
		}
		return drop
	})
	during := nd.Now().Add(time.Second)
	n.run(2 * time.Second)
	n.drain()
	if _, harmed := n.hits(api.Loss); harmed != lost || lost == 0 {
		t.Errorf("%d of %d losses are reported", harmed, lost)
	}
	for _, tally := range nd.Tallies(Delivered{Saved: nd.Now()}, false) {
		if sound := tally.Addr == nd.addr; covers(tally.Heard, during) != sound || covers(tally.Sent, during) != sound {
			t.Errorf("%+v", tally)
		}
	}
}
