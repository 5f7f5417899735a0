package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/publish"
)

// The third uplink's switch gets no answer back, so the few traces are those of the background.
func TestAListOfSomeUplinksHasThoseThatNoTraceExcludes(t *testing.T) {
	const third = "tor-0-0-0>agg-0-0-2"
	for name, c := range map[string]struct {
		links    []string
		untraced int
		listed   bool
	}{
		"few traces":      {[]string{uplink, sibling}, 36, true},
		"all are traced":  {[]string{uplink, sibling}, 0, false},
		"links in series": {[]string{uplink, hostLink}, 36, false},
	} {
		d := deskWith(t, [][]int{{2, 2}, {2, 2}}, 3)
		hits := d.hits(overUplink, c.untraced+6, 1, 0)
		for _, h := range hits[:c.untraced] {
			h.Route, h.Earlier = h.Route.Untraced(), h.Earlier.Untraced()
		}
		f := d.finding(d.place(c.links...), hits)
		f.vetting = vetting{proposed: f.place, public: f.place}
		out := d.publish(f, api.Open, &publish.Publisher{Now: at(12)})
		if slices.Contains(out.Suspects, d.Fabric.API(d.link(third))) != c.listed {
			t.Errorf("%s: it lists %v", name, out.Suspects)
		}
	}
}
