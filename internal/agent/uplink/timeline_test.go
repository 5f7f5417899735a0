package uplink

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"dropsight/internal/api"
)

// world is a host with a drifting clock that heartbeats once a second over a network with random delays.
type world struct {
	rng      *rand.Rand
	ppm      float64
	queueing time.Duration // mean, each way
	slow     float64       // the share of replies that take up to 300 ms longer
	now      time.Duration // true time
	offset   time.Duration // of the fleet timeline
	leader   string
	timeline
}

func newWorld(seed uint64, ppm float64, queueing time.Duration, slow float64) *world {
	return &world{rng: rand.New(rand.NewPCG(seed, 0)), ppm: ppm, queueing: queueing, slow: slow, now: time.Hour, offset: 99 * time.Hour}
}

func (w *world) mono() time.Duration { return w.now + time.Duration(float64(w.now)*w.ppm/1e6) }

func (w *world) travel() {
	w.now += 60*time.Microsecond + time.Duration(w.rng.ExpFloat64()*float64(w.queueing))
}

// beat returns the timeline's error just before the next heartbeat.
func (w *world) beat() time.Duration {
	e := exchange{sent: w.mono(), leader: w.leader}
	w.travel()
	e.now = api.Instant(0).Add(w.now + w.offset)
	if w.travel(); w.rng.Float64() < w.slow {
		w.now += time.Duration(w.rng.Int64N(int64(300 * time.Millisecond)))
	}
	e.received = w.mono()
	w.observe(e)
	w.now += time.Second
	return w.off()
}

func (w *world) off() time.Duration { return (w.at(w.mono()).Sub(0) - w.now - w.offset).Abs() }

func (w *world) beats(n int) (worst time.Duration) {
	for range n {
		worst = max(worst, w.beat())
	}
	return worst
}

func TestTimelineIgnoresSlowReplies(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed, []float64{0, 500, -500}[seed%3], 200*time.Microsecond, 0)
		w.beat()
		w.slow = 0.3
		if worst := w.beats(300); worst > 4*time.Millisecond {
			t.Errorf("seed %d: off by %v", seed, worst)
		}
	}
}

func TestTimelineCarriesOnWhileCutOff(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed, 500, 200*time.Microsecond, 0)
		w.beats(600)
		if w.now += time.Hour; w.off() > 50*time.Millisecond {
			t.Errorf("seed %d: off by %v after an hour", seed, w.off())
		}
	}
}

func TestTimelineFollowsSteps(t *testing.T) {
	for _, step := range []time.Duration{5 * time.Millisecond, -80 * time.Millisecond, time.Hour, -time.Hour} {
		w := newWorld(1, 0, 100*time.Microsecond, 0)
		w.beats(40)
		w.offset += step
		for range 40 {
			if off := w.beat(); off > time.Millisecond || w.driftPPM != nil && math.Abs(*w.driftPPM) > 50 {
				t.Fatalf("after a step of %v: off by %v, gain %g", step, off, w.Gain)
			}
		}
	}
}

func TestDriftIsSeenSoon(t *testing.T) {
	for seed := range uint64(100) {
		ppm := []float64{100, -100, 500, -2000}[seed%4]
		w := newWorld(seed, ppm, 50*time.Microsecond, 0)
		if w.beats(11); w.driftPPM == nil || math.Abs(*w.driftPPM/ppm-1) > 0.3 {
			t.Errorf("seed %d: %v ppm measured as a gain of %g", seed, ppm, w.Gain)
		}
	}
}

func TestNoiseIsNeverDrift(t *testing.T) {
	for seed := range uint64(100) {
		w := newWorld(seed, 0, 50*time.Microsecond<<(seed%10), 0.2)
		for i := range 300 {
			if i%50 == 49 {
				w.leader, w.offset = w.leader+"'", w.offset+time.Duration(w.rng.NormFloat64()*1e6)
			}
			if w.beat(); w.driftPPM != nil && math.Abs(*w.driftPPM) > 30 {
				t.Fatalf("seed %d: a healthy clock measured at %.0f ppm", seed, *w.driftPPM)
			}
		}
	}
}

func TestAnchorAfterRestart(t *testing.T) {
	wall := time.Unix(1.8e9, 0)
	s := snapshot{Anchor: anchor{Mono: 100 * time.Second, Instant: 5e6}, Boot: "a", Mono: 101 * time.Second, Wall: wall}
	for name, c := range map[string]struct {
		boot string
		wall time.Duration
		want api.Instant
	}{
		"same boot, wall clock stepped": {"a", time.Hour, 105e6},
		"reboot":                        {"b", time.Minute, 66e6},
		"reboot, wall clock behind":     {"b", -time.Hour, 6e6},
	} {
		const mono = 200 * time.Second
		if got := s.anchorAt(c.boot, mono, wall.Add(c.wall)).at(mono); got != c.want {
			t.Errorf("%s: %d, want %d", name, got, c.want)
		}
	}
}
