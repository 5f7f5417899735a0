package finding

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
)

// unplacedAt returns the open finding that an earlier topology could not place, if a good part of its harm was done at a place.
// It goes on as that place's finding, and so keeps its id, its page and its acknowledgement.
func (t *Tracker) unplacedAt(kind api.Kind, p *place, hits []*pool.Hit) *finding {
	const goodPart = 0.3
	return t.latest(kind, func(f *finding) bool {
		if !f.reloaded || f.form != unlocated || f.Published != api.Open || !f.resembles(hits) ||
			!f.span(publish.CloseAfter).Holds(hits[0].At) {
			return false
		}
		earlier := spread(filter(f.hits, func(h *pool.Hit) bool { return h.Mapped() && h.Seq <= f.through }), 256)
		crossed := count(earlier, func(h *pool.Hit) bool { return t.crosses(p, h.Taken()) > 0 })
		return float64(crossed) > goodPart*float64(len(earlier))
	})
}
