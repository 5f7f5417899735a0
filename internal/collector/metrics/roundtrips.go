package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"dropsight/internal/collector/latency"
)

// RoundTrips adds the fleet's round trips as a histogram.
func (s *Scrape) RoundTrips(within, between latency.Histogram) {
	const help = "Round trips that agents sampled, since this leader took this topology."
	desc := prometheus.NewDesc("dropsight_round_trip_seconds", help, []string{"scope"}, nil)
	for scope, h := range map[string]latency.Histogram{"within_rack": within, "between_racks": between} {
		buckets, count := map[float64]uint64{}, uint64(0)
		for i, bound := range latency.Bounds {
			count += h.Counts[i]
			buckets[float64(bound)/1e6] = count
		}
		count += h.Counts[len(latency.Bounds)]
		s.out <- prometheus.MustNewConstHistogram(desc, count, float64(h.Micros)/1e6, buckets, scope)
	}
}
