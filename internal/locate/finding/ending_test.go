package finding

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey/surveytest"
)

func TestAVigilNeedsTheHostsBehindThePlace(t *testing.T) {
	for name, test := range map[string]struct {
		form   form
		away   []string
		closes bool
	}{
		"a link":                       {oneLink, nil, true},
		"a link whose victim is away":  {oneLink, []string{"host-0-0-1-0"}, false},
		"a cable":                      {oneCable, []string{"host-0-1-0-0"}, true},
		"a cable whose rack is paused": {oneCable, []string{"host-0-0-0-0", "host-0-0-0-1"}, false},
	} {
		d := newDesk(t)
		probing := []api.Span{{From: at(0), Until: at(60), Trains: 20_000, Probes: 2_000_000}}
		for _, end := range d.Fabric.Ends {
			if host := d.Fabric.Devices[end.Host].Name; !slices.Contains(test.away, host) {
				d.Meter.Tallies(end.Host, []api.Tally{{Addr: end.Addr, Sent: probing, Heard: probing}}, at(60))
			}
		}
		f := d.finding(d.place(uplink), d.hits(overUplink, 20, 1, 0))
		f.Published, f.shown = api.Open, &api.Finding{Tuples: []api.Tuple{f.hits[0].Tuple}}
		if test.form == oneCable {
			f.form, f.sites, f.shown.Tuples = oneCable, []route.Site{d.Fabric.CableSite(d.link(uplink))}, nil
		}
		for second := range 20 {
			d.Watch(at(float64(second)), time.Second)
		}
		if d.watched(f) != test.closes {
			t.Errorf("%s: watched is %v", name, !test.closes)
		}
	}
}

// The visits that go unanswered just before a pause are never reported, and those after it only seconds later.
func TestATotalLossIsOverOnlyAfterAnUnbrokenWatch(t *testing.T) {
	d := newDesk(t)
	f := d.finding(d.place(uplink), d.hits(overUplink, 20, 1, 0))
	for _, h := range f.hits {
		h.Harmed = h.Sent
	}
	f.Published, f.shown, f.stale = api.Open, &api.Finding{}, true
	last := f.recount().during.Until
	resumed := last.Add(20 * time.Second)
	probing := []api.Span{
		{From: at(0), Until: last.Add(api.UnansweredAtLast), Trains: 2000, Probes: 200_000},
		{From: resumed, Until: at(60), Trains: 10_000, Probes: 1_000_000},
	}
	for _, end := range d.Fabric.Ends {
		d.Meter.Tallies(end.Host, []api.Tally{{Addr: end.Addr, Sent: probing, Heard: probing}}, at(60))
	}
	for now := at(0); now < at(40); now = now.Add(time.Second) {
		if d.Watch(now, time.Second); d.watched(f) && now < resumed.Add(api.UnansweredAtLast+reportLag) {
			t.Fatalf("it is over %v after the pause", now.Sub(resumed))
		}
	}
	if !d.watched(f) {
		t.Error("it never ends")
	}
}

func TestALegEndsAsDrainedOnlyIfItCarriedNothingAfterItsHarm(t *testing.T) {
	const drainedAt = 20
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 2, DualHomed: true}, 1)
	tracker, legs := &Tracker{Fabric: f.Fabric, Meter: exposure.New(f.Fabric)}, f.Fabric.Devices[f.Device("host-0-0-0-0")].Out
	for i := range 50 * 16 {
		now, w := at(float64(i)/16), f.Draw("agg-0-0-0")
		first := f.Fabric.Devices[w.From].Out[f.Random.IntN(2)]
		if first == legs[0] && now >= at(drainedAt) {
			first = legs[1]
		}
		path := &api.Path{At: now, Asked: 1, Hops: f.Fabric.Devices[f.Fabric.Links[first].To].Addrs[:1]}
		trace, _ := f.Fabric.Trace(w.Tuple, path)
		tracker.Meter.Passed(trace.Route, now)
	}
	for harmed, want := range map[float64]api.Ending{5: "", drainedAt: api.Drained} {
		g := &finding{place: place{form: oneLink, links: legs[:1]}, total: tally{during: interval.Of(at(0), at(harmed))}}
		if got := tracker.ending(g); got != want {
			t.Errorf("harm that stopped at %v s ended as %q", harmed, got)
		}
	}
}
