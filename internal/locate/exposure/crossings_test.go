package exposure

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/survey/surveytest"
)

func TestOnlyATraceThatShowsALinkToCarryTrafficVouchesForIt(t *testing.T) {
	const downlink, now = "agg-0-0-0>tor-0-0-1", api.Instant(1000e6)
	for name, test := range map[string]struct {
		parallel, answers  int
		suspected, vouches bool
	}{
		"it leads to the link":            {1, 2, false, true},
		"it leads to a suspect":           {1, 2, true, false},
		"it gets across a suspect":        {1, 3, true, true},
		"it gets across a parallel cable": {2, 3, false, false},
	} {
		f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 2, Parallel: test.parallel}, 1)
		m, w := New(f.Fabric), f.Draw(downlink)
		if test.suspected {
			m.Hold(f.Link(downlink), now.Add(time.Second))
		}
		path := f.True.Trace(w, now)
		for i, hop := range path.Hops {
			d, _ := f.Fabric.Owner(hop)
			path.Hops[i] = f.Fabric.Devices[d].Addrs[0] // whichever port the trace came by
		}
		clear(path.Hops[test.answers:])
		trace, _ := f.Fabric.Trace(w.Tuple, path)
		if m.Cross(trace, now, false); m.LastCrossed(f.Link(downlink)) != now || (m.LastWorked(f.Link(downlink)) == now) != test.vouches {
			t.Errorf("%s: last crossed at %v, last worked at %v", name, m.LastCrossed(f.Link(downlink)), m.LastWorked(f.Link(downlink)))
		}
	}
}
