package exposure

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/seam"
	"dropsight/internal/locate/survey/surveytest"
)

// calledUnused reports whether any link is ever said to be out of use, after a spine stops answering or is drained.
func calledUnused(t *testing.T, ecmp int, seed uint64, drained bool) bool {
	return slices.ContainsFunc(lapsesAfterHush(t, ecmp, seed, drained), func(l seam.Lapse) bool { return !l.Hushed })
}

func lapsesAfterHush(t *testing.T, ecmp int, seed uint64, drained bool) (lapses []seam.Lapse) {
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
		lapses = append(lapses, m.Lapses(now)...)
	}
	return lapses
}

// A lapse makes `between` unknown for every pair whose paths have the link.
func TestTheLinksOfASwitchThatStopsAnsweringStayWatched(t *testing.T) {
	var failure error
	if lapses := lapsesAfterHush(t, 2, 0, false); len(lapses) > 0 {
		failure = fmt.Errorf("a link has a lapse, and hushed is %t", lapses[0].Hushed)
	}
	known.Expect(t, "silent-switch", "^a link has a lapse, and hushed is true$", failure)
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
