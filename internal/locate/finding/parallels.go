package finding

import (
	"slices"

	"dropsight/internal/topology"
)

// evenlyBundled reports whether a place has as large a part of each of its bundles. If not, its links differ in their traffic.
func (t *Tracker) evenlyBundled(p *place) bool {
	part := func(l topology.LinkID) float64 {
		bundle := t.Fabric.Parallel(l)
		return float64(len(slices.DeleteFunc(slices.Clone(bundle), func(m topology.LinkID) bool { return !p.has(m) }))) / float64(len(bundle))
	}
	return !slices.ContainsFunc(p.links, func(l topology.LinkID) bool { return part(l) != part(p.links[0]) })
}
