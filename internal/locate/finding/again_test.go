package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/hole"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

func outageAt(site route.Site, rivals ...route.Site) *outage {
	return &outage{Outage: &hole.Outage{Cause: deduce.Cause{Site: site}, Rivals: rivals}}
}

func TestAListedTotalLossKeepsItsFindingThroughAPause(t *testing.T) {
	const inward = "agg-0-0-0>tor-0-0-0"
	for name, test := range map[string]struct {
		blind  api.Instant
		way    string
		lost   int
		listed [2]string
		same   bool
	}{
		"another list":           {at(30), overUplink, 128, [...]string{uplink, downlink}, true},
		"watched throughout":     {0, overUplink, 128, [...]string{uplink, downlink}, false},
		"long after the pause":   {at(12), overUplink, 128, [...]string{uplink, downlink}, false},
		"a partial loss":         {at(30), overUplink, 1, [...]string{uplink, downlink}, false},
		"a loss of other trains": {at(30), backOverUplink, 128, [...]string{inward, uplink}, false},
	} {
		for _, measured := range []bool{false, true} {
			d := newDesk(t)
			f := d.finding(d.place(uplink), d.hits(overUplink, 50, 128, 0))
			f.vetting.public = d.place(uplink, sibling) // the veto has kept its name back
			f.Published, f.vigil.blind, f.shown = api.Open, test.blind, &api.Finding{Tuples: []api.Tuple{f.hits[0].Tuple}}
			p, hits := d.place(test.listed[:]...), d.hits(test.way, 50, test.lost, 27)
			var g *finding
			if measured {
				g = d.findingOfOutage(outageAt(p.sites[0], p.sites[1]), &p, hits, at(32))
			} else {
				g = d.findingFor(api.Loss, p, hits, nil, at(32))
			}
			if (g == f) != test.same {
				t.Errorf("%s, measured %v: it has finding %d", name, measured, g.number)
			}
		}
	}
}

const backOverUplink = "host-0-0-1-0>tor-0-0-1>agg-0-0-0>tor-0-0-0>host-0-0-0-0"

func TestALinkWhoseWayBackDiesTooKeepsItsFinding(t *testing.T) {
	d := newDesk(t)
	link, cable := route.LinkSite(d.link(uplink)), d.Fabric.CableSite(d.link(uplink))
	back := route.LinkSite(d.Fabric.Links[link.Link].Reverse)
	for name, test := range map[string]struct {
		later    *outage
		findings int
		form     form
	}{
		"the cable":                   {outageAt(cable), 1, oneCable},
		"the way back":                {outageAt(back), 1, oneCable},
		"the way back or the cable":   {outageAt(back, cable), 1, oneCable},
		"the cable or the link again": {outageAt(cable, link), 1, oneLink},
		"the way back or another":     {outageAt(back, route.LinkSite(d.link("tor-0-0-1>agg-0-0-0"))), 2, oneLink},
	} {
		d, first := newDesk(t), outageAt(link)
		d.measured.outages = []*outage{first, test.later}
		d.uphold(d.Losses, first, d.hits(overUplink, 50, 128, 0), at(3))
		f := first.finding
		f.Published, f.critical = api.Open, true
		d.uphold(d.Losses, test.later, d.hits(backOverUplink, 50, 128, 2), at(5))
		if d.uphold(d.Losses, first, d.hits(overUplink, 50, 128, 4), at(7)); len(d.all) != test.findings || f.vetting.public.form != test.form {
			t.Errorf("%s: %d findings, of which the first has the place %+v", name, len(d.all), f.vetting.public)
		}
	}
}

func TestAWayBackThatDiesAsItsLinkIsRepairedHasItsOwnFinding(t *testing.T) {
	d := newDesk(t)
	first, later := outageAt(route.LinkSite(d.link(uplink))), outageAt(route.LinkSite(d.Fabric.Links[d.link(uplink)].Reverse))
	first.On, later.On = interval.Of(at(0), at(2)), interval.Of(at(2.2), at(5))
	d.measured.outages = []*outage{first, later}
	d.uphold(d.Losses, first, d.hits(overUplink, 50, 128, 0), at(3))
	first.finding.Published, first.finding.critical = api.Open, true
	if d.uphold(d.Losses, later, d.hits(backOverUplink, 50, 128, 2.2), at(5)); later.finding == first.finding {
		t.Error("it joins the first finding")
	}
}

func TestAWayBackIsPartOfALinksFindingOnlyWhileBothAreDead(t *testing.T) {
	for name, test := range map[string]struct {
		link, back float64 // when each was last found dead
		form       form
		findings   int
	}{
		"both go on":            {19, 20, oneCable, 1},
		"the way back recovers": {20, 12, oneLink, 1},
		"the link is repaired":  {12, 20, oneLink, 2},
	} {
		d := newDesk(t)
		link := d.link(uplink)
		first, later := outageAt(route.LinkSite(link)), outageAt(route.LinkSite(d.Fabric.Links[link].Reverse), d.Fabric.CableSite(link))
		first.On, first.Last, later.On = interval.Of(at(0), at(8)), at(8), interval.Of(at(5), at(8))
		d.measured.outages = []*outage{first, later}
		d.uphold(d.Losses, first, d.hits(overUplink, 50, 128, 0), at(3))
		f := first.finding
		f.Published, f.critical = api.Open, true
		d.uphold(d.Losses, later, d.hits(backOverUplink, 50, 128, 5), at(8))
		first.On.Until, later.On.Until = at(test.link), at(test.back)
		d.uphold(d.Losses, later, d.hits(backOverUplink, 50, 128, test.back-2), at(20))
		d.uphold(d.Losses, first, d.hits(overUplink, 50, 128, test.link-2), at(20))
		if p := f.vetting.public; len(d.all) != test.findings || p.form != test.form || !p.has(link) || f.recount().trains*test.findings != 200 {
			t.Errorf("%s: %d findings, of which the first has %d trains and the place %+v", name, len(d.all), f.total.trains, p)
		}
	}
}

func TestALossWithNewVictimsAfterAPauseHasItsOwnFinding(t *testing.T) {
	const fromRackMate = "host-0-0-1-1>tor-0-0-1>host-0-0-1-0"
	const fromAnother = "host-0-0-0-1>tor-0-0-0>agg-0-0-0>tor-0-0-1>host-0-0-1-0"
	for way, findings := range map[string]int{overUplink: 2, overSibling: 1, fromAnother: 1, fromRackMate: 2} {
		d := newDesk(t)
		list, name := d.place(downlink, "tor-0-0-1>host-0-0-1-0"), d.place("tor-0-0-1>host-0-0-1-0")
		f := d.finding(list, slices.Concat(d.hits(overUplink, 50, 128, 0), d.hits(fromAnother, 50, 128, 8)))
		f.Published, f.vetting.public = api.Open, list
		f.shown = &api.Finding{From: at(0), Until: at(10), Hits: 100, Unreachable: d.reaches(f.hits)}
		d.unwatched(f, at(12), at(15))
		f.move(name)
		later := slices.Concat(d.hits(overUplink, 50, 128, 29), d.hits(way, 20, 128, 31))
		for _, h := range later {
			h.Unanswered = way == overUplink // the same hosts, with nothing left between them
		}
		d.take(f, later, nil)
		d.partNewcomers(f, at(35))
		if d.findingFor(api.Loss, f.place, d.hits(overUplink, 50, 128, 33), nil, at(35)); len(d.all) != findings ||
			findings > 1 && (!f.equal(&list) || f.recount().trains != 100) {
			t.Errorf("%s: %d findings, of which the first has %d trains and the place %+v", way, len(d.all), f.recount().trains, f.place)
		}
	}
}

func TestASwitchsHoleThatIsOnlyListedAfterAPauseKeepsItsFinding(t *testing.T) {
	d := newDesk(t)
	hits, name := d.hits(overUplink, 50, 128, 0), d.place(downlink)
	name.form, name.sites = oneSwitch, []route.Site{{Kind: route.Switch, Device: d.device("agg-0-0-0"), Scope: hits[0].Route.Scope(route.ToEnd)}}
	f := d.finding(name, hits)
	f.vetting = vetting{proposed: name, public: name, proven: true}
	f.Published, f.vigil.blind, f.shown = api.Open, at(30), &api.Finding{Tuples: []api.Tuple{hits[0].Tuple}}
	if g := d.findingFor(api.Loss, d.place(uplink, "tor-0-0-1>host-0-0-1-0", downlink), d.hits(overUplink, 50, 128, 27), nil, at(32)); g != f || !f.same(&name) {
		t.Errorf("it has finding %d, and the first has the place %+v", g.number, f.place)
	}
}
