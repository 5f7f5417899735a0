package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

// mayBeItsNIC reports whether a host's own uplink is accused on little but unconfirmed losses, which its NIC explains as well.
// The host then gets a finding instead. Such losses are good evidence of any other place. The answer outlasts the hits.
func (t *Tracker) mayBeItsNIC(f *finding) bool {
	if f.kind != api.Loss || f.early || f.form != oneLink {
		return false
	}
	sender, was := &t.Fabric.Devices[t.Fabric.Links[f.links[0]].From], f.inHost
	doubted := was || sender.Host && f.past.trains == 0 && slices.ContainsFunc(f.hits, func(h *pool.Hit) bool { return h.Unconfirmed })
	f.inHost = doubted && sender.Host && count(f.hits, func(h *pool.Hit) bool { return !h.Unconfirmed && !h.Pending() }) < leastMoments
	if f.inHost && !was {
		t.Hosts.Trouble(sender.Name, api.Unlocated, f.recount().during, "it fell silent before its counters could show whether its NIC had dropped them")
	}
	return f.inHost
}
