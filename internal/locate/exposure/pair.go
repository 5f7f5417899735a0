package exposure

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// pair returns the trains/s from one end to another.
func (l *Load) pair(src, dst route.EndID) float64 {
	from, to := l.m.fabric.Ends[src].Rack, l.m.fabric.Ends[dst].Rack
	return l.sends(src) * l.mix(from, to) / max(l.racks[from].spread, 1e-9) * l.listens(dst)
}

// PresumedBetween returns the trains/s from one end to another around t.
func (m *Meter) PresumedBetween(src, dst route.EndID, t api.Instant) float64 {
	return m.PresumedAt(t).pair(src, dst)
}

// ConfirmedBetween returns the trains/s from one end to another during v that both have vouched for.
func (m *Meter) ConfirmedBetween(src, dst route.EndID, v interval.Interval) float64 {
	if m.began == 0 { // no agent counts its traffic
		return m.PresumedBetween(src, dst, v.Middle())
	}
	return m.ConfirmedDuring(v).pair(src, dst)
}
