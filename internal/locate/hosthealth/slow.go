package hosthealth

import (
	"cmp"
	"fmt"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// slowBy is the delay that makes a probe late. A host is slow once so many heartbeats in a row show it.
const slowBy, slowInRow = 20 * time.Millisecond, 3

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
	if h.slow++; quickest-usual < slowBy {
		h.slow = 0
	}
	if h.slow >= slowInRow {
		hs.add(h, api.Unlocated, interval.Of(now.Add(-slowInRow*hs.Period()), now), fmt.Sprintf("round trips take %v more than its rack-mates'", (quickest-usual).Round(time.Millisecond)), 0)
	}
}
