package veto

import (
	"slices"
	"time"

	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// apartFrom returns the owners of the other claims that cannot be a part of one selective fault at a site: a good part of their hits had no way
// across it, they take all trains between switches, or they began at another time. Their hits say nothing against the site.
func (c *check) apartFrom(s route.Site) map[int]bool {
	const manyHits, sameStart = 20, 1500 * time.Millisecond
	apart := map[int]bool{}
	for _, other := range slices.Concat(c.larger, c.peers) {
		hits, round := pool.Spread(other.Hits, mostWitnesses), 0
		for _, h := range hits {
			if h.Mapped() && c.Fabric.Crosses(s, h.Route.Untraced()) == 0 {
				round++
			}
		}
		elsewhere := round >= leastAvoiding && float64(round) >= leastPart*float64(len(hits))
		dead := other.Whole && other.Rate >= total && (other.Sites[0].Kind > route.Cable || !c.Fabric.HostLink(other.Sites[0].Link))
		otherTime := min(len(hits), len(c.Hits)) >= manyHits && other.During.From.Sub(c.During.From).Abs() > sameStart
		if len(hits) > 0 && (elsewhere || dead || otherTime) {
			apart[hits[0].Owner] = true
		}
	}
	return apart
}
