package finding

import (
	"testing"

	"dropsight/internal/locate/route"
)

func TestASwitchsOwnPortsAreNotWidenedBesideAnotherFault(t *testing.T) {
	d := newDesk(t)
	d.finding(d.place(sibling), d.hits(overSibling, 20, 1, 0))
	f := d.finding(d.place(uplink, downlink, "agg-0-0-0>tor-0-0-0", "tor-0-0-1>agg-0-0-0", "agg-0-0-0>spine-0-0-0"), d.hits(overUplink, 20, 1, 0))
	widened := len(d.suspects(f))
	f.vetting.proposed = place{form: oneSwitch, sites: []route.Site{{Kind: route.Switch, Device: d.device("agg-0-0-0")}}}
	if got := len(d.suspects(f)); got != len(f.links)+1 || widened <= got { // the link to the spine has a twin
		t.Errorf("%d links are published as %d, and as %d if no switch was named", len(f.links), got, widened)
	}
}
