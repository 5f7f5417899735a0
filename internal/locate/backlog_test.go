package locate_test

import (
	"fmt"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/sim"
)

// The weighing begins at various times around the one that first finds the fault.
func TestALongWeighingClosesNoFindingOfAFaultThatGoesOn(t *testing.T) {
	cfg := on(t, narrow)
	cfg.Pauses = 0.02
	for begins := 5500 * ms; begins < 8*sec; begins += 500 * ms {
		t.Run(fmt.Sprint(begins), func(t *testing.T) {
			t.Parallel()
			eachSeed(t, cfg, func(r rig) {
				fault := r.drop(tiers[4], 5*sec, 45*sec, floor)
				for r.run(begins); !r.Locator().Busy(); {
					r.run(r.Now() + ms)
				}
				r.Stall(25 * sec)
				r.run(50 * sec)
				if slices.ContainsFunc(r.Saved, func(v sim.Version) bool { return v.Link != nil && v.State == api.Closed }) {
					r.Errorf("it was closed while its fault was on:%s", r.summary())
				}
				r.run(80 * sec)
				if r.named(fault, 45*sec).State != api.Closed {
					r.Errorf("it is open after its fault has ended:%s", r.summary())
				}
			})
		})
	}
}
