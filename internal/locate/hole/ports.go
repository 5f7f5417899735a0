package hole

import (
	"slices"

	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// withVictimsPorts makes rivals of the ports of some hosts, if their own switch answers for their traffic and then seems to discard it.
// No five-tuple can tell that from those ports being dead, and the deduction prefers the switch only for being one fault.
func withVictimsPorts(fabric *route.Fabric, f deduce.Fault, rows []*row) deduce.Fault {
	if !f.Answers || f.Grain != deduce.ToEnd {
		return f
	}
	var ports []deduce.Cause
	for _, i := range f.Rows {
		own := false
		fabric.HostLinks(rows[i].Route, func(l topology.LinkID, _ float32) {
			if port := (deduce.Cause{Site: route.LinkSite(l)}); fabric.Links[l].From == f.Site.Device && fabric.HostLink(l) {
				if own = true; !slices.Contains(ports, port) {
					ports = append(ports, port)
				}
			}
		})
		if !own {
			return f
		}
	}
	f.Rivals = slices.Concat(f.Rivals, slices.DeleteFunc(ports, func(c deduce.Cause) bool { return slices.Contains(f.Rivals, c) }))
	return f
}
