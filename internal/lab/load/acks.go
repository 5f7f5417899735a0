package load

import (
	"math"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// Latencies are counted in buckets of microseconds, each about 1% wider than the last.
const bucketsPerOctave, octaves = 64, 32

// acks sums up the acknowledgements of all played hosts, in memory that does not grow.
type acks struct {
	mu                     sync.Mutex
	uploads, reports, hits int
	latencies              [bucketsPerOctave * octaves]int
	slowest                time.Duration
	last, longestGap       time.Duration // last is on clock.Mono
}

func (a *acks) add(reports []api.Report) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := clock.Mono()
	if a.uploads > 0 {
		a.longestGap = max(a.longestGap, now-a.last)
	}
	a.uploads, a.reports, a.last = a.uploads+1, a.reports+len(reports), now
	for i := range reports {
		latency := now - reports[i].Mono
		bucket := int(math.Ceil(bucketsPerOctave * math.Log2(float64(max(latency.Microseconds(), 1)))))
		a.latencies[min(bucket, len(a.latencies)-1)]++
		a.hits, a.slowest = a.hits+len(reports[i].Hits), max(a.slowest, latency)
	}
}

func (a *acks) spread() Spread {
	return Spread{ms(a.quantile(0.5)), ms(a.quantile(0.99)), ms(a.slowest)}
}

// quantile rounds up to the end of a bucket.
func (a *acks) quantile(share float64) time.Duration {
	left := int(share * float64(a.reports))
	for bucket, count := range a.latencies {
		if left -= count; left < 0 {
			return min(time.Duration(math.Exp2(float64(bucket)/bucketsPerOctave))*time.Microsecond, a.slowest)
		}
	}
	return 0
}
