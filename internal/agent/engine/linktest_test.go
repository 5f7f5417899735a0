package engine

import (
	"cmp"
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// burst has node 0 test a five-tuple to node 1, and returns what each says.
func burst(n *testNet) (sent, counted api.TaskResult) {
	from, to := n.nodes[0], n.nodes[1]
	tuple := from.ports.Slot(from.addr, to.addr, 1<<20).Tuple
	from.StartTasks([]api.Task{{
		Test: 7, Send: []api.Burst{{Tuple: tuple, Probes: 20_000}}, For: time.Second,
		Traces: []api.TraceTask{{Tuple: tuple, Ask: 0b110}}, TraceWait: 100 * time.Millisecond,
	}})
	n.run(1200 * time.Millisecond)
	to.StartTasks([]api.Task{{Test: 7, Count: []api.Tuple{tuple}, Back: 1300 * time.Millisecond}})
	n.run(100 * time.Millisecond)
	return from.TaskResults()[0], to.TaskResults()[0]
}

func TestALinkTestCountsEachProbeOnceAndMakesNoHits(t *testing.T) {
	n := newNet(1, 3)
	tuple := n.nodes[0].ports.Slot(n.nodes[0].addr, n.nodes[1].addr, 1<<20).Tuple
	seen, lost, flipped := 0, 0, 0
	n.fate = func(_, _ int, out *wire.Outgoing, packet []byte) []time.Duration {
		if out.Tuple != tuple {
			return onTime
		}
		switch seen++; seen % 1000 {
		case 0:
			lost++
			return nil
		case 100:
			packet[len(packet)-1] ^= 8
			flipped++
		case 200:
			return []time.Duration{time.Millisecond, 2 * time.Millisecond}
		}
		return onTime
	}
	sent, counted := burst(n)
	s, c := sent.Sent[0], counted.Counted[0]
	if s.Probes != seen || seen < 20_000 || seen > 20_100 || c.Probes != seen-lost || c.Trains != s.Trains-lost || c.Corrupt != flipped || c.Detoured {
		t.Errorf("sent %+v and counted %+v, but %d of %d were lost and %d flipped", s, c, lost, seen, flipped)
	}
	if hops := sent.Paths[0].Hops; !sent.Vouched || !counted.Vouched || hops[0].IsValid() || hops[2] != router(tuple, 3) {
		t.Errorf("the results are %+v and %+v", sent, counted)
	}
	n.drain()
	if hits, _ := n.hits(api.Loss); len(hits) > 0 {
		t.Errorf("the test's losses went out as %+v", hits)
	}
}

func TestALinkTestKeepsToTheLimitAndToWhatHostsCanVouchFor(t *testing.T) {
	n := newNet(1, 3)
	reassign(func(a *api.Assignment) { a.MaxMbit = 10 }, n.nodes...)
	n.run(time.Second)
	n.nodes[0].bytes, n.nodes[0].leaks, n.nodes[1].full = 0, 1, true
	sent, counted := burst(n)
	if mbit := float64(n.nodes[0].bytes) * 8e-6 / 1.3; mbit > 10 || sent.Sent[0].Probes == 0 || sent.Vouched || counted.Vouched {
		t.Errorf("%.1f Mbit/s gave %+v and %+v", mbit, sent, counted)
	}
}

func TestPeersLeaveAPausedHostAloneAtOnce(t *testing.T) {
	n := newNet(1, 5)
	paused := n.nodes[0]
	reassign(func(a *api.Assignment) { a.Paused = true }, paused)
	reassign(func(a *api.Assignment) { a.Absent = []netip.Addr{paused.addr} }, n.nodes[1:]...)
	n.fate = func(from, to int, _ *wire.Outgoing, _ []byte) []time.Duration {
		if from == paused.index || to == paused.index {
			t.Fatalf("node %d sent to node %d", from, to)
		}
		return onTime
	}
	n.run(10 * time.Second)
}

func TestARunningTestSendsNothingToAHostThatIsPaused(t *testing.T) {
	n := newNet(1, 3)
	from, to := n.nodes[0], n.nodes[1]
	tuple := from.ports.Slot(from.addr, to.addr, 1<<20).Tuple
	from.StartTasks([]api.Task{{Test: 7, Send: []api.Burst{{Tuple: tuple, Probes: 20_000}}, For: time.Second}})
	n.run(200 * time.Millisecond)
	reassign(func(a *api.Assignment) { a.Absent = []netip.Addr{to.addr} }, from)
	n.run(1200 * time.Millisecond)
	if sent := from.TaskResults()[0].Sent[0].Probes; sent == 0 || sent > 5000 {
		t.Errorf("it sent %d probes, of which 4,000 were due before the pause", sent)
	}
}

func TestAHostThatWasJustHeldUpSendsNoTestAndOffersNone(t *testing.T) {
	n := newNet(1, 4)
	from, to := n.nodes[0], n.nodes[1]
	run := func(d time.Duration) {
		for range d / tick {
			n.run(tick)
			from.WatchPace(func() time.Duration { return 0 })
		}
	}
	test := func() (spare float64, probes int) {
		spare = from.Spare()
		from.StartTasks([]api.Task{{Send: []api.Burst{{Tuple: from.ports.Slot(from.addr, to.addr, 1<<20).Tuple, Probes: 1000}}, For: 5 * tick}})
		run(time.Second)
		return spare, from.TaskResults()[0].Sent[0].Probes
	}
	run(3 * time.Second)
	from.paused = true
	n.run(3 * tick)
	from.paused = false
	run(tick)
	if spare, probes := test(); spare != 0 || probes != 0 {
		t.Errorf("it offers %g probes/s, and sent %d", spare, probes)
	}
	if spare, probes := test(); spare == 0 || probes < 1000 {
		t.Errorf("a second later it offers %g probes/s, and sent %d", spare, probes)
	}
}

func TestAReceiverReportsWhenATestFirstLostAProbe(t *testing.T) {
	t.Run("many", func(t *testing.T) { losesInATest(t, 5500, 3) })
	t.Run("only in the last train", func(t *testing.T) { losesInATest(t, 10_000, 1) })
}

// losesInATest has a test of 10,000 probes lose every 500th, from the given one on.
func losesInATest(t *testing.T, firstLost, want int) {
	n := newNet(1, 3)
	from, to := n.nodes[0], n.nodes[1]
	n.run(time.Second)
	tuple, path := from.ports.Slot(from.addr, to.addr, 1<<20).Tuple, api.Path{Asked: 6}
	seen, first := 0, api.Instant(0)
	n.fate = func(_, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
		if out.Tuple == tuple {
			if seen++; seen >= firstLost && seen%500 == 0 {
				first = cmp.Or(first, to.Now())
				return nil
			}
		}
		return onTime
	}
	from.StartTasks([]api.Task{{Test: 7, Send: []api.Burst{{Tuple: tuple, Probes: 10_000}}, For: 500 * time.Millisecond}})
	to.StartTasks([]api.Task{{Test: 7, Count: []api.Tuple{tuple}, Paths: []api.Path{path}, For: 600 * time.Millisecond}})
	n.run(time.Second)
	if losses := to.found.TestLosses; len(losses) != want || losses[0].At.Sub(first).Abs() > 5*time.Millisecond || losses[0].Harmed != 1 || losses[0].Path.Asked != path.Asked {
		t.Errorf("the first loss was at %d, and the report has %+v", first, losses)
	}
}

// A five-tuple's probes all come at the start of a long test, as when its sender is paused or has few to send.
func TestACountIsWholeOrIsNotVouchedFor(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		idle    time.Duration
		others  int // five-tuples of another test, at the end of that time
		vouched bool
	}{
		"the longest test":       {idle: 47 * time.Second, vouched: true},
		"longer than is kept":    {idle: 70 * time.Second},
		"its room has been used": {idle: 6 * time.Second, others: 256},
	} {
		n := newNet(1, 2)
		from, to := n.nodes[0], n.nodes[1]
		tuple := from.ports.Slot(from.addr, to.addr, 1<<20).Tuple
		from.StartTasks([]api.Task{{Test: 7, Send: []api.Burst{{Tuple: tuple, Probes: 1}}}})
		n.run(c.idle)
		for i := range c.others {
			from.StartTasks([]api.Task{{Test: uint16(8 + i), Send: []api.Burst{{Tuple: tuple, Probes: 1}}}})
		}
		n.run(5 * tick)
		to.StartTasks([]api.Task{{Test: 7, Count: []api.Tuple{tuple}, Back: c.idle + time.Second}})
		n.run(5 * tick)
		if r := to.TaskResults()[0]; r.Vouched != c.vouched || r.Vouched && r.Counted[0].Probes != 1 {
			t.Errorf("%s: %+v", name, r)
		}
	}
}
