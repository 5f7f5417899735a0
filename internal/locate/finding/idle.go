package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// withoutIdle leaves out those of a group's links that traffic had left before a loss began, whatever their weights say.
// That the group lost everything says nothing of them. One that is already suspected of total loss stays: its traces died.
func (t *Tracker) withoutIdle(group []topology.LinkID, loss interval.Interval) []topology.LinkID {
	const due = 6 // traces that would have crossed it
	return slices.DeleteFunc(slices.Clone(group), func(l topology.LinkID) bool {
		suspected := t.latest(api.Loss, func(f *finding) bool {
			return len(f.sites) > 0 && f.sites[0] == route.LinkSite(l) && f.total.hole() && f.total.during.Widen(time.Second).Meets(loss)
		})
		for back := time.Second; suspected == nil && back <= downFor; back += time.Second {
			before := interval.Of(loss.From.Add(-back), loss.From)
			if t.crossed(before, l) > 0 {
				return false
			}
			if t.crossed(before, group...) > due*(len(group)-1) {
				return true
			}
		}
		return false
	})
}
