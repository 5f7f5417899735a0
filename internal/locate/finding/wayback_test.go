package finding

import (
	"errors"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// deadUplink returns the outage of a link that has paged, and has lost trains for the first 6 s.
func (d *desk) deadUplink() *outage { return d.deadLink(uplink) }

// deadLink is the same for any link of overUplink.
func (d *desk) deadLink(name string) *outage {
	o := outageAt(route.LinkSite(d.link(name)))
	o.On, o.Last, d.measured.outages = interval.Of(at(0), at(6)), at(6), []*outage{o}
	d.uphold(d.Losses, o, append(d.hits(overUplink, 50, 128, 0), d.hits(overUplink, 50, 128, 4)...), at(7))
	o.finding.Published, o.finding.critical = api.Open, true
	return o
}

// loseBack has trains lost on the uplink's way back, whose traces were answered by so many switches.
func (d *desk) loseBack(reached int, from float64) {
	for _, h := range d.hits(backOverUplink, 10, 128, from) {
		path := &api.Path{Hops: slices.Clone(h.Path.Hops), Asked: h.Path.Asked}
		clear(path.Hops[reached:])
		trace, _ := d.Fabric.Trace(h.Tuple, path)
		h.Path, h.Route, h.Reached, h.Dark = path, trace.Route, uint8(reached), uint8(len(path.Hops)-reached)
		d.Losses.Add(h)
	}
}

// A null route for just the way back's traffic takes the same trains.
func TestAWayBackIsDeadOnlyIfItsSwitchAnswersForTheLostTrains(t *testing.T) {
	for reached, widens := range map[int]bool{1: false, 2: true} {
		d := newDesk(t)
		d.deadUplink()
		d.loseBack(reached, 4)
		if f := d.widenToCable(d.Fabric.CableSite(d.link(uplink)), interval.Of(at(0), at(6))); (f != nil) != widens {
			t.Errorf("with answers from %d switches, the link's finding takes the loss: %v", reached, f != nil)
		}
	}
}

func TestAHostsDeadLinkTakesItsWayBackWithoutTraces(t *testing.T) {
	const link = "host-0-0-0-0>tor-0-0-0"
	d := newDesk(t)
	first := d.deadLink(link)
	if f := d.widenToCable(d.Fabric.CableSite(d.link(link)), interval.Of(at(0), at(6))); f != first.finding {
		t.Error("the way back is left to page again")
	}
}

func TestADeadLinkKeepsItsFindingIfTheSearchFindsItsWayBackDead(t *testing.T) {
	d := newDesk(t)
	cable, back := d.Fabric.CableSite(d.link(uplink)), route.LinkSite(d.Fabric.Links[d.link(uplink)].Reverse)
	for name, test := range map[string]struct {
		site, rival route.Site
		from, until float64
		widens      bool
	}{
		"the cable":                 {cable, route.LinkSite(d.link(sibling)), 0, 6, true},
		"the way back":              {back, cable, 4, 6, true},
		"the link itself":           {route.LinkSite(d.link(uplink)), cable, 0, 6, false},
		"a sibling, or the cable":   {route.LinkSite(d.link(sibling)), cable, 4, 6, false},
		"it dies as the link heals": {back, cable, 6, 8, false},
		"it outlasts the link":      {back, cable, 4, 10, false},
	} {
		d := newDesk(t)
		first := d.deadUplink()
		d.loseBack(2, test.from)
		v := infer.Verdict{Site: test.site, Rivals: []route.Site{test.rival}, On: []interval.Interval{interval.Of(at(test.from), at(test.until))}, Stands: true}
		v.Rate[infer.Whole] = 1
		d.noteVerdicts(api.Loss, []infer.Verdict{v}, at(8))
		f := d.widenToCable(v.Site, v.Hull())
		d.uphold(d.Losses, first, d.hits(overUplink, 50, 128, 6), at(9))
		if p := first.finding.vetting.public; (f != nil) != test.widens || (p.form == oneCable) != test.widens {
			t.Errorf("%s: the finding has the place %+v", name, p)
		}
		first.Last, first.On.Until = at(30), at(30)
		if d.uphold(d.Losses, first, d.hits(overUplink, 50, 128, 28), at(31)); first.finding.form != oneLink {
			t.Errorf("%s: long afterwards, the finding has the place %+v", name, first.finding.place)
		}
	}
}

func TestTheSwitchWhoseAnswersDieOnALinkIsNoRivalToItsWayBack(t *testing.T) {
	for name, test := range map[string]struct {
		rival    string
		promoted bool
		findings int
	}{
		"the switch that the link leaves": {"tor-0-0-0", false, 1},
		"surveys leave only that switch":  {"tor-0-0-0", true, 2},
		"the switch that it enters":       {"agg-0-0-0", false, 2},
	} {
		d := newDesk(t)
		first, rival := d.deadUplink(), route.Site{Kind: route.Switch, Device: d.device(test.rival)}
		later := outageAt(route.LinkSite(d.Fabric.Links[d.link(uplink)].Reverse), d.Fabric.CableSite(d.link(uplink)), rival)
		later.On, d.measured.outages = interval.Of(at(4), at(6)), []*outage{first, later}
		if d.uphold(d.Losses, later, d.hits(backOverUplink, 50, 128, 4), at(7)); test.promoted {
			later.Site, later.Rivals = rival, nil
			d.uphold(d.Losses, later, d.hits(backOverUplink, 50, 128, 6), at(9))
		}
		d.uphold(d.Losses, first, d.hits(overUplink, 50, 128, 6), at(9))
		if p := first.finding.vetting.public; len(d.all) != test.findings || (p.form == oneCable) != (test.findings == 1) {
			t.Errorf("%s: %d findings, of which the first has the place %+v", name, len(d.all), p)
		}
	}
}

func TestTheWayBackOfADeadLinkDoesNotPassForDrained(t *testing.T) {
	const backOverSibling = "host-0-0-1-0>tor-0-0-1>agg-0-0-1>tor-0-0-0>host-0-0-0-0"
	d := newDesk(t)
	d.deadUplink()
	for _, h := range d.hits(backOverSibling, 100, 0, 4) {
		trace, _ := d.Fabric.Trace(h.Tuple, h.Path)
		d.Meter.Cross(trace, h.At, false)
		d.Meter.Survey(trace, h.At)
	}
	if d.Meter.Weigh(at(13)); d.Fabric.Weight(d.Fabric.Links[d.link(uplink)].Reverse) == 0 {
		t.Error("it has lost its weight")
	}
}

func TestPairsThatLoseTrainsOnTheWayBackOfADeadLinkAreNotUnlocated(t *testing.T) {
	for proposed, findings := range map[bool]int{true: 1, false: 2} {
		d := newDesk(t)
		d.deadUplink()
		if d.loseBack(2, 4); proposed {
			d.trials = []*trial{{site: d.Fabric.CableSite(d.link(uplink)), hole: true, during: interval.Of(at(0), at(6))}}
		}
		if d.LodgePairs(append(d.hits(backOverUplink, 2, 128, 0), append(d.hits(backOverUplink, 1, 128, 3), d.hits(backOverUplink, 1, 128, 5)...)...), at(12)); len(d.all) != findings {
			t.Errorf("with a verdict on the cable %v: %d findings", proposed, len(d.all))
		}
	}
}

func TestAWayBackThatIsListedWithItsSiblingsKeepsItsLinksFinding(t *testing.T) {
	d := newDesk(t)
	first := d.deadUplink()
	later := outageAt(route.LinkSite(d.link("agg-0-0-1>tor-0-0-0")), route.LinkSite(d.link("agg-0-0-0>tor-0-0-0")))
	later.On, d.measured.outages = interval.Of(at(4), at(6)), []*outage{first, later}
	var failure error
	if d.uphold(d.Losses, later, d.hits(backOverUplink, 50, 128, 4), at(7)); later.finding != first.finding {
		failure = errors.New("it has a second finding")
	}
	known.Expect(t, "only-listed", "second finding", failure)
}

func TestAPauseDoesNotTurnADeadLinkRound(t *testing.T) {
	d := newDesk(t)
	first := d.deadUplink()
	first.finding.vigil.blind = at(8)
	later := outageAt(route.LinkSite(d.Fabric.Links[d.link(uplink)].Reverse))
	later.On, later.finding, d.measured.outages = interval.Of(at(8), at(9)), first.finding, []*outage{first, later}
	d.uphold(d.Losses, later, d.hits(backOverUplink, 50, 128, 8), at(10))
	if p := first.finding.vetting.public; p.form != oneCable {
		t.Errorf("the finding has the place %+v", p)
	}
}
