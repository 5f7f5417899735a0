package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// WithoutStrays leaves out the traced hits that no finding has, and that a heavy fault of their time could have caused.
// If routes moved before they were traced, they point at its siblings, and without its own hits they would pass for a fault there.
func (t *Tracker) WithoutStrays(kind api.Kind, hits []*pool.Hit) []*pool.Hit {
	const heavy = 20 // times the critical rate
	var loud []*finding
	for _, f := range t.all {
		if f.kind == kind && f.Published != api.Withdrawn && f.perProbe > heavy*t.Critical && !t.faint(f) && f.recount().trains > 0 {
			loud = append(loud, f)
		}
	}
	return slices.DeleteFunc(hits, func(h *pool.Hit) bool {
		return h.Owner == 0 && h.Mapped() && h.Taken().Traced() && slices.ContainsFunc(loud, func(f *finding) bool {
			if !f.total.during.Widen(settling).Holds(h.At) {
				return false
			}
			if f.form == oneLink { // an untraced route has hundreds of links
				return t.Fabric.Crosses(route.LinkSite(f.links[0]), h.Route.Untraced()) > 0
			}
			return t.crosses(&f.place, h.Route.Untraced()) > 0
		})
	})
}
