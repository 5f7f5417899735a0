package finding

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

func TestLossWhileTheQueueIsEmptyIsNotCongestion(t *testing.T) {
	const quiet, full = 30 * time.Microsecond, 20 * time.Millisecond
	// The baseline gives so many of the 15 single losses a second.
	for usual, congested := range map[float64]bool{4: false, 15: true} {
		d := newDesk(t)
		hits := d.hits(overUplink, 36, 1, 0)
		for i, h := range hits {
			h.Queue = &api.Queue{Wait: quiet, Delay: quiet, Quiet: quiet, Runs: 1}
			if i%6 == 0 {
				h.Harmed, h.Queue = 12, &api.Queue{Wait: full, Delay: full, Quiet: quiet, Runs: 9}
			}
		}
		f := d.finding(d.place(hostLink), hits)
		f.estimate = estimate{usual: usual, probes: 200_000, during: interval.Of(at(0), at(2))}
		if d.weighQueue(f, at(5)); f.congested != congested {
			t.Errorf("beside a baseline of %g a second, congested is %v", usual, f.congested)
		}
	}
}
