package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// withOtherWays lists every link that a few flips of one moment may have crossed, if routes were unsettled.
// They were traced afterwards, so one route change can have made all of their traces wrong. Flips of a later moment end the doubt.
func (t *Tracker) withOtherWays(f *finding, p place) place {
	const traceLag, most = 700 * time.Millisecond, 0.5
	if f.kind != api.Corruption || t.Fabric == nil || p.form < shortlist || p.form == atHost ||
		f.total.trains >= enoughHits || f.total.during.Length() > traceLag {
		return p
	}
	ways := t.common(filter(f.hits, (*pool.Hit).Mapped), most, func(h *pool.Hit) route.Route { return h.Route.Untraced() })
	moved := slices.ContainsFunc(ways, func(l topology.LinkID) bool { return t.Meter.Unsettled(t.Fabric.Links[l].From, f.total.during) })
	if ways = slices.DeleteFunc(ways, p.has); len(ways) == 0 || !moved {
		return p
	}
	p.form, p.why = shortlist, "Routes may have moved before they were traced, so the suspects are all of their ways."
	p.add(ways[:min(len(ways), max(maxSuspects-len(p.links), 0))]...)
	return p
}
