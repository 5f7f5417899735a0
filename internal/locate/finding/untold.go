package finding

import (
	"slices"

	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// A test traces its five-tuples before and after it sends on them. The search may have only a few traces, all from
// just after routes had moved. So while routes are unsettled, a few traces do not tell apart what a test could not.

// noteUntold keeps the links that all five-tuples crossed on which tests met a finding's loss, and that nothing has
// cleared: no test has crossed them away from the place, and the hits' traces did not lead round them at many moments.
func (t *Tracker) noteUntold(f *finding, p *place) {
	const several = 3
	if !f.inferredLoss() || t.Untraced || p.form == oneSwitch {
		return
	}
	counts := t.Surveys.Counts(f.total.during, func(route.Route) bool { return true })
	lossy := slices.DeleteFunc(slices.Clone(counts), func(c survey.Count) bool {
		return c.Short == 0 || t.crosses(p, c.Route) < route.Certain
	})
	if len(lossy) < several || !t.unsettled(f) {
		return
	}
	f.doubts.untold = nil
	t.Fabric.Each(lossy[0].Route, func(l topology.LinkID, _ float32) {
		site := route.LinkSite(l)
		avoids := func(r route.Route) bool { return t.Fabric.Crosses(site, r) == 0 }
		met := func(c survey.Count) bool { return avoids(c.Route) }
		tried := func(c survey.Count) bool {
			return t.crosses(p, c.Route) == 0 && t.Fabric.Crosses(site, c.Route) >= route.Certain
		}
		if p.has(l) || slices.ContainsFunc(lossy, met) || slices.ContainsFunc(counts, tried) {
			return
		}
		round := filter(f.hits, func(h *pool.Hit) bool { return h.Mapped() && avoids(h.Taken()) })
		if momentsOf(round) < manyMoments {
			f.doubts.untold = append(f.doubts.untold, l)
		}
	})
}
