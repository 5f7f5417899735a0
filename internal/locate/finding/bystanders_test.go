package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
)

func TestASwitchThatPicksPairsCutsOffNoPairThatLostATrainOrTwo(t *testing.T) {
	const others = "host-0-0-1-1>tor-0-0-1>agg-0-0-0>tor-0-0-0>host-0-0-0-1"
	for trains, pairs := range map[int]int{2: 1, 20: 2} {
		d := newDesk(t)
		site := route.Site{Kind: route.Switch, Device: d.device("agg-0-0-0")}
		hits := untraced(slices.Concat(d.hits(overUplink, 40, 128, 0), d.hits(others, trains, 128, 0)))
		f := d.finding(place{form: oneSwitch, sites: []route.Site{site}, links: d.Fabric.Members(site)}, hits)
		f.critical = true
		if out := d.describe(f, api.Open, &publish.Publisher{Now: at(5)}); len(out.Unreachable) != pairs {
			t.Errorf("with %d trains of a second pair: %v", trains, out.Unreachable)
		}
	}
}

func TestLossOfOnlyLongTrainsCutsNobodyOffAtAnyRate(t *testing.T) {
	for size, cutsOff := range map[int]bool{1500: false, 100: true} {
		d := newDesk(t)
		hits := untraced(d.hits(overUplink, 40, 128, 0))
		for _, h := range hits {
			h.Size = size
		}
		f := d.finding(d.place(hostLink), hits)
		f.critical, f.perProbe = true, 1
		if out := d.describe(f, api.Open, &publish.Publisher{Now: at(5)}); (len(out.Unreachable) > 0) != cutsOff || out.BySize == cutsOff {
			t.Errorf("%d bytes: by size is %t, and unreachable %v", size, out.BySize, out.Unreachable)
		}
	}
}
