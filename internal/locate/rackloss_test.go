package locate

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// Each fault costs 100 probes a second, and comes as one merged hit when it ends.
func TestRackLossNeverExceedsTheFaultsOrRisesAfterIt(t *testing.T) {
	const ended = api.Instant(1e12)
	for name, test := range map[string]struct{ lasted, led time.Duration }{
		"brief":                {20 * time.Second, time.Hour},
		"a day in a spool":     {24 * time.Hour, 48 * time.Hour},
		"before this leader's": {time.Minute, 12 * time.Second},
	} {
		var r rackLosses
		r.add(&pool.Hit{
			Seq: 1, Route: route.Route{Way: &route.Way{}},
			Hit: api.Hit{Kind: api.Loss, At: ended.Add(-test.lasted), Until: ended, Harmed: int(100 * test.lasted.Seconds())},
		})
		const counted = rackLag + rackSlot // until then the window may lack the fault's last slot, so the rate may rise towards the fault's
		most := 100.001
		for since := time.Duration(0); since < 2*rackWindow; since += time.Second {
			first, end := rackSlots(ended.Add(-test.led), ended.Add(since))
			rate := r.during(first, end)[[2]int32{}] / rackSlotStart(end).Sub(rackSlotStart(first)).Seconds()
			if rate > most || since == counted && rate < 33 {
				t.Errorf("%s: %g probes a second after %v, and %g before", name, rate, since, most)
			}
			if since >= counted {
				most = rate + 1e-3
			}
		}
		if most > 1e-3 {
			t.Errorf("%s: %g are left", name, most)
		}
	}
}
