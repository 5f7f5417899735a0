package finding

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
)

// listsOrNames publishes a finding that has passed the veto. It must list a link beside its own, or else name its own.
func (d *desk) listsOrNames(f *finding, link string, lists bool) {
	d.t.Helper()
	if err := d.published(f, link, lists); err != nil {
		d.t.Error(err)
	}
}

func (d *desk) published(f *finding, link string, lists bool) error {
	f.vetting = vetting{proposed: f.place, public: f.place, proven: true}
	out := d.publish(f, api.Open, &publish.Publisher{Now: at(12)})
	listed := slices.Contains(out.Suspects, d.Fabric.API(d.link(link))) && slices.Contains(out.Suspects, d.Fabric.API(f.links[0]))
	if listed != lists || (out.Link == nil) != lists {
		return fmt.Errorf("it names %v and lists %v; want %s listed: %v", out.Link, out.Suspects, link, lists)
	}
	return nil
}

func (d *desk) cross(way string, from float64) {
	for _, h := range d.hits(way, 4, 1, from) {
		trace, _ := d.Fabric.Trace(h.Tuple, h.Path)
		d.Meter.Cross(trace, h.At, false)
	}
}

func untraced(hits []*pool.Hit) []*pool.Hit {
	for _, h := range hits {
		h.Path, h.Before, h.Route, h.Earlier = nil, nil, h.Route.Untraced(), h.Route.Untraced()
	}
	return hits
}

func TestACableThatRoutesHadLeftIsNotNamedForALaterLoss(t *testing.T) {
	for _, back := range []bool{true, false} {
		d := newDesk(t)
		cable := d.Fabric.CableSite(d.link(uplink))
		d.finding(place{form: oneCable, sites: []route.Site{cable}, links: d.Fabric.Members(cable)}, d.hits(overUplink, 20, 128, 0)).Published = api.Open
		if back {
			d.cross(overUplink, 3)
		}
		d.listsOrNames(d.finding(d.place(uplink), untraced(d.hits(overSibling, 20, 128, 6))), sibling, !back)
	}
}

func TestALinkWhoseOtherTrafficRoutesHadTakenAwayStaysListed(t *testing.T) {
	spines := []string{"spine-0-0-0", "spine-0-0-1"}
	for down := range len(spines) + 1 {
		d := newDesk(t)
		for i, spine := range spines {
			if d.cross("host-0-1-0-0>tor-0-1-0>agg-0-1-0>"+spine+">"+downlink+">host-0-0-1-0", 0); i < down {
				d.Meter.Down(d.link(spine+">agg-0-0-0"), at(2))
			}
		}
		d.listsOrNames(d.finding(d.place(uplink), d.hits(overUplink, 20, 1, 6)), downlink, down == len(spines))
	}
}

func TestALinkOnWhichTestsLostAsMuchStaysListed(t *testing.T) {
	const fromMate = "host-0-0-0-1>" + uplink + ">tor-0-0-1>host-0-0-1-1"
	for _, short := range []float64{0, 3} {
		d := newDesk(t)
		for _, h := range d.hits(fromMate, 6, 1, 0) {
			d.Surveys.Counted(survey.Count{Route: h.Route, During: interval.At(h.At), Trains: 20, Short: short})
		}
		f := d.finding(d.place(hostLink), untraced(d.hits(overUplink, 20, 1, 0)))
		f.perTrain = 0.02
		d.listsOrNames(f, uplink, short > 0)
	}
}

func TestALinkIsNotNamedForTwoThatFeedItAndLostInTests(t *testing.T) {
	const other, onward = "tor-0-0-1>agg-0-0-0", ">agg-0-1-0>tor-0-1-0>host-0-1-0-0"
	for _, short := range [][2]float64{{0, 0}, {3, 0}, {3, 3}} {
		d := newDesk(t)
		var hits []*pool.Hit
		for i, from := range []string{"host-0-0-0-0>" + uplink, "host-0-0-1-0>" + other} {
			hits = append(hits, d.hits(from+">spine-0-0-0"+onward, 20, 1, 0)...)
			for _, h := range d.hits(from+[]string{">tor-0-0-1>host-0-0-1-1", ">tor-0-0-0>host-0-0-0-1"}[i], 6, 1, 0) {
				d.Surveys.Counted(survey.Count{Route: h.Route, During: interval.At(h.At), Trains: 20, Short: short[i]})
			}
		}
		f := d.finding(d.place("agg-0-0-0>spine-0-0-0"), hits)
		f.perTrain = 0.06
		d.listsOrNames(f, other, short[1] > 0)

		next := newDesk(t) // a new leader has no counts
		for _, h := range hits {
			h.Owner = 0
		}
		g := next.finding(f.place, hits)
		next.resume(g, f.shown.Checkpoint)
		next.listsOrNames(g, other, short[1] > 0)
	}
}

func TestARivalFromTestsOutlastsItsCountsAndItsHits(t *testing.T) {
	const fromMate = "host-0-0-0-1>" + uplink + ">tor-0-0-1>host-0-0-1-1"
	for _, hits := range []int{2, 20} {
		d := newDesk(t)
		for _, h := range d.hits(fromMate, 6, 1, 0) {
			d.Surveys.Counted(survey.Count{Route: h.Route, During: interval.At(h.At), Trains: 20, Short: 3})
		}
		f := d.finding(d.place(hostLink), untraced(d.hits(overUplink, hits, 1, 0)))
		f.perTrain, f.rivals = 0.02, &testedRivals{f.sites[0], d.place(sibling).links}
		d.listsOrNames(f, sibling, true)
	}
}

func TestATotalLossThatAnotherMayAccountForListsThat(t *testing.T) {
	for name, c := range map[string]struct {
		worked, listed bool
		from           float64
	}{"traces crossed it meanwhile": {true, true, 0}, "none did": {false, false, 0}, "it came later": {true, false, 6}} {
		d := newDesk(t)
		first := d.finding(d.place(uplink), untraced(d.hits(overUplink, 100, 128, 0)))
		first.vetting.public, first.perTrain = first.place, 1
		d.Meter.Changed(d.device("tor-0-0-0"), first.total.during)
		if c.worked {
			d.cross(overSibling, c.from)
		}
		second := d.finding(d.place(sibling), untraced(d.hits(overSibling, 100, 128, c.from)))
		second.perTrain = 1
		if err := d.published(second, uplink, c.listed); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestLossIntoAPodOfOneRackListsTheLinksWithTheSameTraffic(t *testing.T) {
	publish := func(pod []int, bitErrors, listed bool) error {
		d := deskOf(t, [][]int{{2, 2}, pod})
		var hits []*pool.Hit
		for _, spine := range []string{"spine-0-0-0", "spine-0-0-1"} {
			hits = append(hits, d.hits(hostLink+">agg-0-0-0>"+spine+">agg-0-1-0>tor-0-1-0>host-0-1-0-0", 10, 1, 0)...)
		}
		f := d.finding(d.place("agg-0-1-0>tor-0-1-0"), hits)
		if f.perProbe = 3e-4; bitErrors {
			f.perProbe, f.worst = 3e-5, worstHit{Traffic: d.fullSize(), Factor: 10}
		}
		return d.published(f, "spine-0-0-1>agg-0-1-0", listed)
	}
	if err := errors.Join(publish([]int{2}, true, true), publish([]int{2, 2}, true, false)); err != nil {
		t.Error(err)
	}
	known.Expect(t, "wrong-place", `names agg-0-1-0:\w+ -> tor-0-1-0:\w+ and lists \[\]`, publish([]int{2}, false, true))
}

func TestFlipsOfOneMomentListAllTheirWaysWhileRoutesMove(t *testing.T) {
	for name, c := range map[string]struct {
		of            int // hits in 2 s, of which it has the first five
		moved, listed bool
	}{"one moment": {100, true, true}, "settled routes": {100, false, false}, "several moments": {5, true, false}} {
		d := newDesk(t)
		hits := d.hits(overUplink, c.of, 1, 0)[:5]
		for _, h := range hits {
			h.Kind = api.Corruption
		}
		f := d.finding(d.place(uplink), hits)
		if c.moved {
			d.Meter.Changed(d.device("tor-0-0-0"), f.total.during)
		}
		if err := d.published(f, sibling, c.listed); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
