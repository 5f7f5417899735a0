package engine

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestAHostThatStoodStillWithItsClockBlamesNoLink(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{300 * time.Millisecond, time.Second, 6 * time.Second} {
		n := newNet(1, 5)
		nd := n.nodes[0]
		nd.paused = true
		n.run(lasts)
		nd.paused, nd.inbox, nd.offset = false, nil, nd.offset.Add(-lasts)
		during := nd.Now().Add(-lasts / 2) // once the timeline has caught up
		n.run(5 * time.Second)
		if hits, _ := n.hits(api.Loss); len(hits) > 0 || covers(nd.tally().Heard, during) || !slices.Equal(nd.causes(), []api.Cause{api.Paused}) {
			t.Errorf("after %v: %d hits, causes %v, heard %+v", lasts, len(hits), nd.causes(), nd.tally().Heard)
		}
	}
}

func TestTheEndOfADelayIsNoStandstill(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{100 * time.Millisecond, 1500 * time.Millisecond} {
		n := newNet(2, 5)
		n.fate = func(_, to int, _ *wire.Outgoing, _ []byte) []time.Duration {
			if to == 0 {
				return []time.Duration{delay}
			}
			return onTime
		}
		n.run(6 * time.Second)
		n.fate = nil
		n.run(5 * time.Second)
		if nd := n.nodes[0]; len(nd.causes()) > 0 || nd.Counters().HostSide > 0 {
			t.Errorf("after %v: causes %v, counters %+v", delay, nd.causes(), nd.Counters())
		}
	}
}

// Node 0's counters lag. It loses probes on their way out, and may die before its counters could show that.
func TestAWordAheadOfTheCountersStandsOnlyIfItsSenderLives(t *testing.T) {
	t.Parallel()
	for _, dies := range []bool{false, true} {
		n := newNet(3, 4)
		nd, lost := n.nodes[0], 0
		nd.counters = func(c *Check) { c.Age = 2 * time.Second }
		n.run(3 * time.Second)
		n.fate = func(from, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
			if from == 0 && isProbe(out) && n.random.IntN(100) == 0 {
				lost++
				return nil
			}
			return onTime
		}
		n.run(time.Second)
		n.fate = nil
		nd.assign(0, nd.plan.Keys...) // as in a large fleet, its next visit is far off
		n.run(500 * time.Millisecond)
		nd.paused = dies
		n.run(12 * time.Second)
		hits, harmed := n.hits(api.Loss)
		if harmed != lost || lost == 0 || slices.ContainsFunc(hits, func(h api.Hit) bool { return h.Unconfirmed != dies }) {
			t.Errorf("dies %v: of %d losses, these are reported: %+v", dies, lost, hits)
		}
	}
}

func TestASenderThatStopsStaysToBeAskedAgain(t *testing.T) {
	t.Parallel()
	n := newNet(4, 4)
	nd, lost := n.nodes[0], 0
	nd.counters = func(c *Check) { c.Age = time.Second }
	n.run(3 * time.Second)
	n.cut(func(from, _ int, out *wire.Outgoing) bool {
		drop := from == 0 && isProbe(out) && n.random.IntN(100) == 0
		if drop {
			lost++
		}
		return drop
	})
	n.run(time.Second)
	n.fate = nil
	nd.assign(0, nd.plan.Keys...)
	for n.run(200 * time.Millisecond); !nd.Settled(); {
		n.run(tick)
	}
	nd.paused = true
	n.run(12 * time.Second)
	if hits, harmed := n.hits(api.Loss); harmed != lost || slices.ContainsFunc(hits, func(h api.Hit) bool { return h.Unconfirmed }) {
		t.Errorf("%d of %d losses are reported: %+v", harmed, lost, hits)
	}
}

func TestADelayThatEndsByDroppingItsQueueIsNoStandstill(t *testing.T) {
	t.Parallel()
	n := newNet(5, 5)
	n.fate = func(_, to int, _ *wire.Outgoing, _ []byte) []time.Duration {
		if to == 0 {
			return []time.Duration{400 * time.Millisecond}
		}
		return onTime
	}
	n.run(6 * time.Second)
	n.fate, n.nodes[0].inbox = nil, nil
	n.run(5 * time.Second)
	if hits, _ := n.hits(api.Loss); len(n.nodes[0].causes()) > 0 || len(hits) == 0 {
		t.Errorf("causes %v, and %d hits", n.nodes[0].causes(), len(hits))
	}
}

// stutter stops a node for lasts, again and again, and runs it in between. As in a prober, a time without arrivals is a standstill.
// If the kernel stops too, what is sent to the node meanwhile is gone.
func (nd *node) stutter(times int, lasts, runs time.Duration, kernel bool) {
	for range times {
		from, began := nd.now, nd.net.now
		nd.paused = true
		nd.net.run(lasts)
		nd.paused = false
		meanwhile := func(d delivery) bool { return d.at > began && d.at <= nd.net.now }
		if kernel {
			nd.inbox = nil
		}
		if !slices.ContainsFunc(nd.inbox, func(d delivery) bool { return meanwhile(d) && d.at > began+tick }) {
			nd.StoodStill(from, nd.Now())
		}
		nd.net.run(runs)
	}
}

func TestABusyHostBehindADeadPortStillVouches(t *testing.T) {
	t.Parallel()
	n := newNet(1, 4)
	nd := n.nodes[0]
	n.cut(func(_, to int, _ *wire.Outgoing) bool { return to == 0 })
	began := nd.Now()
	nd.stutter(20, 80*time.Millisecond, 400*time.Millisecond, false)
	for at := 2 * time.Second; at < 7*time.Second; at += 100 * time.Millisecond {
		if !covers(nd.tally().Heard, began.Add(at)) {
			t.Fatalf("it did not listen %v into the fault: %+v", at, nd.tally().Heard)
		}
	}
	if len(nd.causes()) > 0 {
		t.Errorf("causes %v", nd.causes())
	}
}

func TestAHostThatBriefStandstillsKeepBlindSaysSo(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		times       int
		lasts, runs time.Duration
		arrive      int // in 1000
		labelled    bool
	}{
		"behind a port that drops nearly all": {25, 80 * time.Millisecond, 400 * time.Millisecond, 3, true},
		"on a sound fabric":                   {25, 80 * time.Millisecond, 400 * time.Millisecond, 1000, true},
		"hardly running":                      {50, 200 * time.Millisecond, tick, 1000, true},
		"for a short while":                   {5, 80 * time.Millisecond, 400 * time.Millisecond, 1000, false},
		"now and then":                        {4, 80 * time.Millisecond, 5 * time.Second, 1000, false},
	} {
		n := newNet(1, 4)
		nd := n.nodes[0]
		n.cut(func(_, to int, _ *wire.Outgoing) bool { return to == 0 && n.random.IntN(1000) >= c.arrive })
		nd.stutter(c.times, c.lasts, c.runs, c.arrive == 1000)
		n.drain()
		if slices.Contains(nd.causes(), api.Paused) != c.labelled {
			t.Errorf("%s: causes %v", name, nd.causes())
		}
		if hits, _ := n.hits(api.Loss); c.arrive == 1000 && len(hits) > 0 {
			t.Errorf("%s: %d hits", name, len(hits))
		}
	}
}

func TestTheTimeThatAHostStoodStillDoesNotShowItDeaf(t *testing.T) {
	t.Parallel()
	n := newNet(1, 4)
	nd := n.nodes[0]
	n.cut(func(_, to int, _ *wire.Outgoing) bool { return to == 0 }) // nothing comes in the moments for which it runs
	nd.stutter(15, 200*time.Millisecond, tick, true)
	n.drain()
	if hits, _ := n.hits(api.Loss); len(hits) > 0 {
		t.Errorf("%d hits", len(hits))
	}
}

// Node 0's counters lag, and each of its ticks is late. Asked again only whether it lives, it is unsure about delay.
// Its word for a loss stands, unless it finds that it dropped the probes: here no retraction gets through.
func TestASecondAnswerCanOnlyRetract(t *testing.T) {
	t.Parallel()
	for _, ownDrops := range []bool{false, true} {
		n := newNet(6, 4)
		nd, lost := n.nodes[0], map[int]bool{}
		nic := lateNIC{nd: nd, age: 2 * time.Second, lag: 2 * time.Second}
		nd.counters = func(c *Check) { c.Outbound = nic.shown(c) }
		n.run(3 * time.Second)
		n.cut(func(from, to int, out *wire.Outgoing) bool {
			drop := from == 0 && isProbe(out) && !lost[to] && n.random.IntN(10) == 0
			if drop {
				lost[to] = true
			}
			if drop && ownDrops {
				nic.drops = append(nic.drops, nd.Now())
			}
			return drop
		})
		for range 10 {
			nd.paused = true
			n.run(2 * tick)
			nd.paused = false
			n.run(tick)
		}
		nd.assign(0, nd.plan.Keys...)
		n.cut(func(from, _ int, _ *wire.Outgoing) bool { return from == 0 && len(nd.word.retractions) > 0 })
		n.run(4 * time.Second)
		n.drain()
		if c := checkBooks(t, n); ownDrops && c.HostSide != 3 || !ownDrops && c.Lost != 3 {
			t.Errorf("own drops %v: each of 3 peers lost a probe, and the counters are %+v", ownDrops, c)
		}
	}
}
