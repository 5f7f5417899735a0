package hole_test

import (
	"testing"
	"time"
)

func TestALaterInquiryReproducesAnOutage(t *testing.T) {
	for name, dead := range map[string]fault{
		"an uplink":     at("tor-0-0-0>agg-0-0-1", nil),
		"below a spine": at("spine-0-1-0>agg-0-2-1", nil),
		"a host's port": at("tor-0-1-0>host-0-1-0-2", nil),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, pods, 0, dead)
			if r.run(3 * time.Second); r.hunter.Outages()[0].Reproduced {
				t.Fatal("the first inquiry vouches for itself")
			}
			if r.run(4 * time.Second); !r.hunter.Outages()[0].Reproduced {
				t.Errorf("it is not reproduced: %q", r.places())
			}
		})
	}
}

// The outage's own five-tuples go on being lost, so only new ones can show that its place is wrong.
func TestAnOutageIsNotReproducedIfItsFiveTuplesDieElsewhere(t *testing.T) {
	r := newRig(t, pods, 0, at("spine-0-1-0>agg-0-2-1", nil))
	r.run(3 * time.Second)
	first := r.hunter.Outages()[0]
	r.faults[0] = at("agg-0-2-1", nil)
	if r.run(12 * time.Second); first.Over() || first.Reproduced {
		t.Errorf("over is %v, and reproduced is %v", first.Over(), first.Reproduced)
	}
}
