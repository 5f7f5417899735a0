package exposure

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate"
	"dropsight/internal/locate/old/survey/surveytest"
)

// calledUnused reports whether any link is ever said to be out of use, after a spine stops answering or is drained.
func calledUnused(t *testing.T, ecmp int, seed uint64, drained bool) (called bool) {
	const spine = "agg-0-0-1"
	f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: ecmp}, seed)
	m, now := New(f.Fabric), api.Instant(1000e6)
	isSpine := func(hop netip.Addr) bool { d, _ := f.Fabric.Owner(hop); return d == f.Device(spine) }
	m.Start(now)
	for second := range 80 {
		now = now.Add(time.Second)
		for range 16 {
			w := f.Draw()
			path := f.True.Trace(w, now)
			if i := slices.IndexFunc(path.Hops, isSpine); i >= 0 && second >= 20 {
				if drained {
					continue
				}
				path.Hops[i] = netip.Addr{}
			}
			trace, _ := f.Fabric.Trace(w.Tuple, path)
			f.Fabric.Learn(trace, path)
			f.Fabric.Sampled(path)
			m.Cross(trace, now, false)
			m.Survey(trace, now)
			m.Passed(trace.Route, now)
		}
		m.Weigh(now)
		called = called || slices.ContainsFunc(m.Lapses(now), func(l locate.Lapse) bool { return !l.Hushed })
	}
	return called
}

func TestASwitchThatStopsAnsweringIsNotCalledDrained(t *testing.T) {
	for _, ecmp := range []int{2, 4, 8} {
		for seed := range uint64(10) {
			for _, drained := range []bool{false, true} {
				if calledUnused(t, ecmp, seed, drained) != drained {
					t.Errorf("%d spines, drained is %t: wrong for seed %d", ecmp, drained, seed)
				}
			}
		}
	}
}
