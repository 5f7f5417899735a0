package veto_test

import (
	"testing"

	"dropsight/internal/locate/route"
	"dropsight/internal/locate/veto"
)

// Only the third rack's traffic could clear the downlink, and a black hole takes all that is sent back to it.
func TestTrafficWhoseSenderCannotBeAskedClearsNothing(t *testing.T) {
	for _, holed := range []bool{false, true} {
		r := newRig(t)
		r.surveys(25)
		r.hits(8, nil, uplink, downlink)
		if holed {
			f, hole := r.Fleet.Fabric, r.other("agg-0-0-1>tor-0-0-2", 1, 100)
			back := f.Between(f.EndsOf(r.Device("host-0-0-1-0"))[0], f.EndsOf(r.Device("host-0-0-2-0"))[0])
			hole.Whole, hole.Sites = true, []route.Site{{Kind: route.Switch, Device: r.Device("tor-0-0-2"), Scope: back.Scope(route.ToRack)}}
			r.larger = []veto.Claim{hole}
		}
		r.stays(downlink, holed)
	}
}
