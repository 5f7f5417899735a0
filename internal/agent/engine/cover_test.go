package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// lateNIC shows each drop in its counters after a lag, and only in a reading a second if it is dear.
type lateNIC struct {
	nd       *node
	age, lag time.Duration
	dear     bool
	read     api.Instant
	drops    []api.Instant
}

func (c *lateNIC) shown(r *Check) (n uint64) {
	if r.Age, r.Partial = c.age, c.dear && (!c.nd.AwaitsCounters() || r.Began.Sub(c.read) < CheckEvery-2*tick); r.Partial {
		return 0
	}
	for c.read = r.Began; len(c.drops) > 0 && r.Began.Sub(c.drops[0]) >= c.lag; c.drops = c.drops[1:] {
		n++
	}
	return n
}

// For a second, 1% of a host's probes go missing. Its NIC dropped them, and says so late; or else the cable did.
func TestVerdictsWaitForLateCounters(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"in", "out", "cable"} {
		for _, nic := range []lateNIC{{}, {dear: true}, {age: 2 * time.Second, lag: 2 * time.Second}, {age: 2 * time.Second, lag: 2 * time.Second, dear: true}} {
			t.Run(fmt.Sprint(way, nic.age, nic.dear), func(t *testing.T) {
				n, harmed := newNet(5, 4), 0
				nic.nd = n.nodes[0]
				nic.nd.counters = func(c *Check) {
					if shown := nic.shown(c); way == "in" {
						c.Overruns = shown
					} else if way == "out" {
						c.Outbound = shown
					}
				}
				n.run(3 * time.Second)
				n.fate = func(from, to int, out *wire.Outgoing, _ []byte) []time.Duration {
					if own := to == 0 && way != "out" || from == 0 && way != "in"; !own || !isProbe(out) || out.Segment == 0 || n.random.IntN(100) > 0 {
						return onTime
					}
					harmed, nic.drops = harmed+1, append(nic.drops, nic.nd.Now())
					return nil
				}
				n.run(time.Second)
				n.fate = nil
				n.run(4 * time.Second)
				want := map[string][]api.Cause{"in": {api.Overload}, "out": {api.SendDrops}}[way]
				_, lost := n.hits(api.Loss)
				if harmed < 10 || way == "cable" && lost != harmed || way != "cable" && lost > 0 || !slices.Equal(nic.nd.causes(), want) {
					t.Errorf("%d of %d are reported lost; causes %v", lost, harmed, nic.nd.causes())
				}
			})
		}
	}
}

func TestCleanCoversALossAsSoonAsTheCountersCan(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{0, 2 * time.Second} {
		for _, discards := range []uint64{0, 1} {
			n := newNet(6, 4)
			var lost api.Instant
			nic := lateNIC{nd: n.nodes[0], age: age, lag: age}
			nic.nd.counters = func(c *Check) { c.Discards = discards * nic.shown(c) }
			n.run(3*time.Second + 300*time.Millisecond)
			n.fate = func(_, to int, out *wire.Outgoing, _ []byte) []time.Duration {
				if to != 0 || lost != 0 || !isProbe(out) || out.Segment == 0 {
					return onTime
				}
				lost, nic.drops = nic.nd.Now(), []api.Instant{nic.nd.Now()}
				return nil
			}
			var cleared time.Duration
			for range 3 * time.Second / tick {
				n.run(tick)
				if since, until := nic.nd.Clean(); cleared == 0 && lost != 0 && since < lost && lost < until {
					cleared = nic.nd.Now().Sub(lost)
				}
			}
			if discards > 0 && cleared != 0 || discards == 0 && (cleared < max(age, 1) || cleared > age+200*time.Millisecond) {
				t.Errorf("counters %v old with %d discards: clean after %v", age, discards, cleared)
			}
		}
	}
}

func TestAPauseIsNotTimeSpentWaitingForCounters(t *testing.T) {
	nd := newNet(1, 2).nodes[0]
	nd.net.now += 20 * time.Second
	if nd.Begin(nd.Now()); nd.Behind() > 0 {
		t.Errorf("behind by %v on waking", nd.Behind())
	}
	for range 11 * time.Second / tick {
		nd.net.now += tick
		nd.Begin(nd.Now())
	}
	if nd.Behind() < 10*time.Second {
		t.Errorf("behind by %v after 11 s without a reading", nd.Behind())
	}
}
