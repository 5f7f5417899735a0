package topology

import (
	"slices"

	"dropsight/internal/api"
)

// Unplugged is a link that has left the topology, with an id that its ports would not give back,
// or with a parallel link that it could be taken for.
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
		if byPorts := old.byPorts(&t.Links[l]); byPorts != id || len(t.Parallel(LinkID(l))) > 1 {
			all = append(all, Unplugged{id, byPorts})
		}
	}
	all = slices.DeleteFunc(all, func(u Unplugged) bool {
		_, present := next.linkOf[u.ID]
		return present
	})
	return all[max(len(all)-maxDeparted, 0):]
}

// replugged returns the links between matched devices that are on the last ports of one that had left.
func (m *matching) replugged() map[LinkID]bool {
	old, ids := m.from.stable(), m.to.blankIDs()
	for was, is := range m.devices {
		ids.devices[is] = old.devices[was]
	}
	vacant, back := map[api.StableID]bool{}, map[LinkID]bool{}
	for _, gone := range old.unplugged {
		vacant[gone.ByPorts] = true
	}
	for l := range m.to.Links {
		if len(vacant) > 0 && vacant[ids.byPorts(&m.to.Links[l])] {
			back[LinkID(l)] = true
		}
	}
	return back
}
