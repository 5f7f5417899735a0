package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/old/pool"
	"dropsight/internal/topology"
)

// mayBeItsNIC reports whether a finding rests on little but one sender's unconfirmed losses, and its place has that sender's uplink.
// The NIC explains those as well, so the host gets a finding instead. The answer outlasts the hits.
func (t *Tracker) mayBeItsNIC(f *finding) bool {
	if f.kind != api.Loss || f.early || t.Fabric == nil || !slices.ContainsFunc(f.links, t.Fabric.HostLink) {
		return false
	}
	i := slices.IndexFunc(f.hits, func(h *pool.Hit) bool { return h.Unconfirmed && h.Mapped() && !h.Mixed })
	if i < 0 && f.inHost == nil {
		return false
	}
	end, others := f.inHost, 0
	if end == nil {
		end, others = &t.Fabric.Ends[f.hits[i].Route.Src], f.past.trains
	}
	for _, h := range f.hits {
		if h.Mixed || h.Tuple.Src != end.Addr || !h.Unconfirmed && !h.Pending() {
			others += h.Count()
		}
	}
	if others >= leastMoments || !slices.ContainsFunc(f.links, func(l topology.LinkID) bool { return t.Fabric.Links[l].From == end.Host }) {
		f.inHost = nil
		return false
	}
	if f.inHost == nil {
		t.Hosts.Trouble(t.Fabric.Devices[end.Host].Name, api.Unlocated, f.recount().during, "it fell silent before its counters could show whether its NIC had dropped them")
	}
	f.inHost = end
	return true
}
