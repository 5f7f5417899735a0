package fleet

import (
	"context"
	"net/http"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/discover"
	"dropsight/internal/topology"
)

// Observations returns what agents have seen of the cabling in this term, with or without a topology file.
func (m *Manager) Observations() discover.Observations {
	m.observed.Expire(m.Timeline.Now())
	return m.observed.Observations()
}

// ObservedTopology returns the cabling that traces have shown.
// With a file, that is the part of it which they have crossed.
func (m *Manager) ObservedTopology(ctx context.Context) (*api.Cabling, error) {
	o, err := m.confirmedOrders(ctx)
	if err != nil {
		return nil, err
	}
	if o.unmapped() {
		return nil, httpapi.Refuse(http.StatusNotFound, "no cabling has been found yet: %s", m.discovery.doubt())
	}
	t, found := o.topology, m.analysed(o)
	crossed := func(l topology.LinkID) bool {
		return len(found.Crossed) > 0 && max(found.Crossed[l], found.Crossed[t.Links[l].Reverse]) != 0
	}
	if o.discovered {
		crossed = func(l topology.LinkID) bool { return discover.Found(t, l) }
	}
	return topology.CablingOf(rowsOfCables(t, crossed)), nil
}

// rowsOfCables leaves out the cables that are not wanted, and the devices that then have none.
func rowsOfCables(t *topology.Topology, wanted func(topology.LinkID) bool) []topology.Row {
	return slices.DeleteFunc(t.Rows(), func(r topology.Row) bool {
		if r.PeerDevice == "" {
			d, _ := t.Named(r.Device)
			return !slices.ContainsFunc(t.Devices[d].Out, wanted)
		}
		l, _ := t.Find(api.Link{FromDevice: r.Device, FromPort: r.Port, ToDevice: r.PeerDevice, ToPort: r.PeerPort})
		return !wanted(l)
	})
}
