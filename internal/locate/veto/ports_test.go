package veto_test

import (
	"testing"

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
