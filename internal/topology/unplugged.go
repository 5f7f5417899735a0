package topology

import (
	"slices"

	"dropsight/internal/api"
)

// Unplugged is a link that has left the topology, with an id that its ports would not give back.
type Unplugged struct {
	ID      api.StableID `json:"id"`
	ByPorts api.StableID `json:"by_ports"` // the id that its last ports give
}

// byPorts returns the id that follows from a link's devices and the names of its ports.
func (s *stableIDs) byPorts(l *Link) api.StableID {
	return api.FirstLinkID(s.devices[l.From], l.FromPort, s.devices[l.To], l.ToPort)
}

// unpluggedFrom returns the links to remember once the next topology's ids are in use, oldest first.
func (t *Topology) unpluggedFrom(next *stableIDs) []Unplugged {
	old := t.stable()
	all := slices.Clone(old.unplugged)
	for l, id := range old.links {
		if byPorts := old.byPorts(&t.Links[l]); byPorts != id {
			all = append(all, Unplugged{id, byPorts})
		}
	}
	all = slices.DeleteFunc(all, func(u Unplugged) bool {
		_, present := next.linkOf[u.ID]
		return present
	})
	return all[max(len(all)-maxDeparted, 0):]
}
