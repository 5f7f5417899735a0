package collector

import (
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/latency"
)

// roundTrips returns the matrix for the roster of o, which must have a plan.
func (f *fleet) roundTrips(o *orders) *latency.Matrix {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.latency == nil || f.latencyOf != o.topology {
		f.latency, f.latencyOf = latency.New(o.topology, o.plan.Roster()), o.topology
	}
	return f.latency
}

// RackLatency returns the recent round trips from each rack to all the others. It has no Pairs.
func (l *Leader) RackLatency() api.Latency {
	o := l.orders.Load()
	if o == nil || o.plan == nil {
		return api.Latency{Racks: []string{}, Pairs: []api.RackLatency{}, ByRack: []api.RackLatency{}}
	}
	return l.fleet.roundTrips(o).Latency(func(int) bool { return false }, clock.Mono())
}

func (l *Leader) serveLatency(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.NewParams(r)
	name := p.Text("rack")
	if err := p.Err(); err != nil {
		return err
	}
	o, err := l.confirmedOrders(r.Context())
	if err != nil {
		return err
	}
	if o.plan == nil {
		return writeJSON(w, l.RackLatency())
	}
	m := l.fleet.roundTrips(o)
	rows := func(int) bool { return m.Racks() <= api.MaxLatencyRacks }
	if name != "" {
		rack, ok := m.Rack(name)
		if !ok {
			return refuse(http.StatusNotFound, "there is no rack %.100q; a rack goes by the name of its ToR", name)
		}
		rows = func(from int) bool { return from == rack }
	}
	return writeJSON(w, m.Latency(rows, clock.Mono()))
}
