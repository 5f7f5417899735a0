package infer_test

import (
	"slices"
	"strings"
	"testing"

	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// manyNamed has a brief fault on the way out of each of ten hosts, all of them named, and no hit that is new.
func manyNamed(t *testing.T) *world {
	w := newWorld(t, 0)
	w.known = map[route.Site]infer.Known{}
	for i := range 10 {
		site, from := route.LinkSite(w.Ends[2*i].Up[0]), 0.4*float64(i)
		w.harm(infer.Few, 0.05, from, from+2, w.name(site))
		w.known[site] = infer.Known{During: interval.Of(at(from), at(from+2)), Named: true}
	}
	for i := range w.hits {
		w.hits[i].Weighed = true
	}
	return w
}

func TestNamedFaultsWithoutNewHitsAreNotExaminedAgain(t *testing.T) {
	w := manyNamed(t)
	work := func() ([]string, int) {
		verdicts := w.explain()
		evidence := infer.Evidence{Fabric: w.Fabric, Exposure: w, Hits: w.hits, Loss: true, Known: w.known}
		_, work := infer.Explain(evidence, infer.Defaults())
		return verdicts, work
	}
	got, again := work()
	for i := range w.hits {
		w.hits[i].Weighed = false
	}
	if want, first := work(); 2*again > first || !slices.Equal(got, want) {
		t.Errorf("%q took %d work, and with new hits %q took %d", got, again, want, first)
	}
}

func TestDecidedFaultsHideNoNewOne(t *testing.T) {
	for _, place := range []string{uplink, "agg-0-0-0"} {
		w := manyNamed(t)
		w.harm(infer.Few, 0.06, 2, 4, place)
		if got := slices.Compact(w.explain()); len(got) != len(w.known)+1 || !slices.Contains(got, place) {
			t.Errorf("%q lacks %s", got, place)
		}
	}
}

func TestADecidedLinkGivesWayToItsSwitch(t *testing.T) {
	const agg = "agg-0-2-0"
	w := manyNamed(t)
	hits := w.harm(infer.Few, 0.06, 0, seconds, agg)
	for l := range topology.LinkID(len(w.Links)) {
		if site := route.LinkSite(l); w.name(site) == "tor-0-2-0>"+agg {
			w.known[site] = infer.Known{During: interval.Of(origin, at(seconds)), Named: true}
			for i := range hits {
				hits[i].Weighed = w.Crosses(site, hits[i].Route) > 0
			}
		}
	}
	got := w.explain()
	if !slices.Contains(got, agg) || slices.ContainsFunc(got, func(s string) bool { return strings.HasSuffix(s, ">"+agg) }) {
		t.Errorf("got %q", got)
	}
}
