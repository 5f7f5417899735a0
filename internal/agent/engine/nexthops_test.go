package engine

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// lapse is when node 0's neighbour entry fails, counted from the start of a play.
const lapse = 4 * time.Second

// play is a fleet of four in which node 0 has trouble with a next hop.
type play struct {
	*testNet
	began time.Duration
}

func (p *play) after(d time.Duration) bool { return p.now-p.began >= d }

// doubt adds a doubt of node 0 to a reading, from lapse on.
func (p *play) doubt(c *Check, g unvouched.Gateway) {
	if g.Own, g.Legs, g.Detail = p.nodes[0].addr, max(g.Legs, 1), "in doubt"; g.Direct {
		g.Peers = []netip.Addr{p.nodes[1].addr}
	}
	if p.after(lapse) {
		c.Doubts = append(c.Doubts, g)
	}
}

func doubting(g unvouched.Gateway) func(*play, *Check) {
	return func(p *play, c *Check) { p.doubt(c, g) }
}

type loss func(p *play, from, to int, out *wire.Outgoing) bool

// wayOut loses one in n of node 0's five-tuples from a time on.
func wayOut(since time.Duration, n int) loss {
	return func(p *play, from, _ int, out *wire.Outgoing) bool {
		return from == 0 && p.after(since) && onLeg(out, n)
	}
}

func bothWays(since, until time.Duration) loss {
	return func(p *play, from, to int, _ *wire.Outgoing) bool {
		return (from == 0 || to == 0) && p.after(since) && !p.after(until)
	}
}

// peersFirst has node 0 lose one in n of its five-tuples at lapse, and nodes 1 and 2 as many 3.5 s sooner.
func peersFirst(n int) loss {
	return func(p *play, from, to int, out *wire.Outgoing) bool {
		peers := (from == 1 || from == 2) && to == 0 && !isProbe(out) && p.after(lapse-3500*time.Millisecond)
		return wayOut(lapse, n)(p, from, to, out) || peers && onLeg(out, n)
	}
}

func TestANextHopIsJudgedByTheFateOfItsProbes(t *testing.T) {
	t.Parallel()
	const host, link, either, never = "the host", "the link", "the link or the host", time.Hour
	silent, oneOfTwo := doubting(unvouched.Gateway{}), doubting(unvouched.Gateway{Legs: 2})
	toNode1 := func(p *play, from, to int, _ *wire.Outgoing) bool { return from == 0 && to == 1 && p.after(lapse) }
	for name, c := range map[string]struct {
		check func(*play, *Check)
		lose  loss
		want  string
	}{
		"the way out dies, and the entry is flushed": {silent, wayOut(lapse-time.Second, 1), link},
		"the way out dies, and timers are short":     {silent, wayOut(lapse-500*time.Millisecond, 1), link},
		"the cable dies, and the entry is flushed":   {silent, bothWays(lapse-time.Second, never), either},
		"both at the same moment":                    {silent, bothWays(lapse, never), either},
		"a light leg dies":                           {oneOfTwo, wayOut(lapse-asksFor, 5), link},
		"a leg dies, and its entry is flushed":       {oneOfTwo, wayOut(lapse-time.Second, 2), link},
		"a light leg's gateway falls silent":         {oneOfTwo, wayOut(lapse, 5), host},
		"a gateway that is no router":                {doubting(unvouched.Gateway{Stranger: true}), wayOut(lapse, 1), host},
		"a virtual gateway, whose cable dies":        {doubting(unvouched.Gateway{Stranger: true}), wayOut(2*lapse, 1), link},
		"a proxy stops answering for a peer":         {doubting(unvouched.Gateway{Direct: true}), toNode1, host},
		"a stale entry for a peer":                   {doubting(unvouched.Gateway{Direct: true, Pinned: true}), toNode1, host},
		"the way to a peer dies, and its entry later": {doubting(unvouched.Gateway{Direct: true}),
			func(p *play, _, to int, _ *wire.Outgoing) bool { return to == 1 && p.after(lapse-asksFor) }, link},
		"the router asks in vain, and gives up": {
			func(p *play, c *Check) { c.Solicited = []netip.Addr{p.nodes[0].addr} },
			func(p *play, _, to int, _ *wire.Outgoing) bool { return to == 0 && p.after(lapse) }, either},
		"the carrier returns a second before ARP does": {
			func(p *play, c *Check) {
				if p.after(lapse) && c.From < p.nodes[0].offset.Add(p.began+2*lapse) {
					c.Outages = 1
				}
			}, bothWays(lapse, 2*lapse+time.Second), "nothing"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNet(1, 4)
			nd, p := n.nodes[0], &play{n, n.now}
			nd.counters = func(check *Check) { c.check(p, check) }
			n.cut(func(from, to int, out *wire.Outgoing) bool { return c.lose(p, from, to, out) })
			n.run(13 * time.Second)
			nd.counters, n.fate = nil, nil
			n.run(3 * time.Second)
			if got := nd.blames(); got != c.want || c.want == either && slices.Contains(nd.causes(), api.HostRoute) {
				t.Errorf("it blames %s, want %s; causes %v", got, c.want, nd.causes())
			}
		})
	}
}

// vouches reports whether a node would vouch for what it sent a second ago.
func (nd *node) vouches() bool {
	sent := nd.Now().Add(-time.Second)
	_, dropped := nd.sender.Drops.Of(nd.addr).During(sent, sent)
	return !dropped
}

func TestASilentGatewayIsTheHostsWhateverCameBefore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		legs   int
		lose   loss
		paused bool
	}{
		"most peers lost theirs":    {1, peersFirst(1), false},
		"most peers lost a leg":     {2, peersFirst(2), false},
		"it fell silent in a pause": {1, wayOut(lapse, 1), true},
	} {
		n := newNet(1, 4)
		nd, p := n.nodes[0], &play{n, n.now}
		nd.counters = func(check *Check) { p.doubt(check, unvouched.Gateway{Legs: c.legs}) }
		n.cut(func(from, to int, out *wire.Outgoing) bool { return c.lose(p, from, to, out) })
		reassign(func(a *api.Assignment) { a.Paused = c.paused }, nd)
		n.run(2 * lapse)
		reassign(nil, nd)
		for range 6 {
			if n.run(time.Second); nd.vouches() {
				t.Errorf("%s: it vouches after %v", name, n.now-p.began)
			}
		}
		if !slices.Contains(nd.causes(), api.HostRoute) {
			t.Errorf("%s: causes %v", name, nd.causes())
		}
		nd.counters, n.fate = nil, nil
		if n.run(3 * time.Second); !nd.vouches() {
			t.Errorf("%s: it does not vouch afterwards", name)
		}
	}
}

func TestAWrongGatewayStaysTheHostsWhenPeersGiveUpOnIt(t *testing.T) {
	t.Parallel()
	n := newNet(1, 3)
	nd, p := n.nodes[0], &play{n, n.now}
	nd.counters = func(c *Check) { c.Gateway = "nobody has it" }
	n.cut(func(from, to int, _ *wire.Outgoing) bool { return from == 0 || to == 0 && p.after(lapse) })
	if n.run(2 * lapse); nd.vouches() {
		t.Error("it vouches")
	}
}

func TestUnreadChangesOfRoutesExcuseOnlyWholeTrains(t *testing.T) {
	t.Parallel()
	for _, oneIn := range []int{1, 300} {
		n, lost := newNet(1, 3), 0
		n.nodes[0].counters = func(c *Check) { c.Unread = true }
		n.cut(func(from, to int, out *wire.Outgoing) bool {
			drop := from == 0 && isProbe(out) && out.Segment > 0 && n.random.IntN(oneIn) == 0
			if oneIn == 1 { // the route to one peer
				drop = from == 0 && to == 1
			}
			if drop && oneIn > 1 {
				lost++
			}
			return drop
		})
		n.run(3 * time.Second)
		n.drain()
		nd, causes := n.nodes[0], []api.Cause{}
		if oneIn == 1 {
			causes = append(causes, api.DoubtfulLoss)
		}
		if _, harmed := n.hits(api.Loss); harmed != lost || !slices.Equal(nd.causes(), causes) || len(nd.found.Unanswered) > 0 {
			t.Errorf("one in %d is lost: %d are reported, want %d; causes %v", oneIn, harmed, lost, nd.causes())
		}
	}
}

func TestASmallMTUIsOnlyItsOwnAddresses(t *testing.T) {
	t.Parallel()
	n := newNet(1, 3)
	n.nodes[0].SetMTUs(map[netip.Addr]int{netip.MustParseAddr("198.19.200.2"): 400})
	n.fate = func(from, to int, _ *wire.Outgoing, packet []byte) []time.Duration {
		if (from == 0 || to == 0) && len(packet) > 500 {
			return nil
		}
		return onTime
	}
	n.run(2 * time.Second)
	n.drain()
	if in, out := n.nodes[0].found.Hits, n.nodes[1].found.Hits; len(in) == 0 || len(out) == 0 {
		t.Errorf("%d hits on the way in, and %d on the way out", len(in), len(out))
	}
}

// onLeg picks one in n five-tuples.
func onLeg(out *wire.Outgoing, n int) bool {
	return rotation.Mix(uint64(out.Tuple.SrcPort)<<16|uint64(out.Tuple.DstPort))%uint64(n) == 0
}
