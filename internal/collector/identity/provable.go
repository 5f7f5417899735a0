package identity

import (
	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Provable reports whether enough of some hosts could challenge another.
func (d *Directory) Provable(host topology.DeviceID, challengers []api.StableID) bool {
	able := 0
	for _, id := range challengers {
		other, present := d.host(id)
		if !present || d.Revokes(id) {
			continue
		}
		if _, reaches := datagramBetween(d.Topology, other, host); reaches {
			able++
		}
		if able == tokensNeeded {
			return true
		}
	}
	return false
}
