package engine

import (
	"math"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// tally is a heartbeat's, when all earlier evidence has been delivered.
func (nd *node) tally() api.Tally { return nd.Tallies(Delivered{Saved: nd.Now()}, true)[0] }

func covers(spans []api.Span, at api.Instant) bool {
	return slices.ContainsFunc(spans, func(s api.Span) bool { return s.From <= at && at < s.Until })
}

func probeRate(s api.Span) float64 { return float64(s.Probes) / s.Until.Sub(s.From).Seconds() }

func TestASteadyFlowIsOneFreshSpan(t *testing.T) {
	t.Parallel()
	n := newNet(1, 5)
	n.run(20 * time.Second)
	for _, nd := range n.nodes {
		got := nd.tally()
		for _, spans := range [][]api.Span{got.Sent, got.Heard} {
			if len(spans) != 1 || math.Abs(probeRate(spans[0])-2000) > 40 || nd.Now().Sub(spans[0].Until) > 360*time.Millisecond {
				t.Fatalf("at %v: %+v", nd.Now(), got)
			}
		}
		if sent := float64(got.Sent[0].Trains) / got.Sent[0].Until.Sub(got.Sent[0].From).Seconds(); math.Abs(4*float64(got.Rates[0])/sent-1) > 0.02 {
			t.Errorf("rates %v, but %.0f trains/s to 4 peers", got.Rates, sent)
		}
	}
}

func TestSuddenSilenceShowsAtOnce(t *testing.T) {
	t.Parallel()
	for silenced, want := range map[int]float64{2: 1000, 4: 0} {
		n := newNet(2, 5)
		n.run(20 * time.Second)
		nd, start := n.nodes[0], n.nodes[0].Now()
		n.cut(func(from, to int, _ *wire.Outgoing) bool { return to == 0 && from <= silenced })
		n.run(900 * time.Millisecond)
		got := nd.tally()
		if last := got.Heard[len(got.Heard)-1]; last.From.Sub(start).Abs() > 200*time.Millisecond || math.Abs(probeRate(last)-want) > 400 || len(got.Sent) != 1 {
			t.Errorf("%d peers silenced at %v: %+v", silenced, start, got)
		}
	}
}

// Whatever has become of reports and warnings, the collector never has a Heard span with a lost probe that it does not know of.
func TestHeardNeverPassesUntoldHarm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		n := newNet(seed, 4)
		nd := n.nodes[0]
		var lost, warned []api.Instant
		n.cut(func(_, to int, out *wire.Outgoing) bool {
			drop := to == 0 && isProbe(out) && (n.random.IntN(3000) == 0 || (int(out.Tuple.SrcPort)+int(n.now/time.Millisecond))%997 == 0)
			if drop {
				lost = append(lost, nd.Now().Add(onTime[0]))
			}
			return drop
		})
		var d Delivered
		var saved int
		passed := false
		for range 200 {
			n.run(100 * time.Millisecond)
			for _, h := range nd.Warnings() {
				warned = append(warned, h.At)
			}
			if n.random.IntN(30) == 0 {
				warned, d.WarnedSince = nil, nd.Now()
			}
			if n.random.IntN(10) == 0 {
				d.Saved, saved = nd.Now(), len(nd.found.Hits)
			}
			known := slices.Clone(warned)
			for _, h := range nd.found.Hits[:saved] {
				known = append(known, h.At)
			}
			heard := nd.Tallies(d, false)[0].Heard
			for _, at := range lost {
				if passed = passed || covers(heard, at); covers(heard, at) && !slices.Contains(known, at) {
					t.Fatalf("seed %d: at %v, %+v covers the loss at %v", seed, nd.Now(), heard, at)
				}
			}
		}
		if last := nd.found.Hits[0].At; !passed || !slices.ContainsFunc(nd.found.Tallies, func(t api.Tally) bool { return covers(t.Heard, last) && covers(t.Sent, last) }) {
			t.Errorf("seed %d: no tally covers the loss at %v", seed, last)
		}
	}
}

func TestTalliesLeaveOutHostTrouble(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		set         func(nd *node, on bool)
		sent, heard bool
	}{
		"stall":    {func(nd *node, on bool) { nd.paused = on }, false, false},
		"overflow": {func(nd *node, on bool) { nd.full = on }, true, false},
		"qdisc":    {func(nd *node, _ bool) { nd.leaks++ }, false, true},
		"another key": {func(nd *node, on bool) {
			if on {
				nd.assign(2000, api.ProbeKey{2})
			}
		}, false, false},
	} {
		n := newNet(3, 5)
		nd := n.nodes[0]
		c.set(nd, true)
		n.run(500 * time.Millisecond)
		during := nd.Now()
		n.run(500 * time.Millisecond)
		c.set(nd, false)
		n.run(3 * time.Second)
		if got := nd.tally(); covers(got.Sent, during) != c.sent || covers(got.Heard, during) != c.heard {
			t.Errorf("%s at %v: %+v", name, during, got)
		}
	}
}

func TestAPauseLeavesNoEvidence(t *testing.T) {
	t.Parallel()
	n := newNet(4, 5)
	nd, others := n.nodes[0], n.nodes[1:]
	reassign(func(a *api.Assignment) { a.Paused = true }, nd)
	bytes := nd.bytes
	n.run(2 * time.Second)
	during := nd.Now()
	reassign(func(a *api.Assignment) { a.Absent = append(a.Absent, nd.addr) }, others...)
	n.run(8 * time.Second)
	if nd.bytes != bytes {
		t.Errorf("%d bytes were sent", nd.bytes-bytes)
	}
	reassign(nil, others...)
	n.run(2 * time.Second)
	reassign(nil, nd)
	n.run(8 * time.Second)
	if got := nd.tally(); covers(got.Heard, during) || covers(got.Sent, during) || !covers(got.Heard, nd.Now().Add(-time.Second)) {
		t.Errorf("paused at %v: %+v", during, got)
	}
	for _, nd := range n.nodes {
		if f := nd.found; len(f.Hits)+len(f.Unanswered)+len(f.Unheard)+len(f.Host) > 0 {
			t.Errorf("host %d reports %+v", nd.index, f)
		}
	}
}

func TestMaxMbitHoldsInAStorm(t *testing.T) {
	t.Parallel()
	for _, mbit := range []float64{0.2, 1, 2} {
		n := newNet(5, 5)
		reassign(func(a *api.Assignment) { a.MaxMbit, a.FollowUp, a.SurveyRate = mbit, 400, 2 }, n.nodes...)
		n.cut(func(int, int, *wire.Outgoing) bool { return n.random.IntN(10) == 0 })
		for range 8 {
			before := n.nodes[0].bytes
			n.run(time.Second)
			if sent := float64(n.nodes[0].bytes-before) * 8e-6; sent > mbit || sent < mbit/2 {
				t.Errorf("%.2f Mbit/s under a limit of %v", sent, mbit)
			}
		}
	}
}

func TestRoundTripsLeaveOutThePeersWait(t *testing.T) {
	t.Parallel()
	n := newNet(6, 3)
	trips := n.nodes[0].RoundTrips()
	if len(trips) != 1 || trips[0].Answered < 100 || trips[0].Unanswered > 0 || slices.Min(trips[0].Micros) < 198 || slices.Max(trips[0].Micros) > 202 {
		t.Errorf("got %+v, want round trips of 200 µs", trips)
	}
}

func TestAQueueThatHoldsUpMostTrainsStillShows(t *testing.T) {
	t.Parallel()
	n := newNet(8, 3)
	n.fate = func(_, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
		if out.Tuple.SrcPort%4 == 0 {
			return onTime
		} else if isProbe(out) && n.now > 6*time.Second && n.random.IntN(200) == 0 {
			return nil
		}
		return []time.Duration{time.Millisecond}
	}
	reassign(func(a *api.Assignment) { a.FollowUp = 100 }, n.nodes...)
	n.run(7 * time.Second)
	hits, _ := n.hits(api.Loss)
	shown := slices.DeleteFunc(slices.Clone(hits), func(h api.Hit) bool {
		return h.Queue == nil || h.Queue.Delay < 890*time.Microsecond || h.Queue.Quiet > 10*time.Microsecond
	})
	if len(shown) < len(hits)*3/4 || !slices.ContainsFunc(shown, func(h api.Hit) bool { return h.Retest }) {
		t.Errorf("the queue shows in %d of %d hits, and must in those of follow-ups", len(shown), len(hits))
	}
}

func TestLossInAQueueShowsItsDelay(t *testing.T) {
	t.Parallel()
	for _, queue := range []time.Duration{0, 80 * time.Microsecond} {
		n := newNet(7, 30)
		n.fate = func(from, _ int, out *wire.Outgoing, _ []byte) []time.Duration {
			if from != 0 || !isProbe(out) || out.Tuple.SrcPort%8 != 0 {
				return onTime
			} else if n.random.IntN(8) == 0 {
				return nil
			}
			return []time.Duration{onTime[0] + queue}
		}
		n.run(4 * time.Second)
		hits, _ := n.hits(api.Loss)
		right := 0
		for _, h := range hits {
			if q := h.Queue; q != nil && (q.Delay-queue).Abs() < 3*time.Microsecond && q.Quiet < 10*time.Microsecond {
				right++
			}
		}
		if right < 10 || right < len(hits)*8/10 {
			t.Errorf("a queue of %v shows in %d of %d hits", queue, right, len(hits))
		}
	}
}

func TestALossThatNobodyVouchesForLeavesAHole(t *testing.T) {
	t.Parallel()
	n := newNet(9, 4)
	nd := n.nodes[0]
	var lost api.Instant
	n.cut(func(from, to int, out *wire.Outgoing) bool {
		if lost != 0 || from != 1 || to != 0 || !isProbe(out) {
			return false
		}
		lost, n.nodes[1].paused = nd.Now(), true
		return true
	})
	for _, wait := range []time.Duration{4 * time.Second, 10 * time.Second} {
		n.run(wait)
		if heard := nd.tally().Heard; covers(heard, lost) || !covers(heard, nd.Now().Add(-time.Second)) {
			t.Errorf("lost at %v; at %v: %+v", lost, nd.Now(), heard)
		}
	}
}
