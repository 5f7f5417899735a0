package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// verdict stands for hits that are so many of a site's trains.
func verdict(site route.Site, rate float64, hits []*pool.Hit, rivals ...route.Site) infer.Verdict {
	v := infer.Verdict{
		Site: site, Rivals: rivals, On: []interval.Interval{interval.Of(hits[0].At, hits[len(hits)-1].At)},
		Hits: float64(len(hits)), Exposure: float64(len(hits)) / rate, Spared: 1, Score: 100, Stands: true, Proven: true,
	}
	v.Rate[hits[0].Class()] = rate
	return v
}

func TestEachLinkOfAGroupIsNamedIfEachHasAVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		faults, named int
		untraced      bool
	}{"both": {2, 2, false}, "one": {1, 0, false}, "traces are random": {2, 0, true}} {
		d := newDesk(t)
		d.Untraced = c.untraced
		group := route.Site{Kind: route.Upwards, Device: d.device("tor-0-0-0")}
		first, second := d.hits(overUplink, 20, 1, 0), d.hits(overSibling, 20, 1, 0.3)
		verdicts := []infer.Verdict{verdict(route.LinkSite(d.link(uplink)), 0.03, first, group), verdict(route.LinkSite(d.link(sibling)), 0.03, second, group)}
		d.Settle(d.Losses, slices.SortedFunc(slices.Values(slices.Concat(first, second)), pool.ByTime), verdicts[:c.faults], at(20))
		if named := slices.DeleteFunc(slices.Clone(d.all), func(f *finding) bool { return !f.named() }); len(named) != c.named || len(d.all) == 0 {
			t.Errorf("%s: %d of %d findings name a link", name, len(named), len(d.all))
		}
	}
}

func TestPartialLossIsNoMoreOfASwitchsReboot(t *testing.T) {
	d := newDesk(t)
	site := route.Site{Kind: route.Switch, Device: d.device("agg-0-0-0")}
	reboot := d.finding(place{form: oneSwitch, sites: []route.Site{site}, links: d.Fabric.Members(site)}, d.hits(overUplink, 400, 128, 0))
	reboot.Published, reboot.vetting = api.Closed, vetting{proposed: reboot.place, public: reboot.place, proven: true}
	hits := d.hits(overUplink, 100, 1, 20)
	for range 2 {
		d.Settle(d.Losses, hits, []infer.Verdict{verdict(site, 0.4, hits)}, at(25))
	}
	f := d.all[len(d.all)-1]
	if d.regrade(f, at(25)); len(d.all) != 2 || !f.critical || f.recount().trains != len(hits) {
		t.Errorf("there are %d findings; the last has %d hits, and critical is %v", len(d.all), f.total.trains, f.critical)
	}
}

func TestARebootedSwitchIsNotNamedAgainOnAVerdictWithRivals(t *testing.T) {
	d := newDesk(t)
	site, other := route.Site{Kind: route.Switch, Device: d.device("agg-0-0-0")}, route.Site{Kind: route.Switch, Device: d.device("agg-0-0-1")}
	reboot := d.finding(place{form: oneSwitch, sites: []route.Site{site}, links: d.Fabric.Members(site)}, d.hits(overUplink, 400, 128, 0))
	reboot.Published, reboot.vetting = api.Closed, vetting{proposed: reboot.place, public: reboot.place, proven: true}
	hits := d.hits(overUplink, 400, 128, 30)
	d.Settle(d.Losses, hits, []infer.Verdict{verdict(site, 0.5, hits, other)}, at(60))
	if reboot.recount().trains != 400 || len(d.all) != 2 || !slices.Contains(d.all[1].sites, other) {
		t.Errorf("the reboot has %d hits, and there are %d findings", reboot.total.trains, len(d.all))
	}
}

func TestALinkIntoASwitchThatWentDownDoesNotPage(t *testing.T) {
	for name, c := range map[string]struct {
		before, after int // traces
		want          bool
	}{"routes have left the switch": {20, 0, true}, "it is still in use": {20, 5, false}, "traces never show it": {0, 0, false}} {
		d := newDesk(t)
		f := d.finding(d.place(uplink), d.hits(overUplink, 400, 128, 0))
		f.vetting.public = d.widened(f, []route.Site{{Kind: route.Switch, Device: d.device("agg-0-0-0")}})
		for _, h := range slices.Concat(d.hits(overUplink, c.before, 1, -3), d.hits(overUplink, c.after, 1, 2.5)) {
			trace, _ := d.Fabric.Trace(h.Tuple, h.Path)
			d.Meter.Cross(trace, h.At, false)
		}
		if d.routedAround(f, at(10)) != c.want {
			t.Errorf("%s: it is the other way round", name)
		}
	}
}
