package exposure

import (
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/survey/surveytest"
)

func TestALinkIsMissedSoonAfterRoutesLeaveIt(t *testing.T) {
	const drained = "tor-0-0-0>agg-0-0-1"
	for seconds, want := range map[int]bool{0: false, 8: true} {
		f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: 2}, 1)
		link := f.Link(drained)
		m, now := surveyFor(f, func(second int, now api.Instant) (api.Tuple, *api.Path) {
			w := f.Draw()
			for second >= 50-seconds && slices.Contains(w.Links, link) {
				w = f.Draw()
			}
			return w.Tuple, f.True.Trace(w, now)
		})
		if use := m.Uses(nil, now)[link]; use.Missed != want || use.Bypassed || use.Inferred != 0 {
			t.Errorf("%d s into a drain: %+v", seconds, use)
		}
	}
}

func TestTheUseOfALinkThatNoReplySinglesOutIsInferred(t *testing.T) {
	for name, parallel := range map[string]int{"no spine answers": 1, "it has a parallel cable": 2} {
		f := surveytest.New(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: 2, Parallel: parallel}, 1)
		m, now := surveyFor(f, func(_ int, now api.Instant) (api.Tuple, *api.Path) {
			w := f.Draw()
			path := f.True.Trace(w, now)
			if parallel == 1 && len(path.Hops) > 2 {
				path.Hops[1] = netip.Addr{}
			}
			return w.Tuple, path
		})
		link := f.Link("tor-0-0-0>agg-0-0-1")
		if use := m.Uses(nil, now)[link]; m.LastWorked(link) != 0 || now.Sub(use.Inferred).Seconds() > 5 || use.Missed {
			t.Errorf("%s: it was singled out at %d, and has %+v", name, m.LastWorked(link), use)
		}
	}
}
