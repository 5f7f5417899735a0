package engine

import (
	"encoding/binary"
	"testing"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// toPeer loses all that node 0 sends to node 1 from a time on.
func toPeer(since time.Duration) loss {
	return func(p *play, from, to int, _ *wire.Outgoing) bool { return from == 0 && to == 1 && p.after(since) }
}

func start(check func(*play, *Check), lose loss) *play {
	n := newNet(1, 4)
	p := &play{n, n.now}
	n.nodes[0].counters = func(c *Check) { check(p, c) }
	n.cut(func(from, to int, out *wire.Outgoing) bool { return lose(p, from, to, out) })
	return p
}

// lasting plays a trouble for 16 s, and leaves it on.
func lasting(check func(*play, *Check), lose loss) *play {
	p := start(check, lose)
	p.run(4 * lapse)
	return p
}

func TestAnAddressVouchesOnlyIfItsCableMayBeAtFault(t *testing.T) {
	t.Parallel()
	oneOfTwo := doubting(unvouched.Gateway{Legs: 2})
	for name, c := range map[string]struct {
		check   func(*play, *Check)
		lose    loss
		vouches bool
	}{
		"a silent leg that some peers always take": {oneOfTwo, toPeer(lapse), false},
		"such a leg dies":                          {oneOfTwo, toPeer(lapse - asksFor), true},
		"such a leg dies, and is flushed":          {oneOfTwo, toPeer(lapse - time.Second), true},
		"the kernel avoids a leg, and a peer dies": {oneOfTwo, toPeer(3 * lapse), true},
		"a virtual router before a black hole":     {doubting(unvouched.Gateway{Stranger: true}), wayOut(0, 1), true},
		"a rack-mate as the gateway all along": {
			doubting(unvouched.Gateway{Stranger: true, Mate: true}), wayOut(0, 1), false},
		"an outage beside a silent gateway": {
			func(p *play, c *Check) {
				p.doubt(c, unvouched.Gateway{})
				if p.after(2*lapse) && !p.after(2*lapse+time.Second) {
					c.Outages = 1
				}
			}, wayOut(lapse, 1), false},
		"the cable dies beside a gateway that never answered": {
			func(_ *play, c *Check) { c.Gateway = "nobody has it" }, bothWays(2*lapse, time.Hour), true},
	} {
		if got := lasting(c.check, c.lose).nodes[0].vouches(); got != c.vouches {
			t.Errorf("%s: it vouches: %t", name, got)
		}
	}
}

func TestAStaleEntryForOnePeerHidesNoLossTowardsTheOthers(t *testing.T) {
	t.Parallel()
	lost := 0
	stale := func(p *play, c *Check) {
		p.doubt(c, unvouched.Gateway{Direct: true, Pinned: true})
		c.Age = time.Second // so it may take its word back
	}
	p := start(stale, func(p *play, from, to int, out *wire.Outgoing) bool {
		if from == 0 && to > 1 && isProbe(out) && p.after(2*lapse) && !p.after(3*lapse) && p.random.IntN(500) == 0 {
			lost++
			return true
		}
		return toPeer(lapse)(p, from, to, out)
	})
	p.shareALink()
	p.run(4 * lapse)
	if _, harmed := p.hits(api.Loss); harmed != lost || lost == 0 || len(p.nodes[0].found.Unanswered) > 0 {
		t.Errorf("%d of %d losses are reported, and %d visits", harmed, lost, len(p.nodes[0].found.Unanswered))
	}
}

func TestNothingIsClaimedOfATimeWhoseLossWasExcused(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lasts time.Duration
		check func(*play, *Check)
	}{
		"unread changes of routes": {140 * time.Millisecond, func(_ *play, c *Check) { c.Unread = true }},
		"a rack-mate as the gateway for one reading": {150 * time.Millisecond, func(p *play, c *Check) {
			if c.From < p.nodes[0].offset.Add(p.began+lapse) {
				p.doubt(c, unvouched.Gateway{Stranger: true, Mate: true})
			}
		}},
	} {
		p := lasting(c.check, func(p *play, from, _ int, _ *wire.Outgoing) bool {
			return from == 0 && p.after(lapse-c.lasts) && !p.after(lapse)
		})
		nd := p.nodes[0]
		if covers(nd.Tallies(Delivered{Saved: nd.Now()}, false)[0].Sent, nd.offset.Add(p.began+lapse-c.lasts/2)) {
			t.Errorf("%s: its tally has that time", name)
		}
	}
}

func TestARackMatesAcksDoNotClearTheWayToTheGateway(t *testing.T) {
	t.Parallel()
	for lost, vouches := range map[time.Duration]bool{lapse: false, lapse - time.Second: true, lapse - asksFor: true} {
		p := start(doubting(unvouched.Gateway{}), func(p *play, from, to int, _ *wire.Outgoing) bool {
			return p.after(lost) && (from == 0 && to > 1 || vouches && from > 1 && to == 0)
		})
		p.shareALink()
		if p.run(3 * lapse); p.nodes[0].vouches() != vouches {
			t.Errorf("with loss from %v on, it vouches: %t", lost, !vouches)
		}
	}
	p := start(doubting(unvouched.Gateway{}), func(p *play, from, to int, _ *wire.Outgoing) bool {
		return from == 2 || from == 3 && p.after(lapse/2) || from == 0 && to > 1 && p.after(lapse)
	})
	p.shareALink()
	if p.run(3 * lapse); p.nodes[0].vouches() {
		t.Error("it vouches, though its peers lost their gateways one by one")
	}
}

func (p *play) shareALink() {
	routed := p.fate
	p.fate = func(from, to int, out *wire.Outgoing, packet []byte) []time.Duration {
		if from == 1 && to == 0 { // node 1 is on the link
			packet[8] = wire.TTL
			sum := uint32(^binary.BigEndian.Uint16(packet[10:])) + hops<<8
			binary.BigEndian.PutUint16(packet[10:], ^uint16(sum+sum>>16))
		}
		return routed(from, to, out, packet)
	}
}
