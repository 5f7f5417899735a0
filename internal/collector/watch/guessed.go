package watch

import (
	"cmp"
	"net/netip"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// guessIDs gives ids to the devices of a layout that was saved without any: those of the earliest known to have had
// their names. But its release kept no record of renamings. So a host's address has a say too, and its port decides.
func (l *layout) guessIDs(inUse *topology.Topology) {
	byAddress, uplinks := map[int32]api.StableID{}, map[int32]api.Link{}
	for i, text := range l.Addr {
		a, _ := netip.ParseAddr(text) // nobody has a bad one
		byAddress[l.Owner[i]] = cmp.Or(byAddress[l.Owner[i]], inUse.HostAt(a, 0))
	}
	for _, link := range l.Uplink {
		uplinks[l.From[link]] = l.link(link)
	}
	renamed := map[api.StableID]int{}
	l.doubtful = map[api.StableID]bool{}
	for d, name := range l.Names {
		named, addressed := inUse.NamedAt(name, 0), byAddress[int32(d)]
		if addressed != "" && addressed != named {
			samePort, _ := cabledAs(inUse, addressed, uplinks[int32(d)])
			_, sameCable := cabledAs(inUse, named, uplinks[int32(d)])
			switch {
			case samePort && !sameCable:
				named, renamed[addressed] = addressed, d
			case samePort == sameCable && named != "":
				l.doubtful[named], l.doubtful[addressed] = true, true
			}
		}
		l.DeviceIDs = append(l.DeviceIDs, cmp.Or(named, api.FirstID(name)))
	}
	for d, id := range l.DeviceIDs {
		if owner, taken := renamed[id]; taken && owner != d {
			l.DeviceIDs[d] = api.FirstID(l.Names[d])
		}
	}
}

// cabledAs reports whether a host hangs on a port with the name of an uplink's, and whether the switch's fits too.
func cabledAs(t *topology.Topology, host api.StableID, uplink api.Link) (port, cable bool) {
	d, present := t.DeviceByStable(host)
	if !present {
		return false, false
	}
	for _, out := range t.Devices[d].Out {
		if now := t.API(out); strings.EqualFold(now.ToPort, uplink.ToPort) {
			port, cable = true, cable || strings.EqualFold(now.ToDevice, uplink.ToDevice)
		}
	}
	return port, cable
}
