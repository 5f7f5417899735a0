package engine

import (
	"fmt"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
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

// The host's kernel is kept waiting together with its agent, for too short a time to count as a standstill, and stamps what has come meanwhile on waking.
func TestAStarvedKernelsLateStampsAreNoDelay(t *testing.T) {
	t.Parallel()
	n := newNet(1, 4)
	nd := n.nodes[0]
	for range 10 {
		nd.paused = true
		n.run(tick)
		for i := range nd.inbox {
			nd.inbox[i].at = n.now
		}
		nd.paused = false
		n.run(200 * time.Millisecond)
	}
	var failure error
	if hits, _ := n.hits(api.Delay); len(hits) > 0 {
		failure = fmt.Errorf("%d trains are reported late", len(hits))
	}
	known.Expect(t, "starved-hosts", `^\d+ trains are reported late`, failure)
}
