package finding

import (
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// atOneSwitch reports whether the search has proposed a switch for partial loss, and only that switch's own ports and their twins are listed.
// No traffic could tell it from all of them, so the list is as short as can be.
func (t *Tracker) atOneSwitch(f *finding) bool {
	return !f.total.hole() && slices.ContainsFunc(f.vetting.proposed.sites, func(s route.Site) bool {
		own := func(l topology.LinkID) bool {
			return t.Fabric.Links[l].From == s.Device || t.Fabric.Links[l].To == s.Device
		}
		return s.Kind == route.Switch && s.Scope.By == route.All && !slices.ContainsFunc(f.links, func(l topology.LinkID) bool {
			return !own(l) && !slices.ContainsFunc(t.Fabric.Twins(l), own)
		})
	})
}

// withoutLoneBridge lists the links of a fleet's only switch in its place, if that cannot answer traces. Nothing else shows
// whether hosts that cannot resolve each other have sent at all, so a port that is dead one way looks like the switch.
func (t *Tracker) withoutLoneBridge(p place) place {
	if p.form == oneSwitch && t.Fabric.OneBridge() {
		p.form, p.why = shortlist, "The switch answers no traces, so nothing tells it from these links."
	}
	return p
}
