package engine

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// checkBooks asserts that every probe sent ended in exactly one counter.
func checkBooks(t *testing.T, n *testNet) (total api.Counters) {
	t.Helper()
	for _, nd := range n.nodes {
		c := nd.Counters()
		total.Sent += c.Sent
		total.Received += c.Received
		total.Lost += c.Lost
		total.Late += c.Late
		total.HostSide += c.HostSide
		total.Unknown += c.Unknown
	}
	if total.Sent == 0 || total.Sent != total.Received+total.Lost+total.Late+total.HostSide+total.Unknown {
		t.Errorf("the books do not balance: %+v", total)
	}
	return total
}

func TestCleanFleetSaysNothing(t *testing.T) {
	t.Parallel()
	n := newNet(1, 5)
	n.run(20 * time.Second)
	n.drain()
	if c := checkBooks(t, n); c.Received != c.Sent || c.Sent < 5*2000*22 || c.Sent > 5*2000*24 {
		t.Errorf("counters %+v", c)
	}
	for _, nd := range n.nodes {
		if f := nd.found; len(f.Hits)+len(f.Unanswered)+len(f.Unheard)+len(f.Host)+len(f.Surveys) > 0 {
			t.Errorf("evidence from a clean fleet: %+v", f)
		}
		if surveys := nd.Surveys(); len(surveys) < 4 || !surveys[0].Path.Hops[1].IsValid() {
			t.Errorf("routine surveys: %+v", surveys)
		}
	}
}

// Whatever mix of loss, lost summaries, duplicates and delay up to 2 s hits probes and messages alike,
// the loss reported is the loss that happened: same five-tuples, counts and times.
func TestLossReportedIsLossInjected(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n := newNet(seed, 3+int(seed%4))
			r := n.random
			drop, hole, delay, duplicate := r.Float64()/50, r.Float64()/10, r.Float64()/20, r.Float64()/20
			type train struct {
				tuple api.Tuple
				at    time.Duration
			}
			lost := map[train]int{}
			n.fate = func(_, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
				switch {
				case r.Float64() < drop || float64(out.Tuple.SrcPort%97) < hole*97:
					if isProbe(out) {
						lost[train{out.Tuple, n.now}]++
					}
					return nil
				case r.Float64() < delay:
					return []time.Duration{time.Duration(r.Int64N(int64(2 * time.Second)))}
				case r.Float64() < duplicate:
					return []time.Duration{onTime[0], time.Duration(r.Int64N(int64(5 * time.Second)))}
				}
				return onTime
			}
			n.run(8 * time.Second)
			n.drain()
			hits, harmed := n.hits(api.Loss)
			if c := checkBooks(t, n); c.Lost != uint64(harmed) || c.HostSide+c.Unknown > 0 {
				t.Errorf("%d reported, counters %+v", harmed, c)
			}
			for _, h := range hits {
				for tr, count := range lost {
					if tr.tuple == h.Tuple && count == h.Harmed && (h.At.Sub(0)-tr.at).Abs() < 50*time.Millisecond {
						delete(lost, tr)
						harmed -= count
					}
				}
			}
			if len(lost) > 0 || harmed != 0 {
				t.Errorf("of %d hits, %d probes are invented, and missed are %v", len(hits), harmed, lost)
			}
			if flips, _ := n.hits(api.Corruption); len(flips) > 0 {
				t.Errorf("invented flips: %+v", flips)
			}
		})
	}
}

func TestOneLostProbeIsTracedAndReportedAfterGrace(t *testing.T) {
	t.Parallel()
	n := newNet(2, 4)
	var tuple api.Tuple
	n.fate = func(_, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
		if isProbe(out) {
			tuple, n.fate = out.Tuple, nil
			return nil
		}
		return onTime
	}
	n.run(2 * time.Second)
	if hits, _ := n.hits(api.Loss); len(hits) > 0 {
		t.Fatalf("reported before a late probe could have come: %+v", hits)
	}
	n.run(200 * time.Millisecond)
	hits, harmed := n.hits(api.Loss)
	if harmed != 1 || hits[0].Tuple != tuple || hits[0].Path == nil || hits[0].Path.Hops[1] != router(tuple, 2) {
		t.Fatalf("got %+v", hits)
	}
}

func TestVeryLateProbesAreRecalled(t *testing.T) {
	t.Parallel()
	n := newNet(3, 4)
	n.fate = func(_, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
		if isProbe(out) && n.random.IntN(500) == 0 {
			return []time.Duration{4 * time.Second}
		}
		return onTime
	}
	n.run(3 * time.Second)
	n.drain()
	_, harmed := n.hits(api.Loss)
	recalled := 0
	for _, nd := range n.nodes {
		for _, r := range nd.found.Recalls {
			recalled += r.Count
		}
	}
	if c := checkBooks(t, n); harmed == 0 || recalled != harmed || c.Lost != 0 {
		t.Errorf("%d reported, %d recalled, counters %+v", harmed, recalled, c)
	}
}

func TestHostTroubleIsNeverLoss(t *testing.T) {
	t.Parallel()
	troubles := map[string]struct {
		set  func(nd *node, on bool)
		want []api.Cause
	}{
		"pause":    {func(nd *node, on bool) { nd.paused = on }, []api.Cause{api.Paused}},
		"overload": {func(nd *node, on bool) { nd.full = on }, []api.Cause{api.Overload}},
		"crash": {func(nd *node, on bool) {
			if nd.paused = on; !on {
				nd.start()
			}
		}, nil},
		"firewall": {func(nd *node, on bool) {
			if nd.refuse = nil; on {
				nd.refuse = errors.New("operation not permitted")
			}
		}, []api.Cause{api.SendDrops}},
		"qdisc": {func(nd *node, on bool) {
			if nd.net.fate = nil; on {
				nd.net.fate = func(from, _ int, _ *wire.Outgoing, _ []byte) []time.Duration {
					if from == nd.index && nd.net.random.IntN(5) == 0 {
						nd.leaks++
						return nil
					}
					return onTime
				}
			}
		}, []api.Cause{api.SendDrops}},
		"another key": {func(nd *node, on bool) {
			if nd.assign(2000, api.ProbeKey{1}); on {
				nd.assign(2000, api.ProbeKey{2})
			}
		}, nil},
	}
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			n := newNet(4, 5)
			var last time.Duration // when the long trouble began
			for _, lasts := range []time.Duration{300 * time.Millisecond, 2 * time.Second, 7 * time.Second} {
				last = n.now
				trouble.set(n.nodes[0], true)
				n.run(lasts)
				trouble.set(n.nodes[0], false)
				n.run(5 * time.Second)
			}
			n.drain()
			if got := n.nodes[0].causes(); !slices.Equal(got, trouble.want) {
				t.Errorf("causes %v, want %v", got, trouble.want)
			}
			for i, nd := range n.nodes {
				// A peer cannot tell a host that is long away from a black hole, and says only that its visits went unanswered.
				unanswered := slices.DeleteFunc(nd.found.Unanswered, func(u api.Unanswered) bool {
					return i > 0 && u.Tuple.Dst == n.nodes[0].addr && u.At.Sub(nd.offset) > last-100*time.Millisecond
				})
				unheard := slices.DeleteFunc(nd.found.Unheard, func(u api.Unheard) bool { return u.Src == n.nodes[0].addr || i == 0 && name != "pause" })
				if len(nd.found.Hits)+len(unanswered)+len(unheard) > 0 || i > 0 && len(nd.found.Host) > 0 {
					t.Errorf("host %d reports %+v, %+v, %+v and %+v", i, nd.found.Hits, unanswered, unheard, nd.found.Host)
				}
			}
		})
	}
}

func TestFlipsAreCountedExactly(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		at, oneIn int
		bit       uint8
	}{"every packet": {28 + 9, 1, 3}, "late offset": {28 + 500, 10, 0}, "TTL of a few": {8, 100, 1}, "TTL of all": {8, 1, 4}} {
		t.Run(name, func(t *testing.T) {
			n := newNet(6, 4)
			want := 0
			n.fate = func(from, _ int, out *wire.Outgoing, packet []byte) []time.Duration {
				lone := c.at == 8 && c.bit < 3 && out.Segment < 2*wire.MinSize // too few probes to compare
				if from == 0 && c.at < len(packet) && !lone && n.random.IntN(c.oneIn) == 0 && (c.at != 8 || c.bit > 2 || out.Segment < 300) {
					packet[c.at] ^= 1 << c.bit
					want++
				}
				return onTime
			}
			n.run(3 * time.Second)
			n.drain()
			got := 0
			hits, _ := n.hits(api.Corruption)
			for _, h := range hits {
				for _, f := range h.Flips {
					if got += f.Count; f.Bit != c.bit || f.Offset != c.at%28 && f.Offset != c.at-28 {
						t.Fatalf("wrong flip %+v", f)
					}
				}
			}
			if c := checkBooks(t, n); got != want || want == 0 || c.Lost > 0 {
				t.Errorf("%d flips reported of %d; counters %+v", got, want, c)
			}
		})
	}
}

func TestDelayIsReportedAsDelay(t *testing.T) {
	t.Parallel()
	n := newNet(7, 4)
	n.fate = func(from, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
		if from == 0 && out.Tuple.SrcPort%4 == 0 {
			return []time.Duration{1990 * time.Millisecond}
		}
		return onTime
	}
	n.run(5 * time.Second)
	n.drain()
	hits, _ := n.hits(api.Delay)
	if c := checkBooks(t, n); c.Lost > 0 || len(hits) == 0 || (hits[0].Delay-1990*time.Millisecond).Abs() > time.Millisecond {
		t.Errorf("counters %+v, delay hits %+v", c, hits)
	}
}

func TestTracesStayInBudget(t *testing.T) {
	t.Parallel()
	n := newNet(8, 4)
	n.fate = func(int, int, *wire.Outgoing, []byte) []time.Duration {
		if n.random.IntN(3) == 0 {
			return nil
		}
		return onTime
	}
	n.run(10 * time.Second)
	for _, nd := range n.nodes {
		if most := 40 + 20*13; nd.traces > most || nd.traces < most/2 {
			t.Errorf("%d trace probes, want up to %d", nd.traces, most)
		}
	}
}

func TestAnOutageDoesNotMultiplyTheLoad(t *testing.T) {
	t.Parallel()
	n := newNet(9, 60)
	trains, messages := 0, 0
	n.fate = func(_, _ int, out *wire.Outgoing, packet []byte) []time.Duration {
		if !isProbe(out) {
			messages++
		} else if packet[4] == 0 && packet[5] == 0 { // the IPv4 id of a train's first probe
			trains++
		}
		return nil
	}
	n.run(6 * time.Second)
	if messages == 0 || messages > trains/2 {
		t.Errorf("%d messages beside %d trains", messages, trains)
	}
}
