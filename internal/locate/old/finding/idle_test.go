package finding

import (
	"slices"
	"testing"

	"dropsight/internal/locate/old/infer"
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
