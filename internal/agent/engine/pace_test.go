package engine

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestAStarvedAgentShedsWorkAndComesBack(t *testing.T) {
	t.Parallel()
	for _, starved := range []bool{true, false} { // or else it is stopped
		n, waited := newNet(1, 4), time.Duration(0)
		nd := n.nodes[0]
		run := func(d time.Duration) (sent uint64) {
			before := nd.Counters().Sent
			for range d / tick {
				n.run(tick)
				nd.WatchPace(func() time.Duration { return waited })
			}
			return nd.Counters().Sent - before
		}
		full := run(time.Second)
		for range 8 {
			nd.paused = true
			n.run(400 * time.Millisecond)
			if nd.paused = false; starved {
				waited += 400 * time.Millisecond
			}
			run(2 * tick)
		}
		if sent := run(time.Second); (sent < full/4) != starved || (nd.Interval() > tick) != starved {
			t.Errorf("starved %v: %d probes of %d, a tick every %v", starved, sent, full, nd.Interval())
		}
		run(7 * time.Second)
		if sent := run(time.Second); sent < full*9/10 || nd.Shedding() || nd.Interval() != tick {
			t.Errorf("starved %v: %d probes of %d after 8 s", starved, sent, full)
		}
		n.drain()
		if hits, _ := n.hits(api.Loss); len(hits) > 0 || checkBooks(t, n).Unknown > 0 {
			t.Errorf("starved %v: %+v", starved, hits)
		}
	}
}

// starve makes a host's kernel wait now and then, too briefly to count as a standstill.
// What comes meanwhile is stamped on waking. If it is sending, what it was just given leaves only then. Its agent may wait with it.
func starve(sending, agentWaits bool, onTheWire time.Duration) *node {
	n := newNet(1, 4)
	nd, held := n.nodes[3], time.Duration(0)
	n.fate = func(from, _ int, _ *wire.Outgoing, _ []byte) []time.Duration {
		if from == nd.index {
			return []time.Duration{onTime[0] + held}
		}
		return onTime
	}
	for range 20 {
		if sending {
			held = 35*time.Millisecond + onTheWire
			n.run(tick)
			held = 0
		}
		for _, paused := range []bool{true, false} {
			nd.paused = paused
			if n.run(tick); !agentWaits && paused {
				nd.Begin(nd.Now())
			}
			for i := range nd.inbox {
				if paused && !sending {
					nd.inbox[i].at = n.now + tick/2 + onTheWire
				}
			}
		}
		n.run(200 * time.Millisecond)
	}
	return nd
}

func lateTrains(sending, agentWaits bool, onTheWire time.Duration) int {
	hits, _ := starve(sending, agentWaits, onTheWire).net.hits(api.Delay)
	return len(hits)
}

func TestAStarvedKernelsLateStampsAreNoDelay(t *testing.T) {
	t.Parallel()
	if late := lateTrains(false, true, 0); late > 0 {
		t.Errorf("%d trains to it are reported late", late)
	}
	if late := lateTrains(true, true, 0); late > 0 {
		t.Errorf("%d trains from it are reported late", late)
	}
	if lateTrains(false, true, 60*time.Millisecond) == 0 || lateTrains(true, false, 0) == 0 {
		t.Error("delay that no wait accounts for is not reported")
	}
}

func TestAKernelThatWaitsWhileItsAgentRunsGivesNoDelay(t *testing.T) {
	t.Parallel()
	nd := starve(false, false, 0)
	if late, _ := nd.net.hits(api.Delay); len(late) > 0 || !slices.Equal(nd.causes(), []api.Cause{api.Unlocated}) {
		t.Errorf("%d trains are reported late, and causes %v", len(late), nd.causes())
	}
}
