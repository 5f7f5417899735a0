package hosthealth

import (
	"fmt"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
)

// One clock is measured at 2,000 ppm. The others are only known to be under a bound.
func TestDriftIsJudgedBeforeTrueClocksAreMeasured(t *testing.T) {
	for under, labelled := range map[int]bool{0: false, 150: true, 2500: false} {
		var hs Hosts
		var found []api.Finding
		for now := api.Instant(1e6); now < 10e6; now = now.Add(500 * time.Millisecond) {
			hs.Heartbeat("fast", &api.Heartbeat{Run: 1, DriftPPM: new(2000.0)}, now)
			for i := range 4 {
				hs.Heartbeat(fmt.Sprint(i), &api.Heartbeat{Run: 1, DriftUnder: under}, now)
			}
			found = append(found, hs.Due(&publish.Publisher{Now: now})...)
		}
		if (len(found) > 0) != labelled || labelled && (found[0].Host != "fast" || found[0].Cause != api.ClockDrift) {
			t.Errorf("others under %d ppm: %+v", under, found)
		}
	}
}
