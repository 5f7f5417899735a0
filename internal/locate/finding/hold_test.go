package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
)

// standing opens a finding that has passed the veto.
func (d *desk) standing(link string, hits []*pool.Hit) *finding {
	f := d.fault(link, 15, hits)
	f.vetting, f.upheld = vetting{proposed: f.place, public: f.place, proven: true}, f.total.during.Until
	return f
}

// settle gives hits to a verdict that has a floor fault on a link for all of their time, and returns that link's finding.
func (d *desk) settle(link string, hits ...[]*pool.Hit) *finding {
	all := slices.SortedFunc(slices.Values(slices.Concat(hits...)), pool.ByTime)
	v := infer.Verdict{
		Site: route.LinkSite(d.link(link)), On: []interval.Interval{interval.Of(all[0].At, all[len(all)-1].At)},
		Hits: float64(len(all)), Exposure: float64(len(all)) / 0.03, Spared: 1, Score: 100, Stands: true, Proven: true,
	}
	v.Rate[infer.Few] = 0.03
	d.Settle(d.Losses, all, []infer.Verdict{v}, at(20))
	return d.listing(api.Loss, &v)
}

func TestTheNextFaultOnAPathIsNotTakenForTheLastOnesReturn(t *testing.T) {
	d := newDesk(t)
	first, next := d.hits(overUplink, 90, 1, 0), d.hits(overUplink, 30, 1, 5)
	g := d.standing(uplink, first)
	for _, h := range next[:20] {
		d.give(h, g)
	}
	for range 2 {
		if f := d.settle(downlink, first, next); f == nil || f.recount().trains != 30 || g.recount().trains != 90 {
			t.Fatalf("the first fault has %d hits, and the next is %+v", g.recount().trains, f)
		} else {
			f.vetting = vetting{proposed: f.place, public: f.place, proven: true}
		}
	}
}

func TestTwinsThatStandAreNotMergedWithALongerListThatAnotherLinkHeads(t *testing.T) {
	const toSpine, fromSpine = "agg-0-0-0>spine-0-0-0", "spine-0-0-0>agg-0-1-0"
	d := newDesk(t)
	hits := d.hits(hostLink+">agg-0-0-0>spine-0-0-0>agg-0-1-0>tor-0-1-0>host-0-1-0-0", 20, 1, 0)
	f := d.finding(d.place(toSpine, fromSpine), hits)
	f.vetting = vetting{proposed: f.place, public: f.place, proven: true}
	list := d.place(sibling, toSpine, fromSpine)
	if taken := d.unnamed(hits, &list); len(taken) > 0 {
		t.Errorf("the list may take %d of their hits", len(taken))
	}
	if d.findingFor(api.Loss, list, d.hits(overSibling, 20, 1, 5), nil, at(8)) == f {
		t.Error("the list's own hits go to them")
	}
}

func TestAFewMoreHitsDoNotRipenAFindingThatHasLostItsOwn(t *testing.T) {
	d := newDesk(t)
	hits := d.hits(overUplink, 2, 1, 0)
	f := d.standing(uplink, hits)
	f.n, f.at = 200, at(19)
	v := infer.Verdict{Site: f.sites[0], On: []interval.Interval{f.total.during}, Hits: 2, Exposure: 60, Spared: 1, Stands: true, Proven: true, Continues: true}
	v.Rate[infer.Few] = 0.03
	if d.Settle(d.Losses, hits, []infer.Verdict{v}, at(20)); d.ripe(f, at(20)) {
		t.Error("two hits are published")
	}
}

func TestASwitchThatHasStoppedLosingIsNotRevivedByFainterDoubtfulLoss(t *testing.T) {
	for rate, revived := range map[float64]bool{0.01: false, 0.4: true} {
		d := newDesk(t)
		site := route.Site{Kind: route.Switch, Device: d.device("agg-0-0-0")}
		f := d.finding(place{form: oneSwitch, sites: []route.Site{site}, links: d.place(uplink, downlink).links}, d.hits(overUplink, 200, 1, 0))
		f.perTrain, f.vetting = 0.5, vetting{proposed: f.place, public: f.place, proven: true}
		later := d.hits(overUplink, 40, 1, 6)
		v := infer.Verdict{Site: site, Rivals: d.place(uplink).sites, On: []interval.Interval{interval.Of(at(6), at(8))}, Hits: 40, Exposure: 40 / rate, Spared: 1, Stands: true, Proven: true}
		v.Rate[infer.Few], d.Critical = rate, 1e-6
		if d.Settle(d.Losses, later, []infer.Verdict{v}, at(40)); (f.recount().trains > 200) != revived {
			t.Errorf("at a rate of %g it has %d hits", rate, f.total.trains)
		}
	}
}

func TestAFaultIsReportedAlthoughOneInSeriesHoldsMostOfItsHits(t *testing.T) {
	d := newDesk(t)
	held := d.hits(overUplink, 40, 1, 0)
	g := d.standing(uplink, held)
	if f := d.settle(hostLink, held, d.hits(overSibling, 25, 1, 0)); f == nil || g.recount().trains != 40 {
		t.Errorf("the first fault has %d hits, and the second is %+v", g.total.trains, f)
	}
}

func TestOneMergedHitOfABacklogOpensNoFinding(t *testing.T) {
	d := newDesk(t)
	hits := d.hits(overUplink, 1, 50, 0)
	hits[0].Trains, hits[0].Sent, hits[0].Until = 50, 50*128, at(10)
	if f := d.settle(uplink, hits); f != nil {
		t.Errorf("it is %+v", f)
	}
}

func TestAFewMergedHitsOpenNoListButMayNameALink(t *testing.T) {
	d := newDesk(t)
	hits := d.hits(overUplink, 3, 50, 0)
	for _, h := range hits {
		h.Trains, h.Sent, h.Until = 50, 50*128, at(10)
	}
	v := infer.Verdict{Site: route.LinkSite(d.link(uplink))}
	if fewMerged(&v, hits) {
		t.Error("they may not name a link")
	}
	if v.Rivals = []route.Site{route.LinkSite(d.link(downlink))}; !fewMerged(&v, hits) {
		t.Error("they may open a list")
	}
}

func TestALinkThatATestNamedKeepsItsHitsBesideAnotherInSeries(t *testing.T) {
	d := newDesk(t)
	tested, other := d.hits(overUplink, 10, 1, 0), d.hits(overUplink, 60, 1, 0.5)
	g := d.standing(downlink, tested)
	g.vetting.tested = "A test lost probes."
	d.standing(uplink, other)
	g.shown = &api.Finding{Kind: api.Loss, State: api.Open, Link: new(d.Fabric.API(g.links[0])), Checkpoint: d.checkpoint(g)}
	if d.settle(uplink, tested, other); g.recount().trains != 10 {
		t.Errorf("it keeps %d hits", g.total.trains)
	}
	next := newDesk(t)
	if next.Restore(g.shown); !next.stands(next.all[0]) || next.all[0].vetting.tested == "" {
		t.Error("the next leader does not know of the test")
	}
}

func TestANamedLinkDoesNotAccountForHitsThatKeepGoingRoundIt(t *testing.T) {
	for round, accounted := range map[int]bool{2: true, 10: false} {
		d := newDesk(t)
		g := d.standing(uplink, d.hits(overUplink, 10, 1, 0))
		hits := slices.SortedFunc(slices.Values(slices.Concat(d.hits(overUplink, 50, 1, 0), d.hits(overSibling, round, 1, 0))), pool.ByTime)
		v := &infer.Verdict{Site: route.LinkSite(d.link(hostLink)), On: []interval.Interval{interval.Of(at(0), at(2))}}
		if v.Rate[infer.Few] = 0.03; (d.accounting(api.Loss, v, hits) == g) != accounted {
			t.Errorf("with %d that go round it, accounted is %t", round, !accounted)
		}
	}
}

func TestFiveTuplesIsolateALinkWhoseNeighbourHasSomeOfItsHits(t *testing.T) {
	d := newDesk(t)
	f, theirs := d.standing(hostLink, d.hits(overUplink, 10, 1, 0)), d.hits(overSibling, 5, 1, 0)
	d.standing(sibling, theirs)
	var out api.Finding
	if d.describeTuples(&out, f); !slices.Contains(out.Tuples, theirs[0].Tuple) {
		t.Errorf("all of %v cross one uplink", out.Tuples)
	}
}

func TestCleanFiveTuplesAreFromTheFaultsOwnTime(t *testing.T) {
	d := newDesk(t)
	f := d.standing(uplink, d.hits(overUplink, 10, 1, 10))
	var clean []*survey.Path
	for _, when := range []float64{0, 10.2, 20, 9.5, 11} {
		h := d.hits(overSibling, 1, 1, when)[0]
		clean = append(clean, &survey.Path{Tuple: h.Tuple, Trace: api.Path{At: h.At}, Route: h.Route})
	}
	var out api.Finding
	if want := []api.Tuple{clean[1].Tuple, clean[3].Tuple}; !d.clear(&out, d.link(hostLink), f, clean) || !slices.Equal(out.CleanTuples, want) {
		t.Errorf("it gives %v, not %v", out.CleanTuples, want)
	}
}
