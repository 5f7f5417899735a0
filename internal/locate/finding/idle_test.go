package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/route"
)

func TestAGroupThatLosesEverythingBlamesNoLinkThatTrafficHadLeft(t *testing.T) {
	for name, c := range map[string]struct{ crossed, suspected, blamed bool }{
		"in use": {true, false, true}, "idle": {false, false, false}, "dead for longer": {false, true, true},
	} {
		d := newDesk(t)
		for range 3 {
			if d.cross(overUplink, -2); c.crossed {
				d.cross(overSibling, -2)
			}
		}
		if c.suspected {
			d.finding(d.place(sibling), d.hits(overSibling, 100, 128, -2))
		}
		hits := untraced(d.hits(overUplink, 400, 128, 0))
		v := verdict(route.Site{Kind: route.Upwards, Device: d.device("tor-0-0-0")}, 1, hits)
		v.Rate = [infer.Classes]float64{infer.Whole: 0.95}
		parts := d.split(v, hits, at(5))
		blames := func(link string) bool {
			return slices.ContainsFunc(parts, func(v infer.Verdict) bool { return v.Site == route.LinkSite(d.link(link)) })
		}
		if !blames(uplink) || blames(sibling) != c.blamed {
			t.Errorf("%s: the busy link is blamed: %t, and its sibling: %t", name, blames(uplink), blames(sibling))
		}
	}
}

func TestATotalLossTakesNoRateFromASpellWhoseTrainsOthersHave(t *testing.T) {
	d := newDesk(t)
	site := route.Site{Kind: route.Switch, Device: d.device("tor-0-0-1")}
	own, later := d.hits(overUplink, 20, 128, 0), d.hits(overUplink, 200, 128, 4)
	probing := []api.Span{{From: at(0), Until: at(60), Trains: 20_000, Probes: 2_000_000}}
	for _, end := range d.Fabric.Ends {
		d.Meter.Tallies(end.Host, []api.Tally{{Addr: end.Addr, Sent: probing, Heard: probing}}, at(60))
	}
	v := verdict(site, 1, own)
	v.Rate, v.On = [infer.Classes]float64{infer.Whole: 0.6}, append(v.On, verdict(site, 1, later).On...)
	if got := d.inOwnSpells(&v, own); len(got.On) != 1 || got.Total() > 0.3 || got.Total() == 0 {
		t.Errorf("with only the first spell's trains, it has %d spells and a rate of %g", len(got.On), got.Total())
	}
	if got := d.inOwnSpells(&v, slices.Concat(own, later)); got != &v {
		t.Errorf("with all trains, it became %+v", got)
	}
}
