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

// verdict returns one that stands, for a link that gives that share of its trains a hit during the first two seconds.
func (d *desk) verdict(link string, class infer.Class, share float64) infer.Verdict {
	v := infer.Verdict{Site: route.LinkSite(d.link(link)), On: []interval.Interval{interval.Of(at(0), at(2))}, Stands: true, Proven: true}
	v.Rate[class] = share
	return v
}

func TestOnlyTotalOrOverlappingLossWaitsForMoreReports(t *testing.T) {
	d := newDesk(t)
	faint, dead, hits := d.verdict(uplink, infer.Few, 0.04), d.verdict(uplink, infer.Whole, 1), d.hits(overUplink, 20, 1, 0)
	for name, c := range map[string]struct {
		all   []infer.Verdict // the first is tried
		waits bool
	}{
		"a faint fault":                  {[]infer.Verdict{faint}, false},
		"a dead link":                    {[]infer.Verdict{dead}, true},
		"a faint one before a heavy one": {[]infer.Verdict{faint, d.verdict(downlink, infer.Most, 1)}, true},
		"and before a faint one":         {[]infer.Verdict{faint, d.verdict(downlink, infer.Few, 0.04)}, false},
		"and far from a heavy one":       {[]infer.Verdict{faint, d.verdict("agg-0-1-0>tor-0-1-0", infer.Most, 1)}, false},
	} {
		d.noteVerdicts(api.Loss, c.all, at(4))
		if _, waits := d.try(nil, &c.all[0], hits, c.all, at(4)); waits != c.waits {
			t.Errorf("%s: want %t", name, c.waits)
		}
	}
}

func TestASiteThatWasJustDisplacedIsARival(t *testing.T) {
	for _, c := range []struct {
		weighings int
		apart     float64
		rival     bool
	}{{1, 0.5, true}, {6, 0.1, true}, {2, 2, true}, {6, 0.5, false}} {
		d := newDesk(t)
		before, v, now := d.verdict(downlink, infer.Whole, 1), d.verdict(uplink, infer.Whole, 1), at(4)
		d.noteVerdicts(api.Loss, []infer.Verdict{before}, now)
		for i := range c.weighings {
			now = at(4 + float64(i+1)*c.apart)
			d.noteVerdicts(api.Loss, []infer.Verdict{v}, now)
		}
		if since, _ := d.try(nil, &v, d.hits(overUplink, 20, 128, 0), nil, now); slices.Contains(v.Rivals, before.Site) != c.rival || (since == at(4)) != c.rival {
			t.Errorf("%+v: its rivals are %v, and it has been tried since %v", c, v.Rivals, since.Sub(at(0)))
		}
	}
}

func TestAFaintFaultWaitsForTheOutageBesideIt(t *testing.T) {
	for withheld, waits := range map[bool]bool{true: true, false: false} {
		d := newDesk(t)
		v, own, lost := d.verdict(uplink, infer.Few, 0.04), d.hits(overUplink, 20, 1, 0), d.hits(overUplink, 100, 128, 0)
		for _, h := range lost {
			h.Withheld = withheld
		}
		if v.Exposure = 500; d.besideOutage(&v, own, slices.Concat(own, lost)) != waits {
			t.Errorf("withheld %t: want %t", withheld, waits)
		}
	}
}

func TestTheCutOffEndOfAFindingIsNoNewFault(t *testing.T) {
	d := newDesk(t)
	hits := d.hits(overUplink, 20, 1, 0)
	d.finding(d.place(uplink), hits)
	v := d.verdict(downlink, infer.Few, 0.04)
	if !d.remnant(&v, hits[15:], at(1.5)) || d.remnant(&v, hits, at(0)) || d.remnant(&v, d.hits(overUplink, 5, 1, 1.5), at(1.5)) {
		t.Error("only a verdict on the last moment of a finding's own hits is a remnant")
	}
}

func TestACableDoesNotTakeTheTrainsOfALaterBlackHole(t *testing.T) {
	d := newDesk(t)
	f := d.finding(d.place(uplink), d.hits(overUplink, 20, 128, 0))
	f.upheld = at(2)
	for from, late := range map[float64]bool{1: false, 8: true} {
		if f.outlasted(interval.Of(at(from), at(from+2)), d.hits(overUplink, 20, 128, from)) != late {
			t.Errorf("from %g s: want %t", from, late)
		}
	}
}

func TestABlackHolesListIsNotGivenUpForNoPlace(t *testing.T) {
	d := newDesk(t)
	hits := d.hits(overUplink, 20, 128, 0)
	f := d.finding(d.place(uplink, downlink), hits)
	if got := d.findingFor(api.Loss, place{}, hits, nil, at(5)); got != f || f.form != shortlist {
		t.Errorf("it became finding %d, of form %d", got.number, got.form)
	}
}

// The first link to be named has got the untraced hits of both. While their group is the other's rival, that is taken for more of the first.
func TestAVerdictThatIsDroppedForARivalOfItsTrialIsWeighedAgain(t *testing.T) {
	d := newDesk(t)
	first, second := d.hits(overUplink, 40, 100, 0), d.hits(overSibling, 60, 100, 0)
	for i, h := range second {
		if i%3 != 0 {
			h.Route, h.Earlier, h.Path, h.Before = h.Route.Untraced(), h.Route.Untraced(), nil, nil
		}
	}
	hits := slices.SortedFunc(slices.Values(slices.Concat(first, second)), pool.ByTime)
	for _, h := range hits {
		d.Losses.Add(h)
	}
	named := d.finding(d.place(uplink), hits)
	named.Published, named.vetting = api.Open, vetting{proposed: named.place, public: named.place, proven: true}
	group := []infer.Verdict{verdict(route.Site{Kind: route.Upwards, Device: d.device("tor-0-0-0")}, 0.8, hits)}
	links := []infer.Verdict{verdict(named.sites[0], 0.6, first), verdict(route.LinkSite(d.link(sibling)), 1, second)}
	d.noteVerdicts(api.Loss, group, at(2.5))
	d.noteVerdicts(api.Loss, group, at(4))
	for now := 4.2; now < 8; now += 0.2 { // no more hits come in
		for range d.Losses.Changed(true) {
			d.Settle(d.Losses, hits, links, at(now))
		}
	}
	if f := d.all[len(d.all)-1]; len(d.all) != 2 || !f.named() || !f.has(d.link(sibling)) {
		t.Errorf("there are %d findings, and the last is at %v", len(d.all), d.Fabric.Label(f.sites...).LogValue())
	}
}
