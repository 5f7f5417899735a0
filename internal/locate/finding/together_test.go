package finding

import (
	"testing"

	"dropsight/internal/api"
)

// A lossy switch looks like loss on each link out of it.
func TestHarmThatBeginsAtOnceOnTwoLinksOutOfASwitchListsTheSwitch(t *testing.T) {
	const (
		otherDownlink = "agg-0-0-0>tor-0-0-0"
		back          = "host-0-0-1-0>tor-0-0-1>agg-0-0-0>tor-0-0-0>host-0-0-0-0"
	)
	for name, c := range map[string]struct {
		own, other     float64 // when their harm began
		tested, listed bool
	}{
		"at once":                 {own: 8, other: 8.02, listed: true},
		"a second apart":          {own: 8, other: 9},
		"a test has named one":    {own: 8, other: 8, tested: true},
		"both on from the outset": {own: 1, other: 1},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			end, probing := &d.Fabric.Ends[0], []api.Span{{From: at(0), Until: at(12), Probes: 12_800, Trains: 100}}
			d.Meter.Tallies(end.Host, []api.Tally{{Addr: end.Addr, Sent: probing, Heard: probing}}, at(12))
			other := d.finding(d.place(otherDownlink), d.hits(back, 100, 1, c.other))
			if c.tested {
				other.vetting.tested = "A test has named it."
			}
			d.listsOrNames(d.finding(d.place(downlink), d.hits(overUplink, 100, 1, c.own)), uplink, c.listed)
		})
	}
}

func TestBothDirectionsOfACableAreNotItsSwitch(t *testing.T) {
	d := newDesk(t)
	d.finding(d.place("tor-0-0-1>agg-0-0-0"), d.hits("host-0-0-1-0>tor-0-0-1>agg-0-0-0>tor-0-0-0>host-0-0-0-0", 100, 1, 8))
	d.listsOrNames(d.finding(d.place(downlink), d.hits(overUplink, 100, 1, 8)), uplink, false)
}
