package engine

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/agent/wire/wiretest"
	"dropsight/internal/api"
)

// cut drops whatever lost picks.
func (n *testNet) cut(lost func(from, to int, out *wire.Outgoing) bool) {
	n.fate = func(from, to int, out *wire.Outgoing, _ []byte) []time.Duration {
		if lost(from, to, out) {
			return nil
		}
		return onTime
	}
}

// Both ends of a one-way black hole go unanswered. Only the end that still hears the other says so, which gives the direction.
func TestBlackHoleBetweenTwoHosts(t *testing.T) {
	t.Parallel()
	for _, hosts := range []int{4, 60} {
		n := newNet(5, hosts)
		a, b, start := n.nodes[0], n.nodes[1], n.now
		n.cut(func(from, to int, _ *wire.Outgoing) bool { return from == 0 && to == 1 })
		wait := 3*time.Second + time.Duration(hosts)*16*time.Millisecond // and the wait for a visit
		n.run(wait)
		for _, nd := range []*node{a, b} {
			got := nd.found.Unanswered
			if len(got) == 0 || got[0].Path == nil || got[0].Path.Asked&2 == 0 || got[0].Sent == 0 || got[0].At.Sub(nd.offset) < start-100*time.Millisecond {
				t.Fatalf("%d hosts: host %d has %+v", hosts, nd.index, got)
			}
		}
		if len(b.found.Unheard) > 0 || len(a.found.Unheard) == 0 || a.found.Unheard[0].Src != b.addr || len(a.found.Tallies) == 0 {
			t.Errorf("%d hosts: lost acks are %+v and %+v", hosts, a.found.Unheard, b.found.Unheard)
		}
		n.run(20 * time.Second)
		if got := len(a.found.Unanswered); got > 50 {
			t.Errorf("%d hosts: %d entries for one peer", hosts, got)
		}
		for _, nd := range n.nodes[2:] {
			if len(nd.found.Unanswered)+len(nd.found.Unheard) > 0 {
				t.Errorf("a healthy host reports %+v", nd.found)
			}
		}
	}
}

func TestAShortOutageIsCountedExactly(t *testing.T) {
	t.Parallel()
	for _, down := range []bool{false, true} {
		n, lost := newNet(5, 6), 0
		n.cut(func(from, to int, out *wire.Outgoing) bool {
			cut := down && to == 0 || !down && from == 0
			if cut && isProbe(out) {
				lost++
			}
			return cut
		})
		n.run(2 * time.Second)
		n.drain()
		checkBooks(t, n)
		if _, harmed := n.hits(api.Loss); harmed != lost || len(n.nodes[0].found.Unanswered) > 0 {
			t.Errorf("down %v: %d of %d reported, and %+v", down, harmed, lost, n.nodes[0].found.Unanswered)
		}
	}
}

func TestAGrowingQueueLeavesNothingUnanswered(t *testing.T) {
	t.Parallel()
	n := newNet(5, 6)
	start := n.now
	n.fate = func(from, _ int, _ *wire.Outgoing, _ []byte) []time.Duration {
		if from != 0 {
			return onTime
		}
		return []time.Duration{2 * (n.now - start)}
	}
	n.run(15 * time.Second)
	if got := n.nodes[0].found.Unanswered; len(got) > 0 {
		t.Errorf("unanswered: %+v", got)
	}
}

func TestHeavyLossOnAHostLinkIsReportedInTime(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.6, 0.95, 0.99} {
		for _, down := range []bool{false, true} {
			n := newNet(6, 6)
			reassign(func(a *api.Assignment) { a.Train, a.Sources[0].Shares[0].Rate = 64, 3600 }, n.nodes...)
			n.cut(func(from, to int, _ *wire.Outgoing) bool {
				return (down && to == 0 || !down && from == 0) && n.random.Float64() < share
			})
			n.run(3 * time.Second)
			hits, _ := n.hits(api.Loss)
			t.Logf("%v lost, down %v: %d hits", share, down, len(hits))
			if len(hits) < 10 {
				t.Errorf("%v lost, down %v: %d hits after 3 s", share, down, len(hits))
			}
		}
	}
}

func TestRetestsNameTheDeadMember(t *testing.T) {
	t.Parallel()
	n := newNet(7, 4)
	reassign(func(a *api.Assignment) { a.SurveyRate = 2 }, n.nodes...)
	n.run(15 * time.Second)
	dead := router(api.Tuple{SrcPort: 1}, 2)
	n.cut(func(_, _ int, out *wire.Outgoing) bool { return router(out.Tuple, 2) == dead })
	n.reply = func(out *wire.Outgoing) netip.Addr {
		if out.TTL > 1 && router(out.Tuple, 2) == dead {
			return netip.Addr{}
		}
		return router(out.Tuple, out.TTL)
	}
	n.run(3 * time.Second)
	hits, _ := n.hits(api.Loss)
	retests := slices.DeleteFunc(hits, func(h api.Hit) bool { return !h.Retest })
	for _, h := range retests {
		if !h.Whole() || h.Before == nil || h.Before.Hops[1] != dead {
			t.Errorf("retest %+v", h)
		}
	}
	if len(retests) < 10 {
		t.Errorf("%d retests were reported lost", len(retests))
	}
	n.drain()
	checkBooks(t, n)
}

func TestMovedRoutesEmptyThePanel(t *testing.T) {
	t.Parallel()
	n := newNet(8, 3)
	reassign(func(a *api.Assignment) { a.SurveyRate = 4 }, n.nodes...)
	n.run(10 * time.Second)
	nd := n.nodes[0]
	nd.Surveys()
	n.reply = func(out *wire.Outgoing) netip.Addr { return router(out.Tuple, out.TTL+10) }
	n.run(10 * time.Second)
	surveys := nd.Surveys()
	if len(surveys) < 35 || len(surveys) > 50 || !slices.ContainsFunc(surveys, func(s api.Survey) bool { return s.Before != nil && s.Before.Hops[1] != s.Path.Hops[1] }) {
		t.Errorf("%d surveys in 10 s, and none may show the move", len(surveys))
	}
	for _, old := range nd.retests.panel {
		if old.path.Hops[1] != router(old.tuple, 12) {
			t.Errorf("the panel keeps %+v", old)
		}
	}
}

func TestAnotherDistanceIsTracedHopByHop(t *testing.T) {
	t.Parallel()
	n := newNet(8, 3)
	reassign(func(a *api.Assignment) { a.SurveyRate, a.Sources[0].Shares[0].Hops = 0.5, hops+2 }, n.nodes...)
	n.run(6 * time.Second)
	surveys := n.nodes[0].Surveys()
	if last := surveys[len(surveys)-1].Path; len(last.Hops) != hops || last.Asked != 1<<hops-1 {
		t.Errorf("got %+v", last)
	}
}

func TestFollowUpsGrowOnAFaultyPathWithinTheirBudget(t *testing.T) {
	t.Parallel()
	n := newNet(9, 4)
	reassign(func(a *api.Assignment) { a.FollowUp = 200 }, n.nodes...)
	n.cut(func(from, _ int, out *wire.Outgoing) bool {
		return from == 0 && isProbe(out) && out.Tuple.SrcPort%4 == 1 && n.random.IntN(100) == 0
	})
	before := n.nodes[0].Counters().Sent
	n.run(8 * time.Second)
	extra := int(n.nodes[0].Counters().Sent-before) - 8*2000
	n.drain()
	checkBooks(t, n)
	hits, _ := n.hits(api.Loss)
	granted, retests, again := 0, 0, 0
	for _, h := range hits {
		if granted += h.FollowUp; h.Retest {
			retests, again = retests+1, again+h.FollowUp
			if h.Path == nil || h.Path.Hops[1] != router(h.Tuple, 2) {
				t.Errorf("a follow-up's loss has the path %+v", h.Path)
			}
		}
	}
	if retests < 19 || again == 0 || extra > 8*1000 || granted < extra-50 || granted > extra+500 {
		t.Errorf("%d extra probes, %d granted, of which %d for the %d losses in follow-ups", extra, granted, again, retests)
	}
}

// A fleet that loses everywhere is likely overloaded. It must not answer with much more traffic, and must still count exactly.
func TestAStormIsAskedAboutInBatches(t *testing.T) {
	t.Parallel()
	for _, hosts := range []int{3, 12} {
		n := newNet(10, hosts)
		reassign(func(a *api.Assignment) {
			a.FollowUp, a.Train, a.Sources[0].Shares[0].Rate = 400, 16, 6000/float64(hosts-1)
		}, n.nodes...)
		asks, lost, sent := 0, 0, n.nodes[0].Counters().Sent
		n.fate = func(_, _ int, out *wire.Outgoing, packet []byte) []time.Duration {
			if !isProbe(out) && len(out.Payload) > wire.MinSize {
				asks++ // or an answer
			} else if isProbe(out) && packet[5]%4 == 1 && out.Segment > 0 { // by the IPv4 id
				lost++
				return nil
			}
			return onTime
		}
		n.run(4 * time.Second)
		trains := 4 * 6000 / 14 * hosts
		if extra := float64(n.nodes[0].Counters().Sent-sent) / (4 * 6000); asks > trains*5/4 || extra > 1.25 {
			t.Errorf("%d hosts: %d questions and answers about %d trains, and %.2f times the probes", hosts, asks, trains, extra)
		}
		n.fate = nil
		reassign(nil, n.nodes...)
		n.drain()
		checkBooks(t, n)
		if _, harmed := n.hits(api.Loss); harmed != lost {
			t.Errorf("%d hosts: %d of %d reported", hosts, harmed, lost)
		}
	}
}

func TestRewrittenHeadersAreNoCorruption(t *testing.T) {
	t.Parallel()
	for name, rewrite := range map[string]func(packet []byte){
		"fixed id":                     func(p []byte) { p[4], p[5] = 0, 0; wiretest.ResumIP(p) },
		"NAT":                          func(p []byte) { p[20], p[21] = 0xc3, p[21]*7; wiretest.Resum(p) },
		"NAT that spoils the checksum": func(p []byte) { p[20], p[21] = 0xc3, p[21]*7 },
	} {
		n := newNet(11, 3)
		n.fate = func(_, _ int, _ *wire.Outgoing, packet []byte) []time.Duration {
			rewrite(packet)
			return onTime
		}
		n.run(3 * time.Second)
		n.drain()
		if hits, _ := n.hits(api.Corruption); len(hits) > 0 || checkBooks(t, n).Lost > 0 || n.nodes[0].Counters().Corrupt > 0 {
			t.Errorf("%s: %+v", name, hits)
		}
	}
}

func TestSwappedBlocksAreCorruption(t *testing.T) {
	t.Parallel()
	n := newNet(12, 3)
	n.fate = func(_, _ int, _ *wire.Outgoing, packet []byte) []time.Duration {
		if len(packet) >= 256 {
			copy(packet[128:], slices.Concat(packet[192:256], packet[128:192]))
			wiretest.Resum(packet)
		}
		return onTime
	}
	n.run(3 * time.Second)
	if hits, _ := n.hits(api.Corruption); len(hits) < 20 {
		t.Errorf("%d hits", len(hits))
	}
}

func TestAStandingFaultGetsEverFewerFollowUps(t *testing.T) {
	t.Parallel()
	n := newNet(13, 4)
	reassign(func(a *api.Assignment) { a.FollowUp = 400 }, n.nodes...)
	n.cut(func(from, _ int, out *wire.Outgoing) bool {
		return from == 0 && isProbe(out) && out.Tuple.SrcPort%4 == 1 && n.random.IntN(100) == 0
	})
	n.run(20 * time.Second)
	before := n.nodes[0].Counters().Sent
	n.run(20 * time.Second)
	if extra := float64(n.nodes[0].Counters().Sent-before)/(20*2000) - 1; extra > 0.1 {
		t.Errorf("follow-ups still add %.0f%%", 100*extra)
	}
}

func TestRetestsAreSpreadOverTicks(t *testing.T) {
	t.Parallel()
	n := newNet(14, 4)
	reassign(func(a *api.Assignment) { a.SurveyRate = 5 }, n.nodes...)
	n.run(15 * time.Second)
	nd := n.nodes[0]
	nd.retests.raise(wire.MinSize, -1)
	start := nd.Counters().Sent
	for range 50 {
		before := nd.Counters().Sent
		if n.run(tick); nd.Counters().Sent-before > 4*40 {
			t.Fatalf("%d probes in a tick, where the rotation has 40", nd.Counters().Sent-before)
		}
	}
	if extra := int(nd.Counters().Sent-start) - 2000; extra < 8*len(nd.retests.panel)*8/10 || extra < 400 {
		t.Errorf("%d probes for a panel of %d", extra, len(nd.retests.panel))
	}
}

func TestTracesFromAfterAnOutageAreSoonDropped(t *testing.T) {
	t.Parallel()
	n := newNet(15, 3)
	reassign(func(a *api.Assignment) { a.SurveyRate = 1 }, n.nodes...)
	n.cut(func(_, _ int, out *wire.Outgoing) bool { return out.Tuple.SrcPort%4 == 1 })
	n.run(time.Second)
	n.fate = nil
	nd, ended := n.nodes[0], n.nodes[0].Now()
	n.run(18 * time.Second)
	nd.retests.raise(wire.MinSize, -1)
	n.run(tick)
	if panel := nd.retests.panel; len(panel) < 4 || slices.ContainsFunc(panel, func(p traced) bool { return p.path.At > ended && nd.Now().Sub(p.path.At) > 9*time.Second }) {
		t.Errorf("at %v the panel is %+v", nd.Now(), panel)
	}
}

// void takes everything, and delivers nothing.
type void struct {
	*node
	messages int
}

func (v *void) Send(out wire.Outgoing) error {
	if !isProbe(&out) {
		v.messages++
	}
	return nil
}

func TestAHostCutOffFromThousandsReportsSoonAndLittle(t *testing.T) {
	t.Parallel()
	n := newNet(16, 2)
	nd := n.nodes[0]
	n.nodes, n.roster.Racks = n.nodes[:1], make([][]netip.Addr, 200)
	var shares []api.Share
	for rack := range n.roster.Racks {
		for host := range 20 {
			n.roster.Racks[rack] = append(n.roster.Racks[rack], netip.AddrFrom4([4]byte{198, 19, byte(rack), byte(host)}))
		}
		shares = append(shares, api.Share{Rack: rack, Rate: 9, Hops: hops, KeyHops: 2})
	}
	out := &void{node: nd}
	nd.Engine = New(out, nd.ports, 1, nd.Now())
	nd.adjust = func(a *api.Assignment) { a.Train, a.Visit, a.Sources[0].Shares = 64, 2, shares }
	nd.assign(0, api.ProbeKey{1})
	n.run(5200 * time.Millisecond)
	first := len(nd.found.Unanswered)
	n.run(55 * time.Second)
	entries, visits := len(nd.found.Unanswered), 0
	for _, rack := range nd.RoundTrips() {
		visits += rack.Unanswered
	}
	if t.Logf("%d entries in 5 s and %d in 60 s, for %d visits; %d messages", first, entries, visits, out.messages); first == 0 || entries > 1500 || visits < 15000 || out.messages > visits {
		t.Fail()
	}
}

func TestTheEndOfAnOutageDoesNotStallAHost(t *testing.T) {
	t.Parallel()
	n, lost := newNet(5, 12), 0
	n.cut(func(from, to int, out *wire.Outgoing) bool {
		cut := from == 0 || to == 0
		if cut && isProbe(out) {
			lost++
		}
		return cut
	})
	n.run(8 * time.Second)
	nd := n.nodes[0]
	nd.perMessage = 100 * time.Microsecond
	n.drain()
	if nd.mostSpent > tick {
		t.Errorf("one tick took %v", nd.mostSpent)
	}
	if _, harmed := n.hits(api.Loss); harmed != lost {
		t.Errorf("%d of %d reported", harmed, lost)
	}
}

func TestTheEndOfAnOutageCostsFewMessages(t *testing.T) {
	t.Parallel()
	n, lost, trains := newNet(5, 4), 0, map[api.Tuple]bool{}
	n.cut(func(_, to int, out *wire.Outgoing) bool {
		if to == 0 && isProbe(out) {
			lost, trains[out.Tuple] = lost+1, true
		}
		return to == 0
	})
	n.run(2 * time.Second)
	messages := 0
	n.cut(func(_, _ int, out *wire.Outgoing) bool {
		if !isProbe(out) && len(out.Payload) > wire.MinSize {
			messages++
		}
		return false
	})
	n.run(time.Second)
	n.drain()
	if _, harmed := n.hits(api.Loss); harmed != lost || messages > len(trains)/2 {
		t.Errorf("%d of %d probes reported, with %d questions and answers for %d trains", harmed, lost, messages, len(trains))
	}
}

// With 2 s of delay both ways, a sender gives up before the ack comes. By then its peer must have said that it hears it.
func TestASlowPathIsToldFromADeadOneInTime(t *testing.T) {
	t.Parallel()
	for _, hosts := range []int{4, 60} {
		n := newNet(5, hosts)
		n.fate = func(from, to int, _ *wire.Outgoing, _ []byte) []time.Duration {
			if from != 0 && to != 0 {
				return onTime
			}
			return []time.Duration{2 * time.Second}
		}
		n.run(10 * time.Second)
		visits := 0
		for _, nd := range n.nodes {
			for _, u := range nd.found.Unanswered {
				visits++
				peer := n.nodes[slices.Index(n.roster.Racks[0], u.Tuple.Dst)]
				from := u.At - nd.offset + peer.offset
				if by := from.Add(api.HeardWithin); by < peer.Now() && !slices.ContainsFunc(append(peer.Unheard(), peer.found.Unheard...), func(h api.Unheard) bool {
					return h.Src == nd.addr && h.At <= by && h.Until >= from
				}) {
					t.Errorf("%d hosts: host %d has no word for %+v", hosts, peer.index, u)
				}
			}
		}
		if visits == 0 {
			t.Errorf("%d hosts: no visit was given up on", hosts)
		}
	}
}

// A visit skips ticks where the rate has no room for it, so its count of trains does not say when the last one left.
func TestAnUnansweredVisitSaysWhenItEnded(t *testing.T) {
	t.Parallel()
	n := newNet(5, 4)
	from, sent := n.nodes[0], map[api.Tuple]api.Instant{}
	n.cut(func(src, dst int, out *wire.Outgoing) bool {
		if src == 0 && isProbe(out) {
			sent[out.Tuple] = cmp.Or(sent[out.Tuple], from.Now())
		}
		return src == 0 && dst == 1
	})
	n.run(4 * time.Second)
	if u := from.found.Unanswered[0]; u.At.Add(u.Lasted).Sub(sent[u.Tuple]).Abs() > time.Millisecond {
		t.Errorf("the last train left at %d, but the visit is %+v", sent[u.Tuple], u)
	}
}
