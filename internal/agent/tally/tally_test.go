package tally

import (
	"math/rand/v2"
	"testing"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

func at(seconds float64) api.Instant { return api.Instant(seconds * 1e6) }

// visits adds visits of two trains that come at random, as they do from thousands of peers.
func visits(s *Series, random *rand.Rand, from, until, perSecond float64) {
	for t := from + random.ExpFloat64()/perSecond; t < until; t += random.ExpFloat64() / perSecond {
		s.Add(at(t), 64)
		s.Add(at(t+0.02), 64)
	}
}

func TestSpansFollowChangesAndNotNoise(t *testing.T) {
	const runs = 100
	for _, c := range []struct{ share, after float64 }{{1, 0.5}, {0, 0.2}, {0.5, 0.5}, {2, 0.5}} {
		right := 0
		for seed := range uint64(runs) {
			var s Series
			random := rand.New(rand.NewPCG(seed, 1))
			visits(&s, random, 1000, 1200, 280)
			visits(&s, random, 1200, 1200+c.after, 280*c.share)
			spans := s.Spans(at(1085), at(1200+c.after), nil)
			last := spans[len(spans)-1]
			if c.share == 1 && len(spans) == 1 || c.share != 1 && last.From.Sub(at(1200)).Abs() <= 3*Step {
				right++
			}
		}
		if t.Logf("%+v: %d of %d", c, right, runs); right < runs*9/10 {
			t.Fail()
		}
	}
}

func TestSpansAreExactAndBounded(t *testing.T) {
	var s Series
	var gaps []unvouched.Span
	for i := range 3000 {
		if s.Add(at(0.05).Add(time.Duration(i)*Step), 10); i%50 == 0 {
			gaps = append(gaps, unvouched.Span{From: at(float64(i)/10 + 0.01), Until: at(float64(i)/10 + 0.02)})
		}
	}
	s.Add(at(1), 10) // too old
	s.Void(at(299.5), at(299.65))
	spans := s.Spans(0, at(300), gaps)
	want := [2]api.Span{{From: at(295.1), Until: at(299.5), Trains: 44, Probes: 440}, {From: at(299.7), Until: at(300), Trains: 3, Probes: 30}}
	if len(spans) != MaxSpans || [2]api.Span(spans[MaxSpans-2:]) != want {
		t.Errorf("got %+v", spans)
	}
}

func BenchmarkSpans(b *testing.B) {
	var s Series
	visits(&s, rand.New(rand.NewPCG(1, 1)), 1000, 1200, 280)
	for b.Loop() {
		s.Spans(0, at(1200), nil)
	}
}
