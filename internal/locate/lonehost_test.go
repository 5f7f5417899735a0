package locate_test

import (
	"testing"
	"time"

	"dropsight/internal/known"
)

func TestAFloorFaultAboveARacksOnlyLiveHostIsNamed(t *testing.T) {
	r := newRig(t, on(t, twoTiers))
	r.At(sec, func() {
		r.Kill(r.device("host-0-0-0-1"), time.Hour)
		r.Kill(r.device("host-0-0-0-2"), time.Hour)
	})
	fault := r.drop("tor-0-0-0>agg-0-0-0", 12*sec, 2*sec, 3e-4)
	r.run(27 * sec)
	r.blamesOnly(fault.Link)
	known.Expect(r, "lone-host-listed", "was not named", r.failure(func(r rig) { r.exactly(deadline, fault) }))
}
