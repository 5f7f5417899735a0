package fleet

import (
	"context"

	"dropsight/internal/api"
)

// Watched returns a function that says whether the topology has a link, and whether routes may still take it. A pause drains nothing, and undrains nothing.
func (m *Manager) Watched(ctx context.Context) (func(api.Link) (crossed, known bool), error) {
	o, err := m.confirmedOrders(ctx)
	found := m.analysed(o)
	return func(name api.Link) (crossed, known bool) {
		if o.plan == nil {
			return false, false
		}
		link, known := o.topology.Find(name)
		if !known {
			return false, false
		}
		return !useOf(o, &found, link).Bypassed, true
	}, err
}
