package finding

import (
	"fmt"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/old/pool"
	"dropsight/internal/locate/old/survey"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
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
		if f := d.finding(d.place(uplink), untraced(d.hits(overSibling, 20, 128, 6))); back {
			d.listsOrNames(f, sibling, false)
		} else {
			known.Expect(t, "wrong-place", `names tor-0-0-0:swp3 -> agg-0-0-0:swp1 and lists \[\]`, d.published(f, sibling, true))
		}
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
