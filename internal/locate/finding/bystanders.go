package finding

import (
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// withoutBystanders returns the hits that show whom a finding cuts off. Much traffic may cross a switch, so one that picks pairs of hosts
// is also given the trains of brief losses elsewhere. Those pairs lost only a few, and far fewer than its own.
func (t *Tracker) withoutBystanders(f *finding) []*pool.Hit {
	const fewer = 8
	if t.Fabric == nil || !f.critical || len(f.sites) == 0 || !t.wholeSwitch(f.sites[0]) {
		return f.hits
	}
	pairOf := func(h *pool.Hit) [2]route.EndID { return [2]route.EndID{h.Route.Src, h.Route.Dst} }
	hits := filter(f.hits, func(h *pool.Hit) bool { return h.Whole() && h.Mapped() })
	lost := map[[2]route.EndID]int{}
	for _, h := range hits {
		lost[pairOf(h)] += h.Count()
	}
	usual := 0.0
	for _, h := range hits {
		usual += float64(lost[pairOf(h)]) / float64(len(hits))
	}
	return filter(hits, func(h *pool.Hit) bool {
		n := lost[pairOf(h)]
		return h.Unanswered || n > leastMoments || float64(fewer*n) > usual
	})
}
