package fleet

import (
	"context"

	"dropsight/internal/api"
)

// Watched returns a function that says whether the topology has a link, and whether the probes that are planned for it cross it.
func (m *Manager) Watched(ctx context.Context) (func(api.Link) (crossed, known bool), error) {
	o, err := m.confirmedOrders(ctx)
	found := m.analysis.Latest()
	return func(name api.Link) (crossed, known bool) {
		if o.plan == nil {
			return false, false
		}
		link, known := o.topology.Find(name)
		if !known {
			return false, false
		}
		_, unwatched := measure(o, &found, link)
		return !unwatched || o.plan.Load(link) == 0 || len(o.paused) == len(o.hosts), true
	}, err
}
