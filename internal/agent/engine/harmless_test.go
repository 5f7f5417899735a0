package engine

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/linktest"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestABriefStandstillTakesNoneOfTheFabricsLossOnItself(t *testing.T) {
	t.Parallel()
	n := newNet(1, 4)
	nd := n.nodes[0]
	var seen, dropped uint64
	n.fate = func(_, to int, out *wire.Outgoing, _ []byte) []time.Duration {
		if to != 0 || out.Segment == 0 || nd.paused || len(out.Payload) < 4*out.Segment {
			return onTime
		}
		if seen++; seen%20 == 0 {
			dropped++
			return nil
		}
		return onTime
	}
	n.run(time.Second)
	from := nd.Now().Add(tick / 2)
	nd.tick()
	nd.paused = true
	n.run(4 * tick)
	nd.paused, nd.inbox = false, nil
	nd.StoodStill(from, nd.Now().Add(-tick/2))
	n.run(time.Second)
	n.drain()
	if c := nd.Counters(); c.HostSide == 0 || c.Lost != dropped || len(nd.causes()) > 0 {
		t.Errorf("the fabric dropped %d; %+v, causes %v", dropped, c, nd.causes())
	}
}

func TestAnOverflowThatATestCausedIsNotTheHostsTrouble(t *testing.T) {
	t.Parallel()
	for probes, want := range map[int][]api.Cause{100: {api.Overload}, 40_000: nil} {
		n := newNet(1, 3)
		from, to := n.nodes[0], n.nodes[1]
		tuple := from.ports.Slot(from.addr, to.addr, 1<<20).Tuple
		from.StartTasks([]api.Task{{Send: []api.Burst{{Tuple: tuple, Probes: probes}}, For: 10 * tick}})
		to.StartTasks([]api.Task{{Count: []api.Tuple{tuple}, For: 12 * tick}})
		n.run(6 * tick)
		to.full = true
		n.run(tick)
		to.full = false
		n.drain()
		if _, lost := n.hits(api.Loss); lost > 0 || to.TaskResults()[0].Vouched || !slices.Equal(to.causes(), want) {
			t.Errorf("beside a test of %d probes, %d are lost, with causes %v", probes, lost, to.causes())
		}
	}
}

func TestAHostOffersWhatItCanAfford(t *testing.T) {
	t.Parallel()
	n := newNet(1, 3) // its probes arrive one by one
	nd := n.nodes[0]
	n.run(10 * time.Second)
	if spare := nd.Spare(); spare != 10_000 {
		t.Errorf("without offloads it offers %.0f probes/s", spare)
	}
	offer := func() float64 {
		for range 2000 {
			nd.tester.Read(32)
		}
		return nd.Spare()
	}
	if spare := offer(); spare != 400_000 {
		t.Errorf("with offloads it offers %.0f", spare)
	}
	reassign(func(a *api.Assignment) { a.MTU = 9000 }, nd)
	if bytes := offer() * nd.sender.MeanPayload(); bytes > 1.001*linktest.MostBytes || bytes < linktest.MostBytes/2 {
		t.Errorf("with jumbo frames it offers %.0f bytes/s", bytes)
	}
	reassign(nil, nd)
	nd.perTrain = 70 * time.Microsecond // 10 µs a probe
	n.run(20 * time.Second)
	if spare := offer(); spare < 20_000 || spare > 30_000 {
		t.Errorf("with slow sends it offers %.0f", spare)
	}
}

func TestOneShortWaitForACPUIsNoTrouble(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		times            int
		length, waited   time.Duration
		resumedAfter     int // ticks
		reported, slower bool
	}{
		"one wait":                {times: 1, length: 400 * time.Millisecond, waited: 400 * time.Millisecond},
		"two":                     {times: 2, length: 400 * time.Millisecond, waited: 400 * time.Millisecond, reported: true, slower: true},
		"a long one":              {times: 1, length: 2 * time.Second, waited: 2 * time.Second, reported: true, slower: true},
		"frozen":                  {times: 1, length: 400 * time.Millisecond, reported: true},
		"stopped, on a busy host": {times: 1, length: 400 * time.Millisecond, waited: 400 * time.Millisecond, resumedAfter: 1, reported: true},
		"and the signal is late":  {times: 1, length: 400 * time.Millisecond, waited: 400 * time.Millisecond, resumedAfter: 3, reported: true},
	} {
		n, waited := newNet(1, 4), time.Duration(0)
		nd := n.nodes[0]
		for range c.times {
			nd.paused = true
			n.run(c.length)
			nd.paused, waited = false, waited+c.waited
			for i := range 5 {
				if n.run(tick); i+1 == c.resumedAfter {
					nd.Resumed()
				}
				nd.WatchPace(func() time.Duration { return waited })
			}
		}
		if slices.Contains(nd.causes(), api.Paused) != c.reported || nd.Shedding() != c.slower {
			t.Errorf("%s: causes %v, shedding %v", name, nd.causes(), nd.Shedding())
		}
	}
}

func TestMildDelayLeavesTheSwitchesRepliesForLoss(t *testing.T) {
	t.Parallel()
	for delay, sparing := range map[time.Duration]bool{30 * time.Millisecond: true, 300 * time.Millisecond: false} {
		n := newNet(7, 4)
		n.fate = func(from, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
			if from == 0 && isProbe(out) && out.Tuple.SrcPort%4 == 0 {
				return []time.Duration{delay}
			}
			return onTime
		}
		n.run(2 * time.Second)
		n.drain()
		hits, _ := n.hits(api.Delay)
		traced := len(slices.DeleteFunc(slices.Clone(hits), func(h api.Hit) bool { return h.Path == nil }))
		if len(hits) < 20 || traced == 0 || traced < len(hits)/4 != sparing {
			t.Errorf("%v: %d of %d hits are traced", delay, traced, len(hits))
		}
	}
}
