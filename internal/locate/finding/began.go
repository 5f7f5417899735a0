package finding

import (
	"cmp"
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/loop"
)

// TestsLost takes in probes that tests have lost.
func (t *Tracker) TestsLost(losses []loop.Loss, now api.Instant) {
	t.testLosses = append(slices.DeleteFunc(t.testLosses, func(l loop.Loss) bool { return now.Sub(l.At) > harmFor }), losses...)
}

// began returns when a finding's fault took its first probe. That may have been a test's, shortly before the first hit.
func (t *Tracker) began(f *finding) api.Instant {
	first := f.recount().during.From
	if f.kind != api.Loss || f.perSecond == 0 {
		return first
	}
	for _, l := range t.testLosses {
		on := func(g *finding) bool {
			return g != f && g.kind == api.Loss && !g.empty() && g.total.during.Widen(settling).Holds(l.At) && t.crosses(&g.place, l.Route) > 0
		}
		// The fault must be likelier than the baseline, although no routine train met it in between.
		if gap := first.Sub(l.At); gap > 0 && gap < loop.SpellGap && t.crosses(&f.place, l.Route) >= 0.5 && f.perTrain*math.Exp(-f.perSecond*gap.Seconds()) > l.Baseline && !slices.ContainsFunc(t.all, on) {
			f.testLost = min(cmp.Or(f.testLost, l.At), l.At)
		}
	}
	if first.Sub(f.testLost) < loop.SpellGap {
		return min(first, f.testLost)
	}
	return first
}
