package finding

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// A finding gives up its place, or its harm, only to what explains that harm. A later fault on the same paths does not.

// harmedElsewhere reports whether a site cannot have done a finding's partial harm: nearly all of its traces led round that.
func (t *Tracker) harmedElsewhere(f *finding, s route.Site) bool {
	const nearlyAll = 0.8
	if t.Untraced || f.kind != api.Loss || f.recount().hole() {
		return false
	}
	traced := spread(filter(f.hits, func(h *pool.Hit) bool { return h.Mapped() && h.Taken().Traced() }), 256)
	round := filter(traced, func(h *pool.Hit) bool { return t.Fabric.Crosses(s, h.Taken()) == 0 })
	return float64(len(round)) >= nearlyAll*float64(len(traced)) && momentsOf(round) >= manyMoments
}

// goingWith returns the hits of a finding that follow when another takes some, which are in order of time.
// One that stands keeps a spell that had ended before those began, if it is long enough to show a fault.
func (t *Tracker) goingWith(g *finding, taken []*pool.Hit) []*pool.Hit {
	hits := filter(g.hits, (*pool.Hit).Mapped)
	if !t.stands(g) {
		return hits
	}
	for i := len(hits) - 1; i >= enoughHits; i-- {
		lull := interval.Of(hits[i-1].At, hits[i].At)
		if lull.From < taken[0].At && lull.Length() > 2*loop.SpellGap {
			return hits[i:]
		}
	}
	return hits
}
