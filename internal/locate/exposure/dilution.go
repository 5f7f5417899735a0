package exposure

import (
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// Dilution returns the part of a place's loss rate at which a rival link would have done the same harm during v.
// It is under 1 if the rival is the busier.
func (m *Meter) Dilution(place, rival route.Site, v interval.Interval) float64 {
	if rival.Kind != route.Link {
		return 1
	}
	own, other := m.PresumedTrains(place, v), m.PresumedTrains(rival, v)
	if own == 0 || other <= own {
		return 1
	}
	return own / other
}
