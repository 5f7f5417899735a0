package engine

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// fallsSilent has a gateway that used to answer.
func fallsSilent(p *play, c *Check) {
	p.doubt(c, unvouched.Gateway{Last: new(wire.Neighbour), Peers: p.roster.Racks[0][1:]})
}

func discarded(p *play, from, _ int, out *wire.Outgoing) bool {
	return from == 0 && p.after(lapse) && out.Via == nil
}

func TestLossTowardsAHostWhoseGatewayFellSilentIsReported(t *testing.T) {
	t.Parallel()
	lost := 0
	p := start(fallsSilent, func(p *play, from, to int, out *wire.Outgoing) bool {
		if to == 0 && isProbe(out) && p.after(2*lapse) && !p.after(2*lapse+time.Second) && p.random.IntN(200) == 0 {
			lost++
			return true
		}
		return discarded(p, from, to, out)
	})
	p.run(2 * lapse)
	p.nodes[1].found.Unanswered = nil
	p.run(lapse)
	nd := p.nodes[0]
	if _, harmed := p.hits(api.Loss); harmed != lost || lost == 0 || len(p.nodes[1].found.Unanswered) > 0 {
		t.Errorf("%d of %d losses are reported, and %d visits", harmed, lost, len(p.nodes[1].found.Unanswered))
	}
	if nd.vouches() || len(nd.found.Unanswered) > 0 || !slices.Equal(nd.causes(), []api.Cause{api.HostRoute}) {
		t.Errorf("it vouches for what its kernel discards, or has the causes %v", nd.causes())
	}
}

func TestAWayOutThatDiesAsItsEntryIsFlushedIsBlamed(t *testing.T) {
	t.Parallel()
	if got := lasting(fallsSilent, wayOut(lapse-10*time.Millisecond, 1)).nodes[0].blames(); got != "the link or the host" {
		t.Errorf("it blames %s", got)
	}
}

func TestACableThatDiesBehindASilentGatewayIsBlamed(t *testing.T) {
	t.Parallel()
	for solicited, want := range map[bool]string{false: "the link or the host", true: "the host"} {
		p := start(func(p *play, c *Check) {
			if fallsSilent(p, c); solicited && p.after(2*lapse+2*time.Second) {
				c.Solicited = p.roster.Racks[0][:1]
			}
		}, func(p *play, from, to int, out *wire.Outgoing) bool {
			return discarded(p, from, to, out) || bothWays(2*lapse, time.Hour)(p, from, to, out)
		})
		p.run(5 * lapse)
		if got := p.nodes[0].blames(); got != want {
			t.Errorf("where the gateway asks for it (%t), it blames %s", solicited, got)
		}
	}
}

func TestGatewaysThatAllFallSilentAtOnceBlameNoLink(t *testing.T) {
	t.Parallel()
	n := newNet(1, 3)
	for _, nd := range n.nodes {
		peers := slices.Delete(slices.Clone(n.roster.Racks[0]), nd.index, nd.index+1)
		nd.counters = func(c *Check) {
			c.Doubts = []unvouched.Gateway{{Own: nd.addr, Legs: 1, Last: new(wire.Neighbour), Peers: peers}}
		}
	}
	n.cut(func(_, _ int, out *wire.Outgoing) bool { return out.Via == nil })
	n.run(2 * lapse)
	for _, nd := range n.nodes {
		if got := nd.blames(); got != "the host" {
			t.Errorf("node %d blames %s", nd.index, got)
		}
	}
}

func TestCallsTellAStaleVirtualAddressFromItsLink(t *testing.T) {
	t.Parallel()
	const either = "the link or the host"
	for lost, want := range map[string]string{"by the entry": "the host", "everything": either, "probes": either} {
		p := lasting(func(p *play, c *Check) {
			p.doubt(c, unvouched.Gateway{Pinned: true, Last: new(wire.Neighbour), Peers: p.roster.Racks[0][1:]})
		}, func(p *play, from, _ int, out *wire.Outgoing) bool {
			spared := lost == "by the entry" && out.Via != nil || lost == "probes" && !isProbe(out)
			return from == 0 && p.after(2*lapse) && !spared
		})
		if got := p.nodes[0].blames(); got != want {
			t.Errorf("losing %s, it blames %s", lost, got)
		}
	}
}
