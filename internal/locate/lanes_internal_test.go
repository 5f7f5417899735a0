package locate

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestOneLaneLastsLongOnlyIfTheLocatorKeepsFallingBehind(t *testing.T) {
	var s slowLane
	now := api.Instant(1e9)
	for _, want := range []float64{0.25, 0.5, 1, 2, 4, 8, 16, 32, 60, 60} {
		s.fallBehind(now)
		if s.fallBehind(now + 1); s.alone.Sub(now).Seconds() != want {
			t.Fatalf("one lane for %v; want %v s", s.alone.Sub(now), want)
		}
		now = s.alone.Add(time.Second)
	}
	now = now.Add(2 * time.Minute)
	if s.fallBehind(now); s.alone.Sub(now) != firstOneLane {
		t.Errorf("after a calm time, one lane for %v", s.alone.Sub(now))
	}
}
