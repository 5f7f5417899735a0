package exposure

import (
	"math"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/survey/surveytest"
)

func TestAWeightThatHasJustFallenIsInDoubt(t *testing.T) {
	const link = "tor-0-0-0>agg-0-0-1"
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 2}, 1)
	m, now := New(f.Fabric), api.Instant(1000e6)
	m.Weigh(now)
	m.setWeight(f.Link(link), 0.25)
	for _, c := range []struct {
		way   string
		after time.Duration
		want  float64
	}{{link, -5 * time.Second, 0.4}, {link, 5 * time.Second, 0.4}, {link, time.Minute, 1}, {"!" + link, 0, 1}} {
		w := f.Draw(c.way)
		trace, _ := f.Fabric.Trace(w.Tuple, f.True.Trace(w, now))
		if got := m.Shrunk(trace.Route, now.Add(c.after)); math.Abs(got-c.want) > 0.01 {
			t.Errorf("%s after %v: got %g, want %g", c.way, c.after, got, c.want)
		}
	}
}
