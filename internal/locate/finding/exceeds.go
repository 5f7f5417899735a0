package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
)

// exceeds reports whether a finding has too many hits to be strays of the others that may each have caused any of them:
// the search has kept it at one place for a while, and none of those gives such hits far faster. It is then listed with their places.
func (t *Tracker) exceeds(f *finding, others []*finding, now api.Instant) bool {
	const leastHits = 20
	if f.kind != api.Loss || f.total.hole() || len(f.hits) < leastHits || !t.pinned(&f.place) || now.Sub(f.since) < 2*shortlistWait {
		return false
	}
	few := func(h *pool.Hit) bool { return h.Class() == infer.Few }
	return len(others) > 0 && !slices.ContainsFunc(others, func(g *finding) bool {
		share := 1.0
		if some := spread(g.hits, 256); len(some) > 0 && 2*count(f.hits, few) > len(f.hits) {
			share = float64(count(some, few)) / float64(len(some))
		}
		return g.overlaps(&f.place) || share*g.perSecond > far*f.perSecond
	})
}
