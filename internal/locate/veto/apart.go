package veto

import (
	"slices"

	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// apartFrom returns the owners of the other claims that cannot be at a site, since a good part of their hits had no way across it.
// Those of their hits that did cross it say nothing against it.
func (c *check) apartFrom(s route.Site) map[int]bool {
	apart := map[int]bool{}
	for _, other := range slices.Concat(c.larger, c.peers) {
		hits, round := pool.Spread(other.Hits, mostWitnesses), 0
		for _, h := range hits {
			if h.Mapped() && c.Fabric.Crosses(s, h.Route.Untraced()) == 0 {
				round++
			}
		}
		if round >= leastAvoiding && float64(round) >= leastPart*float64(len(hits)) {
			apart[hits[0].Owner] = true
		}
	}
	return apart
}
