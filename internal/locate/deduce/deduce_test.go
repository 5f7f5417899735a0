package deduce_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey/surveytest"
)

// rows are five-tuples that cross some places, as Draw takes them.
type rows struct {
	n      int
	places string
	// answers is how many switches answer for a lost one. It is -1 for a delivered one, which all answer for.
	answers int
	mum     string
	round   int
}

func delivered(n int, places string) rows { return rows{n: n, places: places, answers: -1} }

func TestExplain(t *testing.T) {
	const (
		out, in = "tor-0-0-0>agg-0-0-0", "agg-0-0-0>tor-0-0-1"
		// Traffic that shows the rest of the pod alive.
		otherAgg, otherSender, otherReceiver, back = "tor-0-0-0>agg-0-0-1 tor-0-0-1", "tor-0-0-2>agg-0-0-0 " + in, out + " tor-0-0-2", "tor-0-0-1>agg-0-0-0 agg-0-0-0>tor-0-0-0"
	)
	for name, c := range map[string]struct {
		rows []rows
		want string // the faults, each with its rivals
	}{
		"nothing is lost":                 {rows: []rows{delivered(20, "")}},
		"one lost five-tuple is no fault": {rows: []rows{{n: 1, places: out, answers: 1}, delivered(20, "")}},
		"the next hop that no delivered five-tuple shows": {
			rows: []rows{{n: 30, places: out, answers: 1}, delivered(90, otherAgg), delivered(90, "tor-0-0-0>agg-0-0-1"), delivered(90, otherSender), delivered(90, "tor-0-0-1>agg-0-0-0")},
			want: out,
		},
		"a switch that forwards to other racks": {
			rows: []rows{{n: 30, places: in, answers: 1}, delivered(90, "agg-0-0-1>tor-0-0-1"), delivered(90, otherReceiver), delivered(90, "tor-0-0-2>agg-0-0-0 tor-0-0-0"), delivered(30, back)},
			want: "agg-0-0-0 or " + in,
		},
		"it would have answered": {
			rows: []rows{{n: 30, places: in, answers: 1, mum: "agg-0-0-0"}, delivered(90, "agg-0-0-1>tor-0-0-1"), delivered(90, otherReceiver), delivered(90, "tor-0-0-2>agg-0-0-0 tor-0-0-0"), delivered(30, back)},
			want: "agg-0-0-0",
		},
		"it did answer": {
			rows: []rows{{n: 30, places: in, answers: 2}, delivered(90, "agg-0-0-1>tor-0-0-1"), delivered(90, otherReceiver), delivered(30, back)},
			want: in,
		},
		"no switch has a route to a rack that is cut off": {
			rows: []rows{{n: 30, places: "tor-0-0-0>agg-0-0-0 tor-0-0-1", mum: "tor-0-0-0"}, {n: 30, places: otherSender}, {n: 30, places: "tor-0-0-2>agg-0-0-1 agg-0-0-1>tor-0-0-1"},
				{n: 30, places: back}, {n: 30, places: "tor-0-0-1>agg-0-0-1"}, delivered(90, otherReceiver), delivered(90, "tor-0-0-2>agg-0-0-1 tor-0-0-0")},
			want: "tor-0-0-1",
		},
		"only one switch has no route to a rack": {
			rows: []rows{{n: 30, places: "tor-0-0-0>agg-0-0-0 tor-0-0-1", mum: "tor-0-0-0"}, delivered(90, otherSender), delivered(90, otherReceiver), delivered(30, back)},
			want: "tor-0-0-0",
		},
		"what crossed a link before it died does not clear it": {
			rows: []rows{delivered(30, in), {n: 30, places: in, answers: 2, round: 2}, {n: 90, places: "agg-0-0-1>tor-0-0-1", answers: -1, round: 2},
				{n: 90, places: otherReceiver, answers: -1, round: 2}, {n: 30, places: back, answers: -1, round: 2}},
			want: in,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{4, 4, 4}}}, ECMP: 2}, 1)
			var all []deduce.Row
			for _, r := range c.rows {
				for range r.n {
					w := f.Draw(strings.Fields(r.places)...)
					path := f.True.Trace(w, 1)
					for i := r.answers; i >= 0 && i < len(path.Hops); i++ {
						path.Hops[i] = netip.Addr{}
					}
					trace, _ := f.Fabric.Trace(w.Tuple, path)
					row := deduce.Row{Route: trace.Route, Reached: trace.Reached, Lost: r.answers >= 0, Round: r.round}
					if r.mum != "" {
						row.Mum = append(row.Mum, f.Device(r.mum))
					}
					all = append(all, row)
				}
			}
			var got []string
			faults, _ := deduce.Explain(f.Fabric, all, deduce.Prior{})
			for _, fault := range faults {
				var names []string
				for _, c := range append(fault.Rivals, fault.Cause) {
					names = append(names, f.Fabric.Label([]route.Site{c.Site}...).LogValue().String())
				}
				slices.Sort(names)
				got = append(got, strings.Join(slices.Compact(names), " or "))
			}
			if strings.Join(got, "; ") != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}
