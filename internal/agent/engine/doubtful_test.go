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

func unkeyed(_ *play, c *Check) { c.Unkeyed = true }

// discardedByIPsec plays a policy that discards some of node 0's sends. Unlike a fault further on,
// it takes their traces too.
func discardedByIPsec(discards loss) *play {
	p := start(unkeyed, discards)
	p.reply = func(out *wire.Outgoing) netip.Addr {
		all := p.roster.Racks[0]
		if discards(p, slices.Index(all, out.Tuple.Src), slices.Index(all, out.Tuple.Dst), out) {
			return netip.Addr{}
		}
		return router(out.Tuple, out.TTL)
	}
	return p
}

// doubtfulLoss returns the probes that a node has reported as that, and their share of those in their time.
func (nd *node) doubtfulLoss() (lost int, share float64) {
	var all api.HostEvent
	for _, ev := range nd.found.Host {
		switch {
		case ev.Cause != api.DoubtfulLoss:
		case all.Cause == "":
			all = ev
		default:
			all.Join(&ev)
		}
	}
	return all.Lost, float64(all.Lost) / all.PerSecond / all.Until.Sub(all.At).Seconds()
}

func TestSendsThatIPsecDiscardsBlameNoLink(t *testing.T) {
	t.Parallel()
	p := discardedByIPsec(wayOut(0, 1))
	p.run(2 * lapse)
	if err := p.blamesOtherThan("nothing"); err != nil {
		t.Error(err)
	}
}

func TestSendsThatIPsecDiscardsAreDoubtfulLoss(t *testing.T) {
	t.Parallel()
	p := discardedByIPsec(toPeer(lapse))
	p.run(3 * lapse)
	nd := p.nodes[0]
	if lost, _ := nd.doubtfulLoss(); lost == 0 || len(nd.found.Unheard) > 0 {
		t.Errorf("%d probes are in doubt, and %d lost acks are vouched for", lost, len(nd.found.Unheard))
	}
	p.drain()
	if err := p.blamesOtherThan("nothing"); err != nil {
		t.Error(err)
	}
}

func TestIPsecThatDiscardsOthersPacketsHidesNoBlackHole(t *testing.T) {
	t.Parallel()
	p := start(unkeyed, toPeer(lapse))
	p.run(3 * lapse)
	if lost, _ := p.nodes[0].doubtfulLoss(); lost > 0 || len(p.nodes[0].found.Unanswered) == 0 {
		t.Errorf("%d probes are in doubt, and %d visits are reported", lost, len(p.nodes[0].found.Unanswered))
	}
}

// Node 0 loses the trains of a quarter of its five-tuples, and IPsec may be discarding what goes to node 1.
func TestIPsecLeavesOnlyItsPeersTrainsInDoubt(t *testing.T) {
	t.Parallel()
	n := newNet(1, 4)
	nd := n.nodes[0]
	nd.counters = func(c *Check) { c.Unkeyed, c.UnkeyedTo = true, []netip.Addr{n.nodes[1].addr} }
	lost := make([]uint64, len(n.nodes))
	n.cut(func(from, to int, out *wire.Outgoing) bool {
		drop := from == 0 && isProbe(out) && out.Tuple.SrcPort%4 == 0
		if drop {
			lost[to]++
		}
		return drop
	})
	n.run(2 * time.Second)
	n.drain()
	inDoubt, other := n.nodes[1].Counters(), n.nodes[2].Counters()
	if inDoubt.Lost > 0 || other.Lost != lost[2] || lost[1] == 0 || lost[2] == 0 {
		t.Errorf("of %v lost probes, node 1 counts %+v and node 2 %+v", lost, inDoubt, other)
	}
}

func TestABlackHoleForOnePeerIsReportedAmidUnreadRoutes(t *testing.T) {
	t.Parallel()
	p := start(func(_ *play, c *Check) { c.Unread = true }, toPeer(0))
	p.run(2 * lapse)
	if err := p.blamesOtherThan("the link"); err != nil {
		t.Error(err)
	}
}

func TestLossTowardsAHostWithABadNextHopIsDoubtful(t *testing.T) {
	t.Parallel()
	const oneIn = 100
	sent, dropped := 0, 0
	p := start(doubting(unvouched.Gateway{}), func(p *play, from, to int, out *wire.Outgoing) bool {
		if to != 0 || !isProbe(out) || !p.after(2*lapse) {
			return wayOut(lapse, 1)(p, from, to, out)
		}
		drop := p.random.IntN(oneIn) == 0
		if sent++; drop {
			dropped++
		}
		return drop
	})
	p.run(5 * lapse)
	lost, share := p.nodes[0].doubtfulLoss()
	truth := float64(dropped) / float64(sent)
	if _, vouched := p.hits(api.Loss); vouched > 0 || lost > dropped || !(share > truth/1.5 && share < truth*1.5) {
		t.Errorf("of %d lost probes (%.4f), %d are vouched for and %d in doubt (%.4f)", dropped, truth, vouched, lost, share)
	}
}

// The host's clock stops with it, so all that it sees is that its peers' clocks jump.
func TestAVirtualMachineThatStopsFor40msReportsNoLoss(t *testing.T) {
	t.Parallel()
	n := newNet(1, 4)
	nd := n.nodes[0]
	for range 5 {
		nd.paused = true
		n.run(2 * tick)
		nd.paused, nd.inbox, nd.offset = false, nil, nd.offset.Add(-2*tick)
		n.run(time.Second / 2)
	}
	n.drain()
	if _, harmed := n.hits(api.Loss); harmed > 0 || !slices.Contains(nd.causes(), api.Paused) {
		t.Errorf("%d losses are reported, and the causes %v", harmed, nd.causes())
	}
}
