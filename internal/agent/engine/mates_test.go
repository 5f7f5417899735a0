package engine

import (
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func (nd *node) reportsVisitsTo(peer *node) bool {
	return slices.ContainsFunc(nd.found.Unanswered, func(u api.Unanswered) bool { return u.Tuple.Dst == peer.addr })
}

// Node 0 also loses all that it sends to node 2, which must still count.
func TestVisitsThatTheKernelDiscardsForARackMateAreNoLoss(t *testing.T) {
	t.Parallel()
	p := start(doubting(unvouched.Gateway{Direct: true}), func(p *play, from, to int, out *wire.Outgoing) bool {
		return from == 1 && p.after(lapse-asksFor) || toPeer(lapse)(p, from, to, out) || from == 0 && to == 2
	})
	p.shareALink()
	p.run(3 * lapse)
	nd := p.nodes[0]
	nd.found.Unanswered = nil
	if p.run(lapse); nd.reportsVisitsTo(p.nodes[1]) || !nd.reportsVisitsTo(p.nodes[2]) {
		t.Errorf("it reports %+v", nd.found.Unanswered)
	}
	if sent, _ := burst(p.testNet); !sent.Vouched || sent.Sent[0].Probes > 0 {
		t.Errorf("its part in a test is %+v", sent)
	}
}

func TestAPermanentEntryForAMateThatWasNeverHeardMayBeWrong(t *testing.T) {
	t.Parallel()
	p := start(func(p *play, c *Check) {
		c.Doubts = []unvouched.Gateway{{Own: p.nodes[0].addr, Peers: p.roster.Racks[0][1:2], Direct: true, Unsighted: true}}
	}, func(_ *play, from, to int, _ *wire.Outgoing) bool { return from+to == 1 })
	p.nodes[0].start()
	if p.run(2 * lapse); p.nodes[0].blames() != "nothing" {
		t.Errorf("it blames %s", p.nodes[0].blames())
	}
}

func TestAStaleEntryForARackMateHidesNoDeadCable(t *testing.T) {
	t.Parallel()
	p := start(doubting(unvouched.Gateway{Direct: true, Pinned: true}), func(p *play, from, to int, out *wire.Outgoing) bool {
		return toPeer(lapse)(p, from, to, out) || wayOut(2*lapse, 1)(p, from, to, out)
	})
	p.shareALink()
	if p.run(4 * lapse); !p.nodes[0].reportsVisitsTo(p.nodes[2]) {
		t.Error("no visit is reported")
	}
}

func TestPeersThatATrunkOrTheSwitchMayHaveSilencedStillCount(t *testing.T) {
	t.Parallel()
	for _, trunk := range []bool{true, false} {
		p := start(func(p *play, c *Check) {
			if p.doubt(c, unvouched.Gateway{Direct: true}); !trunk && p.after(lapse) {
				c.Doubts = append(c.Doubts, unvouched.Gateway{Own: p.nodes[0].addr, Direct: true, Peers: p.roster.Racks[0][2:3]})
			}
		}, func(p *play, from, to int, _ *wire.Outgoing) bool {
			return from*to == 0 && from+to < 3 && p.after(lapse-asksFor)
		})
		nd, all := p.nodes[0], p.roster.Racks[0]
		if trunk {
			plan := *nd.plan
			plan.Sources = []api.Source{{Addr: nd.addr, Shares: []api.Share{{Rack: 1, Rate: 600, Hops: hops}}}}
			nd.Assign(&api.Roster{Racks: [][]netip.Addr{all[:1], all[1:]}}, &plan)
		}
		p.shareALink()
		p.run(2 * lapse)
		nd.found.Unanswered = nil
		if p.run(lapse); !slices.ContainsFunc(nd.found.Unanswered, func(u api.Unanswered) bool {
			return u.Tuple.Dst == all[1] && u.Until > nd.offset.Add(p.began+lapse+asksFor)
		}) {
			t.Errorf("beyond a trunk (%t), it reports only %v", trunk, nd.found.Unanswered)
		}
	}
}
