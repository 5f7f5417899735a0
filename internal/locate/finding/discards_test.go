package finding

import (
	"testing"

	"dropsight/internal/locate/route"
)

func TestTestsCrossASwitchThatDiscardsOnlyOneHostsTraffic(t *testing.T) {
	for _, oneHost := range []bool{true, false} {
		d := newDesk(t)
		hits := d.hits(overUplink, 50, 128, 0)
		site := route.Site{Kind: route.Switch, Device: d.device("agg-0-0-0")}
		if oneHost {
			site.Scope = hits[0].Route.Scope(route.ToEnd)
		}
		f := d.finding(place{form: oneSwitch, sites: []route.Site{site}, links: d.linksOf(site, hits)}, hits)
		f.perTrain, f.vetting = 1, vetting{proposed: f.place, public: f.place, proven: true}
		if avoided := d.Faulty(at(3))[d.link(uplink)]; avoided == oneHost {
			t.Errorf("it discards only one host's traffic: %v; tests avoid it: %v", oneHost, avoided)
		}
	}
}
