package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/survey"
)

func TestTheSearchDoesNotTellApartWhatATestCouldNot(t *testing.T) {
	const (
		onwards  = "agg-0-0-0>spine-0-0-1"
		overIt   = ">tor-0-0-0>agg-0-0-0>spine-0-0-1>agg-0-1-0>tor-0-1-0>host-0-1-0-0"
		roundIt  = ">tor-0-0-0>agg-0-0-0>spine-0-0-0>agg-0-1-0>tor-0-1-0>host-0-1-0-0"
		besideIt = "host-0-0-1-0>tor-0-0-1>agg-0-0-0>spine-0-0-1>agg-0-1-0>tor-0-1-0>host-0-1-0-0"
		sender   = "host-0-0-0-0"
	)
	for name, c := range map[string]struct {
		lossy, clean string // a further way of the test
		tracedRound  int    // hits
		calm, listed bool
	}{
		"it lost only across both":          {tracedRound: 2, listed: true},
		"routes had not moved":              {tracedRound: 2, calm: true},
		"it lost round the other too":       {lossy: sender + roundIt},
		"it got across the other unharmed":  {clean: besideIt},
		"many hits' traces lead round that": {tracedRound: 10},
	} {
		t.Run(name, func(t *testing.T) {
			d := deskOf(t, [][]int{{2, 2}, {2}})
			count := func(way string, short float64) {
				if way != "" {
					route := d.hits(way, 1, 1, 0)[0].Route
					d.Surveys.Counted(survey.Count{Route: route, During: interval.Of(at(1), at(1.1)), Trains: 40, Short: short})
				}
			}
			if !c.calm {
				d.Meter.Changed(d.device("agg-0-0-0"), interval.At(at(0.1)))
			}
			for range 3 {
				count(sender+overIt, 10)
			}
			count(c.lossy, 10)
			count(c.clean, 0)
			hits := slices.Concat(untraced(d.hits(sender+overIt, 50, 1, 0)), d.hits(sender+roundIt, c.tracedRound, 1, 0))
			f := d.finding(d.place(uplink), hits)
			f.vetting = vetting{proposed: f.place, public: f.place, proven: true}
			d.publish(f, api.Open, &publish.Publisher{Now: at(12)})
			if listed := slices.Contains(f.shown.Suspects, d.Fabric.API(d.link(onwards))); listed != c.listed {
				t.Errorf("it names %v and lists %v", f.shown.Link, f.shown.Suspects)
			}
		})
	}
}
