package finding

import (
	"slices"

	"dropsight/internal/topology"
)

const outOfDate = "The topology is out of date where they went, so they blame no link."

// offTopology reports whether a place between switches may stand in for a cable that the topology lacks.
// The last answer holds when there is no new one: traces stop showing a cable that is dead.
func (t *Tracker) offTopology(f *finding, p *place) bool {
	if t.Uncabled == nil || p.form == atHost || !slices.ContainsFunc(p.links, func(l topology.LinkID) bool { return !t.Fabric.HostLink(l) }) {
		return false
	}
	if may, told := t.Uncabled(f.hits); told {
		f.doubts.stale = may
	}
	return f.doubts.stale
}
