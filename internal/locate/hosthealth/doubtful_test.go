package hosthealth

import (
	"math"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
)

// A host loses 1% in doubt for a minute, and then 10% for another. A new leader takes over in between.
func TestDoubtfulLossHasItsPresentRateAndThenItsMean(t *testing.T) {
	const began = api.Instant(1e12)
	hs, p := new(Hosts), new(publish.Publisher)
	var latest api.Finding
	second := func(n, lost int) {
		p.Now = began.Add(time.Duration(n) * time.Second)
		ev := api.HostEvent{Cause: api.DoubtfulLoss, At: p.Now.Add(-time.Second), Until: p.Now, Lost: lost, PerSecond: 1000}
		if lost > 0 {
			hs.Report(&api.SavedReport{Report: api.Report{Agent: "h", Host: []api.HostEvent{ev}}, Saved: p.Now})
		}
		for _, f := range hs.Due(p) {
			if f.Cause == api.DoubtfulLoss {
				latest = f
			}
		}
	}
	want := func(state api.State, rate float64) {
		t.Helper()
		if latest.Kind != api.Host || latest.State != state || math.Abs(latest.LossRate/rate-1) > 0.15 {
			t.Errorf("want %s at %v, got %+v", state, rate, latest)
		}
	}
	for n := 1; n <= 60; n++ {
		second(n, 10)
	}
	want(api.Open, 0.01)
	hs = new(Hosts)
	hs.Restore(&latest)
	for n := 61; n <= 120; n++ {
		second(n, 100)
	}
	want(api.Open, 0.1)
	for n := 121; n <= 180; n++ {
		second(n, 0)
	}
	want(api.Closed, 0.055)
}
