package topology

import (
	"slices"

	"dropsight/internal/api"
)

// Unplugged is a link that has left the topology, with an id that its ports would not give back,
// with a parallel link that it could be taken for, or from between devices that stay and may rename its ports.
type Unplugged struct {
	ID      api.StableID `json:"id"`
	ByPorts api.StableID `json:"by_ports"` // the id that its last ports give
	// ByDevices is the id that its devices alone give. It is set if they had no other cable between them.
	ByDevices api.StableID `json:"by_devices,omitempty"`
}

func (s *stableIDs) byDevices(l *Link) api.StableID { return s.byPorts(&Link{From: l.From, To: l.To}) }

// byPorts returns the id that follows from a link's devices and the names of its ports.
func (s *stableIDs) byPorts(l *Link) api.StableID {
	return api.FirstLinkID(s.devices[l.From], l.FromPort, s.devices[l.To], l.ToPort)
}

// unpluggedFrom returns the links to remember once the next topology's ids are in use, oldest first.
func (t *Topology) unpluggedFrom(next *stableIDs) []Unplugged {
	old := t.stable()
	all := slices.Clone(old.unplugged)
	for l, id := range old.links {
		if _, stays := next.linkOf[id]; stays {
			continue
		}
		link := &t.Links[l]
		_, fromStays := next.deviceOf[old.devices[link.From]]
		_, toStays := next.deviceOf[old.devices[link.To]]
		switch byPorts := old.byPorts(link); {
		case len(t.Parallel(LinkID(l))) > 1:
			all = append(all, Unplugged{ID: id, ByPorts: byPorts})
		case byPorts != id || fromStays && toStays:
			all = append(all, Unplugged{id, byPorts, old.byDevices(link)})
		}
	}
	all = slices.DeleteFunc(all, func(u Unplugged) bool {
		_, present := next.linkOf[u.ID]
		return present
	})
	return all[max(len(all)-maxDeparted, 0):]
}

// reclaimLoneCables gives a new cable that is the only one between its devices the id of the only one that they had.
func (t *Topology) reclaimLoneCables(ids *stableIDs, unplugged []Unplugged, taken map[api.StableID]bool) {
	lone, vacant := map[api.StableID]api.StableID{}, map[api.StableID]bool{}
	for _, gone := range unplugged {
		lone[gone.ByDevices], vacant[gone.ByPorts] = gone.ID, true
	}
	for l := range t.Links {
		if ids.links[l] != "" || vacant[ids.byPorts(&t.Links[l])] {
			continue
		}
		former := lone[ids.byDevices(&t.Links[l])]
		if former != "" && !taken[former] && len(t.Parallel(LinkID(l))) == 1 {
			ids.links[l], taken[former] = former, true
		}
	}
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
