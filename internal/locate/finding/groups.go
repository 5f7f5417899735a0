package finding

import (
	"slices"

	"dropsight/internal/locate/pool"
	"dropsight/internal/topology"
)

// restOfGroups returns the links that most hits may have crossed, at each step where a list already has a switch's links
// to several neighbours. Traces have then singled out none of those. The few that were answered say nothing against
// the rest, since a switch whose answers are lost or used up is missing from all of them.
func (t *Tracker) restOfGroups(f *finding, p *place, hits []*pool.Hit) []topology.LinkID {
	if f.total.hole() || p.form != shortlist || t.pinned(p) {
		return nil
	}
	return slices.DeleteFunc(t.shared(hits), func(l topology.LinkID) bool {
		link := &t.Fabric.Links[l]
		neighbours := map[topology.DeviceID]bool{}
		for _, listed := range t.Fabric.Devices[link.From].Out {
			to := t.Fabric.Links[listed].To
			if p.has(listed) && t.Fabric.Devices[to].Tier == t.Fabric.Devices[link.To].Tier {
				neighbours[to] = true
			}
		}
		return t.Fabric.HostLink(l) || len(neighbours) < 2
	})
}
