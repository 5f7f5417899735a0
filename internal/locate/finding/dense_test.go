package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
)

func TestDenseLossWaitsForTheOtherReceivers(t *testing.T) {
	d := newDesk(t)
	faint, dense := d.verdict(downlink, infer.Few, 0.04), d.verdict(downlink, infer.Some, 0.9)
	faint.Hits, dense.Hits = 20, 200
	for _, c := range []struct {
		v     infer.Verdict
		now   float64
		waits bool
	}{{faint, 2.4, false}, {dense, 2.4, true}, {dense, 3.5, false}} {
		all := []infer.Verdict{c.v}
		d.noteVerdicts(api.Loss, all, at(c.now))
		if _, waits := d.try(nil, &all[0], d.hits(overUplink, 20, 1, 0), all, at(c.now)); waits != c.waits {
			t.Errorf("a rate of %.2f at %.1f s: waits is %t", c.v.Total(), c.now, waits)
		}
	}
}
