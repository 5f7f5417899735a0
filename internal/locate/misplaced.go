package locate

import (
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// trueWay returns a hit's way between the switches that traces show its hosts to be under.
// It fails if the topology has no host under one of those.
func (l *Locator) trueWay(h *pool.Hit) (route.Trace, bool) {
	f := l.fabric
	standIn := func(end route.EndID) netip.Addr {
		under, misplaced := l.traces.misplaced[f.Ends[end].Host]
		if !misplaced {
			return f.Ends[end].Addr
		}
		for _, rack := range f.Racks {
			if mate := f.Ends[rack.Ends[0]].Addr; slices.Contains(rack.Switches, under) && f.Network(mate) == f.Network(f.Ends[end].Addr) {
				return mate
			}
		}
		return netip.Addr{}
	}
	t, ok := f.Trace(api.Tuple{Src: standIn(h.Route.Src), Dst: standIn(h.Route.Dst)}, h.Path)
	return t, ok && t.Conflict == nil
}

func (s *traces) misplaces(host topology.DeviceID) bool {
	_, misplaced := s.misplaced[host]
	return misplaced
}
