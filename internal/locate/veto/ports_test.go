package veto_test

import (
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/route"
)

// A few of the switch's hits have stale traces. Its own port and any link on those would do for it, but the port is at fault either way.
func TestTheAccompliceOfASwitchsOwnPortIsNotListed(t *testing.T) {
	const elsewhere = "tor-0-0-2>agg-0-0-0"
	r := newRig(t)
	r.surveys(10)
	r.claim.Switch, r.claim.Sites, r.claim.Links = true, []route.Site{{Kind: route.Switch, Device: r.Device("agg-0-0-1")}}, nil
	r.hits(10, nil, uplink)
	r.hits(20, untraced, elsewhere)
	r.stays(uplink, true)
	r.stays(elsewhere, false)
}

func TestASwitchIsNamedOnlyIfItsOtherLinksAreHarmedToo(t *testing.T) {
	const agg = "agg-0-2-3"
	three := []string{agg + ">spine-0-3-0", "spine-0-3-1>" + agg, agg + ">tor-0-2-0"}
	for name, faults := range map[string][]string{"three of its links": three, "all of it": {agg, agg, agg}} {
		t.Run(name, func(t *testing.T) {
			r := newRigOn(t, clos.Spec{Hosts: [][][]int{{{6, 4}, {5, 3}, {4, 2}}}, ECMP: 4, AggUplinks: 2})
			r.surveys(25)
			r.claim.Switch, r.claim.Sites, r.claim.Links = true, []route.Site{{Kind: route.Switch, Device: r.Device(agg)}}, nil
			for range 6 {
				r.claim.Hits, r.claim.Nearby = nil, nil
				for _, at := range faults {
					r.hits(20, nil, at)
				}
				if got := r.suspects(); (got == nil) != (faults[0] == agg) {
					t.Errorf("the suspects beside the switch are %q", got)
				}
			}
		})
	}
}
