package exposure

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/route"
)

// Shrunk returns the part of an even share that the loads give a route at t, as far as they go by a fall that is still in doubt.
// A new weight rests on a few surveys, and may be several times too low. Loss across the route then seems that much heavier.
func (m *Meter) Shrunk(r route.Route, t api.Instant) float64 {
	f, part := m.fabric, 1.0
	for _, c := range r.Way.Links {
		if fell := m.links[c.Link].fell; c.P < route.Certain || fell == 0 || t.Sub(fell) > movesBack {
			continue
		}
		group, sum := f.Next(f.Links[c.Link].From, r.Way.To), float32(0)
		for _, l := range group {
			sum += max(f.Weight(l), route.LeastWeight)
		}
		if own := max(f.Weight(c.Link), route.LeastWeight) * float32(len(group)); own < sum {
			part *= float64(own / sum)
		}
	}
	return part
}
