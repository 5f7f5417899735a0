package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/hole"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
)

// probeEvenly has every host send and hear 1,000 trains a second.
func (d *desk) probeEvenly() {
	spans := []api.Span{{From: at(0), Until: at(20), Trains: 20_000, Probes: 128 * 20_000}}
	for _, end := range d.Fabric.Ends {
		d.Meter.Tallies(end.Host, []api.Tally{{Addr: end.Addr, Sent: spans, Heard: spans}}, at(20))
	}
}

func TestOnlyFreshHarmThatKeepsToAPlaceConfirmsIt(t *testing.T) {
	const (
		mate      = "host-0-0-0-1>tor-0-0-0>agg-0-0-0>tor-0-0-1>host-0-0-1-1"
		otherPod  = "host-0-1-0-0>tor-0-1-0>agg-0-1-0>spine-0-0-0>agg-0-0-0>tor-0-0-1>host-0-0-1-1"
		elsewhere = hostLink + ">agg-0-0-0>spine-0-0-0>agg-0-1-0>tor-0-1-0>host-0-1-0-0"
	)
	fresh := func(d *desk, ways ...string) (hits []*pool.Hit) {
		for _, way := range ways {
			hits = append(hits, d.hits(way, 10, 1, 6)...)
		}
		return hits
	}
	for name, c := range map[string]struct {
		later     func(d *desk, first []*pool.Hit) (own, others []*pool.Hit)
		confirmed bool
	}{
		"it goes on as predicted": {func(d *desk, _ []*pool.Hit) (_, _ []*pool.Hit) {
			return fresh(d, overUplink, mate, otherPod), nil
		}, true},
		"a thousand hits a second": {func(d *desk, _ []*pool.Hit) (_, _ []*pool.Hit) {
			return slices.Concat(d.hits(overUplink, 1000, 1, 6), d.hits(otherPod, 1000, 1, 6)), nil
		}, true},
		"it has ended": {func(*desk, []*pool.Hit) (_, _ []*pool.Hit) { return nil, nil }, false},
		"the link before it loses elsewhere too": {func(d *desk, _ []*pool.Hit) (_, _ []*pool.Hit) {
			return fresh(d, overUplink, mate), fresh(d, elsewhere, elsewhere, elsewhere, elsewhere)
		}, false},
		"traces lead round it": {func(d *desk, _ []*pool.Hit) (_, _ []*pool.Hit) {
			return fresh(d, overSibling, overSibling), nil
		}, false},
		"the same five-tuples again": {func(d *desk, first []*pool.Hit) (_, _ []*pool.Hit) {
			own := fresh(d, overUplink, mate, otherPod)
			for i, h := range own {
				h.Tuple = first[i].Tuple
			}
			return own, nil
		}, false},
	} {
		d := newDesk(t)
		d.probeEvenly()
		first := d.hits(overUplink, 30, 1, 1)
		f := d.finding(d.place(downlink), first)
		f.pool, f.vetting = d.Losses, vetting{proposed: f.place, public: f.place, proven: true}
		if d.publish(f, api.Open, &publish.Publisher{Now: at(5.5)}).Confirmed {
			t.Errorf("%s: the hits that chose the place confirm it", name)
		}
		own, others := c.later(d, first)
		for _, h := range own {
			d.give(h, f)
		}
		for _, h := range slices.Concat(own, others) {
			d.Losses.Add(h)
		}
		if got := d.publish(f, api.Open, &publish.Publisher{Now: at(12)}).Confirmed; got != c.confirmed {
			t.Errorf("%s: confirmed is %v", name, got)
		}
		f.vetting.public = d.place(uplink)
		if d.publish(f, api.Open, &publish.Publisher{Now: at(13)}).Confirmed {
			t.Errorf("%s: another place is confirmed at once", name)
		}
	}
}

func TestATotalLossIsConfirmedWhileVolleysAndNewTrainsDieThere(t *testing.T) {
	const toMate, back = hostLink + ">agg-0-0-0>tor-0-0-1>host-0-0-1-1", "host-0-0-1-0>tor-0-0-1>agg-0-0-0>tor-0-0-0>host-0-0-0-0"
	for name, c := range map[string]struct {
		lastVolley float64
		dieBeside  int
		confirmed  bool
	}{
		"it goes on":           {8, 0, true},
		"no later volley":      {5, 0, false},
		"others die elsewhere": {8, 20, false},
	} {
		d := newDesk(t)
		own := slices.Concat(d.hits(overUplink, 20, 128, 6), d.hits(toMate, 20, 128, 6))
		discards := place{form: oneSwitch, links: d.place(downlink).links}
		for _, h := range []*pool.Hit{own[0], own[20]} {
			victim := h.Route.Scope(route.ToEnd)
			discards.sites = append(discards.sites, route.Site{Kind: route.Switch, Device: d.device("agg-0-0-0"), Scope: victim})
		}
		f := d.finding(discards, own)
		f.pool, f.lostUntil = d.Losses, at(c.lastVolley)
		for _, h := range slices.Concat(own, d.hits(back, c.dieBeside, 128, 6)) {
			d.Losses.Add(h)
		}
		if doubt := d.doubtOf(f, interval.Of(at(5.5), at(9))); (doubt == "") != c.confirmed {
			t.Errorf("%s: the doubt is %q", name, doubt)
		}
	}
}

func TestADeadLinkIsConfirmedOnlyByASecondInquiry(t *testing.T) {
	for _, reproduced := range []bool{false, true} {
		d := newDesk(t)
		f := d.finding(d.place(uplink), d.hits(overUplink, 20, 128, 6))
		f.pool, f.lostUntil = d.Losses, at(8)
		d.measured.outages = []*outage{{Outage: &hole.Outage{Reproduced: reproduced}, finding: f}}
		if doubt := d.doubtOf(f, interval.Of(at(5.5), at(9))); (doubt == "") != reproduced {
			t.Errorf("reproduced %v: the doubt is %q", reproduced, doubt)
		}
	}
}
