package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
)

func TestCongestionWaitsInCaseItIsTheStartOfASilentFault(t *testing.T) {
	d := newDesk(t)
	f := d.finding(d.place(uplink), d.hits(overUplink, 20, 30, 0))
	if !d.ripe(f, at(1)) {
		t.Error("a named link waits")
	}
	if f.congested = true; d.ripe(f, at(1)) || !d.ripe(f, at(3)) {
		t.Error("congestion must wait, and not for long")
	}
}

func TestABlackHoleStaysOpenUntilUnansweredVisitsCouldHaveBeenReported(t *testing.T) {
	d := newDesk(t)
	f := d.finding(d.place(uplink), d.hits(overUplink, 20, 128, 0))
	gaps := f.quietToClose()
	if f.hits[len(f.hits)-1].Unanswered = true; f.quietToClose() < gaps+api.UnansweredAfter {
		t.Errorf("it closes after %v, and after %v on receivers' evidence", f.quietToClose(), gaps)
	}
}

func TestWhenARateOnFewerHitsReplacesAFindingsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		rate, seconds float64
		replaces      bool
	}{"a part of the fault": {4e-4, 5, false}, "a minute later": {4e-4, 70, true}, "far worse": {1e-2, 5, true}} {
		d := newDesk(t)
		hits := d.hits(overUplink, 100, 1, 0)
		f := d.finding(d.place(uplink), hits)
		f.critical, f.estimate = true, estimate{perProbe: 3e-4, low: 2e-4, high: 5e-4, n: 100, at: at(2)}
		e := estimate{perProbe: c.rate, low: c.rate / 2, high: 2 * c.rate, n: 10, at: at(c.seconds)}
		if d.update(f, &infer.Verdict{}, e, hits[:10]); (f.perProbe == c.rate) != c.replaces {
			t.Errorf("%s: the rate is %g", name, f.perProbe)
		}
	}
}

func TestNoRouteLeadsAroundAHostsOnlyCableOrARacksOnlySwitch(t *testing.T) {
	d := newDesk(t)
	trunk := d.Fabric.CableSite(d.link(uplink))
	for name, c := range map[string]struct {
		sites  []route.Site
		routed bool
	}{
		"a cable between switches": {[]route.Site{trunk}, true},
		"or the switch above":      {[]route.Site{{Kind: route.Switch, Device: d.device("agg-0-0-0")}, trunk}, true},
		"or the rack's switch":     {[]route.Site{{Kind: route.Switch, Device: d.device("tor-0-0-0")}, trunk}, false},
		"a host's cable":           {[]route.Site{d.Fabric.CableSite(d.link(hostLink))}, false},
	} {
		if d.routedAround(d.finding(place{form: shortlist, sites: c.sites}, d.hits(overUplink, 20, 128, 0)), at(10)) != c.routed {
			t.Errorf("%s: want %t", name, c.routed)
		}
	}
}

func TestRivalsThatChangeAPlaceAndThoseThatDoNot(t *testing.T) {
	d := newDesk(t)
	up, during := route.LinkSite(d.link(uplink)), []interval.Interval{interval.Of(at(0), at(2))}
	elsewhere := route.Site{Kind: route.Switch, Device: d.device("tor-0-1-1")}
	for name, c := range map[string]struct {
		verdict infer.Verdict
		form    form
		links   int
	}{
		"a cable, or one of its directions": {infer.Verdict{Site: d.Fabric.CableSite(up.Link), Rivals: []route.Site{up}}, oneCable, 2},
		"a rival with no link on the way":   {infer.Verdict{Site: up, Rivals: []route.Site{elsewhere}}, shortlist, 4},
		"a link with a twin in series":      {infer.Verdict{Site: route.LinkSite(d.link("agg-0-0-0>spine-0-0-0"))}, shortlist, 2},
	} {
		c.verdict.On = during
		if p := d.placeOf(api.Loss, &c.verdict, d.hits(overUplink, 20, 1, 0)); p.form != c.form || len(p.links) != c.links {
			t.Errorf("%s: form %d with %d links", name, p.form, len(p.links))
		}
	}
}

func TestACleanFiveTupleThatComesLaterClearsTheOtherLinks(t *testing.T) {
	d := newDesk(t)
	f := d.finding(d.place(uplink), d.hits(overUplink, 20, 1, 0))
	var out api.Finding
	if d.describeTuples(&out, f); len(f.uncleared) != 3 || d.canClearMore(f) {
		t.Fatalf("with no survey, %d links are not cleared, and clearing more is %t", len(f.uncleared), d.canClearMore(f))
	}
	clean := d.hits(overSibling, 1, 0, 3)[0]
	if d.Surveys.Add(&survey.Path{Tuple: clean.Tuple, Trace: *clean.Path, Route: clean.Route}); !d.canClearMore(f) {
		t.Fatal("a survey beside the link clears nothing")
	}
	out = api.Finding{}
	if d.describeTuples(&out, f); len(out.CleanTuples) != 1 || len(f.uncleared) != 1 || f.uncleared[0] != d.link(downlink) {
		t.Errorf("the clean five-tuples are %v, and leave %v", out.CleanTuples, f.uncleared)
	}
}

func TestAFindingKeepsALinkThatHasLeftTheTopology(t *testing.T) {
	d := newDesk(t)
	gone := api.Link{FromDevice: "gone", FromPort: "swp1", ToDevice: "agg-0-0-0", ToPort: "swp9"}
	d.Restore(&api.Finding{ID: "f", State: api.Open, Kind: api.Loss, Link: &gone, Hits: 20, Harmed: 20, From: at(0), Until: at(2)})
	got := d.Due(&publish.Publisher{Now: at(60), Began: at(5)})
	if len(got) != 1 || got[0].State != api.Closed || got[0].Kind != api.Loss || !slices.Equal(got[0].Links(), []api.Link{gone}) {
		t.Errorf("got %+v", got)
	}
}

func TestANewLeaderWaitsForAFindingsWarningsToBeReported(t *testing.T) {
	d := newDesk(t)
	link := d.Fabric.API(d.link(uplink))
	d.Restore(&api.Finding{ID: "f", State: api.Open, Kind: api.Loss, Severity: api.Critical, Link: &link, Hits: 20, Harmed: 20, Pending: api.Pending{Hits: 15, Harmed: 15}, From: at(0), Until: at(2)})
	d.all[0].Changed = true
	if got := d.Due(&publish.Publisher{Now: at(3), Began: at(2.5)}); len(got) > 0 {
		t.Errorf("it went from 20 hits to %d", got[0].Hits)
	}
}

func TestFlipsThatVersion01PublishedAreNotCountedAgain(t *testing.T) {
	d := newDesk(t)
	d.Restore(&api.Finding{ID: "f", State: api.Withdrawn, Kind: api.Corruption, Through: 1})
	hits := flipped(d.hits(overUplink, 2, 1, 0), 3) // of reports 1 and 2
	d.Arrived(hits[0])
	if d.Arrived(hits[1]); !hits[0].Counted || hits[1].Counted {
		t.Errorf("counted are %t and %t; want only the first", hits[0].Counted, hits[1].Counted)
	}
}

func TestAHitOfAHostThatHasLeftStaysCountedOnce(t *testing.T) {
	d := newDesk(t)
	link := d.Fabric.API(d.link(uplink))
	d.Restore(&api.Finding{ID: "f", State: api.Open, Kind: api.Loss, Link: &link, Hits: 20, Harmed: 20, From: at(0), Until: at(2), Through: 9})
	h := d.hits(overUplink, 1, 1, 1)[0]
	h.Route, h.Earlier = route.Route{}, route.Route{}
	if d.Arrived(h); !h.Counted || h.Owner != 0 || d.all[0].recount().trains != 20 {
		t.Errorf("it is counted %t, and finding %d's; the finding has %d hits", h.Counted, h.Owner, d.all[0].total.trains)
	}
}
