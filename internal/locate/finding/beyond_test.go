package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

func TestASwitchThatDiesIsNotMoreOfItsCableThatWentDown(t *testing.T) {
	const offTheCable = "host-0-0-1-0>tor-0-0-1>agg-0-0-0>spine-0-0-0>agg-0-1-0>tor-0-1-0>host-0-1-0-0"
	for way, same := range map[string]bool{overUplink: true, offTheCable: false} {
		d := newDesk(t)
		cable, agg := d.Fabric.CableSite(d.link(uplink)), route.Site{Kind: route.Switch, Device: d.device("agg-0-0-0")}
		list := place{form: shortlist, sites: []route.Site{cable, agg}}
		list.add(slices.Concat(d.Fabric.Members(cable), d.Fabric.Members(agg))...)
		down := d.finding(list, d.hits(overUplink, 50, 128, 0))
		down.Published = api.Closed
		list.sites = []route.Site{agg, cable}
		later := slices.Concat(d.hits(overUplink, 40, 128, 10), d.hits(way, 10, 128, 10))
		slices.SortFunc(later, pool.ByTime)
		if f := d.findingFor(api.Loss, list, later, nil, at(14)); (f == down) != same {
			t.Errorf("later loss over %s joins the cable's finding: %v", way, f == down)
		}
	}
}
