package finding

import (
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// atOneSwitch reports whether the search has named a switch for partial loss, and only that switch's own ports are listed with it.
// No traffic could tell it from all of them, so the list is as short as can be.
func (t *Tracker) atOneSwitch(f *finding) bool {
	if f.vetting.proposed.form != oneSwitch || f.total.hole() {
		return false
	}
	at := f.vetting.proposed.sites[0].Device
	return f.vetting.proposed.sites[0].Scope.By == route.All && !slices.ContainsFunc(f.links, func(l topology.LinkID) bool {
		return t.Fabric.Links[l].From != at && t.Fabric.Links[l].To != at
	})
}
