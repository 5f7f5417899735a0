package finding

import (
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// beyond reports whether a hit has lost far more probes than the fault of a switch, or of a list that begins with one, takes from a train.
func (f *finding) beyond(h *pool.Hit) bool {
	const times, least = 8, 4
	return len(f.sites) > 0 && f.sites[0].Kind == route.Switch && !f.total.hole() && !h.Whole() && f.perProbe > 0 &&
		float64(h.Harmed) >= max(least*float64(h.Count()), times*f.perProbe*float64(h.Sent))
}

// leavingHeavier leaves out the hits that are beyond a switch's fault, if a finding that is placed at one of its links has them.
func (t *Tracker) leavingHeavier(f *finding, hits []*pool.Hit) []*pool.Hit {
	if len(f.sites) == 0 || f.sites[0].Kind != route.Switch {
		return hits
	}
	return filter(hits, func(h *pool.Hit) bool {
		g := t.byNumber[h.Owner]
		return g == nil || g == f || g.Published == "" || len(g.sites) == 0 || g.sites[0].Kind != route.Link || !t.pinned(&g.place) || !f.beyond(h)
	})
}
