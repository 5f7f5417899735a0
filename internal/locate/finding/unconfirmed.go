package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/topology"
)

// mayBeItsNIC reports whether a finding rests on little but one sender's unconfirmed losses, and its place has that sender's uplink.
// The NIC explains those as well, so the host gets a finding instead. The answer outlasts the hits.
func (t *Tracker) mayBeItsNIC(f *finding) bool {
	if f.kind != api.Loss || f.early {
		return false
	}
	i, others := slices.IndexFunc(f.hits, func(h *pool.Hit) bool { return h.Unconfirmed && h.Mapped() }), 0
	if i < 0 && !f.inHost {
		return false
	}
	for _, h := range f.hits {
		if i < 0 || h.Tuple.Src != f.hits[i].Tuple.Src || !h.Unconfirmed && !h.Pending() {
			others += h.Count()
		}
	}
	if f.inHost {
		f.inHost = others < leastMoments
		return f.inHost
	}
	sender := t.Fabric.Ends[f.hits[i].Route.Src].Host
	f.inHost = others+f.past.trains < leastMoments && slices.ContainsFunc(f.links, func(l topology.LinkID) bool { return t.Fabric.Links[l].From == sender })
	if f.inHost {
		t.Hosts.Trouble(t.Fabric.Devices[sender].Name, api.Unlocated, f.recount().during, "it fell silent before its counters could show whether its NIC had dropped them")
	}
	return f.inHost
}
