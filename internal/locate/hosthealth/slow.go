package hosthealth

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/finding"
	"dropsight/internal/locate/interval"
)

// stillSlow is half of the delay that makes a probe late.
const stillSlow = 10 * time.Millisecond

// noteRoundTrips carries on the finding of a host whose probes are held up, while even its quickest round trip is slow.
// Trains are late only beside quicker ones between the same hosts, so a lasting delay on a host's own link soon gives no more hits.
func (hs *Hosts) noteRoundTrips(h *host, trips []api.RoundTrips, now api.Instant) {
	var quickest time.Duration
	for _, rack := range trips {
		for _, micros := range rack.Micros {
			trip := max(time.Duration(micros)*time.Microsecond, 1)
			quickest = min(cmp.Or(quickest, trip), trip)
		}
	}
	h.quickest = cmp.Or(quickest, h.quickest)
	if quickest < stillSlow || h.episode(func(e *episode) bool { return e.cause == api.Unlocated && now.Sub(e.Until) < finding.ReopenWithin }) == nil {
		return
	}
	var all []time.Duration
	for _, other := range hs.all {
		if other.quickest != 0 {
			all = append(all, other.quickest)
		}
	}
	slices.Sort(all)
	if more := quickest - all[len(all)/2]; more >= stillSlow {
		hs.add(h, api.Unlocated, interval.Of(now.Add(-hs.Period()), now), fmt.Sprintf("round trips take %v more than other hosts'", more.Round(time.Millisecond)), 0)
	}
}
