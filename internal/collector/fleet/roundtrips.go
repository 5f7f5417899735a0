package fleet

import (
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/latency"
	"dropsight/internal/topology"
)

// roundTrips returns the matrix for the roster of o, which must have a plan.
func (r *registry) roundTrips(o *orders) *latency.Matrix {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.latency == nil || r.latencyOf != o.topology {
		r.latency, r.latencyOf = latency.New(o.topology, o.plan.Roster()), o.topology
	}
	return r.latency
}

func (r *registry) states(o *orders) map[topology.DeviceID]string {
	states, now := make(map[topology.DeviceID]string, len(o.hosts)), clock.Mono()
	r.each(o, func(name string, _ *agent) {
		host, _ := o.named(name)
		states[host] = r.state(o, name, now)
	})
	return states
}

// RackLatency returns the recent round trips from each rack to all the others. It has no Pairs.
func (m *Manager) RackLatency() api.Latency {
	o := m.orders.Load()
	if o == nil || o.plan == nil {
		return api.Latency{Racks: []string{}, Pairs: []api.RackLatency{}, ByRack: []api.RackLatency{}, Reach: []api.RackReach{}}
	}
	return m.registry.roundTrips(o).Latency(func(int) bool { return false }, m.registry.states(o), clock.Mono())
}

// RoundTripHistograms returns the round trips within racks, and those between them.
func (m *Manager) RoundTripHistograms() (within, between latency.Histogram) {
	o := m.orders.Load()
	if o == nil || o.plan == nil {
		return within, between
	}
	return m.registry.roundTrips(o).Histograms()
}

// ServeLatency gives the round trips between racks.
func (m *Manager) ServeLatency(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.NewParams(r)
	name := p.Text("rack")
	if err := p.Err(); err != nil {
		return err
	}
	o, err := m.confirmedOrders(r.Context())
	if err != nil {
		return err
	}
	if o.plan == nil {
		return httpapi.WriteJSON(w, m.RackLatency())
	}
	matrix := m.registry.roundTrips(o)
	rows := func(int) bool { return matrix.Racks() <= api.MaxLatencyRacks }
	if name != "" {
		rack, ok := matrix.Rack(name)
		if !ok {
			return httpapi.Refuse(http.StatusNotFound, "there is no rack %.100q; a rack goes by the name of its ToR", name)
		}
		rows = func(from int) bool { return from == rack }
	}
	return httpapi.WriteJSON(w, matrix.Latency(rows, m.registry.states(o), clock.Mono()))
}
