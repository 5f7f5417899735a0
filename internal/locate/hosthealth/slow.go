package hosthealth

import (
	"cmp"
	"fmt"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// slowBy is the delay that makes a probe late.
const slowBy = 20 * time.Millisecond

// noteRoundTrips labels a host while even its quickest round trip is slower than those of its rack-mates.
// Trains are late only beside quicker ones between the same hosts, so a lasting delay on a host's own link soon gives no more hits.
func (hs *Hosts) noteRoundTrips(h *host, trips []api.RoundTrips, now api.Instant) {
	var quickest time.Duration
	for _, rack := range trips {
		for _, micros := range rack.Micros {
			trip := max(time.Duration(micros)*time.Microsecond, 1)
			quickest = min(cmp.Or(quickest, trip), trip)
		}
	}
	if quickest == 0 {
		return
	}
	usual := quickest
	if h.quickest, h.timed = quickest, now; quickest >= slowBy && hs.Mates != nil {
		for _, name := range hs.Mates(h.name) {
			if mate := hs.byName[name]; mate != nil && mate.timed != 0 && now.Sub(mate.timed) < hs.silentAfter() {
				usual = min(usual, mate.quickest)
			}
		}
	}
	if h.slowSince = cmp.Or(h.slowSince, now); quickest-usual < slowBy {
		h.slowSince = 0
	}
	// That is three heartbeats in a row, unless warnings hurry them.
	if period := hs.Period(); h.slowSince != 0 && now.Sub(h.slowSince) >= period*3/2 {
		hs.add(h, api.Unlocated, interval.Of(now.Add(-3*period), now), fmt.Sprintf("round trips take %v more than its rack-mates'", (quickest-usual).Round(time.Millisecond)), 0)
	}
}
