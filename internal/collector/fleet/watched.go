package fleet

import (
	"context"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Watched returns the topology in use, which may be nil, and a function that says whether that has a link,
// and whether routes may still take it. A pause drains nothing, and undrains nothing.
func (m *Manager) Watched(ctx context.Context) (*topology.Topology, func(api.Link) (crossed, known bool), error) {
	o, err := m.confirmedOrders(ctx)
	if err != nil {
		return nil, nil, err
	}
	found := m.analysed(o)
	return o.topology, func(name api.Link) (crossed, known bool) {
		if o.plan == nil {
			return false, false
		}
		link, known := o.topology.Find(name)
		if !known {
			return false, false
		}
		return !useOf(o, &found, link).Bypassed, true
	}, nil
}
