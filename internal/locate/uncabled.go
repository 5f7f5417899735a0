package locate

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// Few hits of a heavy fault are traced, and none need be where the topology has only one way. So where traces have left
// the topology, a hit that shows nothing may have left it too.

// A gap is where traces leave the topology at one switch.
type gap struct {
	from, to map[int32]bool // racks
	hop      map[int]int    // indexes Path.Hops, by the number of switches on the way
}

// widenGap adds a trace to the gap of its contradiction, which all those about one switch share.
func (s *traces) widenGap(c *contradiction, t route.Trace, p *api.Path) {
	if c.misplaces {
		return
	}
	for _, other := range s.contradictions {
		if c.gap == nil && other.stranger == c.stranger && other.device == c.device && other.level == c.level {
			c.gap = other.gap
		}
	}
	if c.gap == nil {
		c.gap = &gap{from: map[int32]bool{}, to: map[int32]bool{}, hop: map[int]int{}}
	}
	c.gap.from[t.Prior.From], c.gap.to[t.Prior.To] = true, true
	if t.Conflict != nil {
		c.gap.hop[t.Prior.Switches] = t.Conflict.Hop
	} else {
		c.gap.hop[t.Prior.Switches] = slices.Index(p.Hops, t.Stranger)
	}
}

// hopsInDoubt returns the hops at which a way may leave the topology.
func hopsInDoubt(standing []*contradiction, w *route.Way) (hops []int) {
	for _, c := range standing {
		if g := c.gap; g != nil && g.from[w.From] && g.to[w.To] {
			if hop, ok := g.hop[w.Switches]; ok {
				hops = append(hops, hop)
			}
		}
	}
	return hops
}

// uncabled reports whether hits may all have been harmed on a cable that the topology lacks: nearly all may have taken one,
// and too few traces show that they did not. It cannot tell if none is on a way that traces are known to leave.
func (l *Locator) uncabled(hits []*pool.Hit) (may, told bool) {
	const most, nearlyAll, outweigh = 2048, 0.75, 3
	standing := l.traces.standing()
	if len(standing) == 0 {
		return false, false
	}
	var all, near, left, kept int
	for _, h := range pool.Spread(hits, most) {
		if !h.Mapped() {
			continue
		}
		all++
		hops := hopsInDoubt(standing, h.Route.Prior)
		if len(hops) == 0 {
			continue
		}
		near++
		path := h.Path
		if h.Whole() { // routes may have moved before that trace
			path = h.Before
		}
		if path == nil {
			continue
		}
		if t, _ := l.fabric.Trace(h.Tuple, path); t.Conflict != nil || t.Stranger.IsValid() {
			left++
		} else if !slices.ContainsFunc(hops, func(hop int) bool { return hop >= len(path.Hops) || !path.Hops[hop].IsValid() }) {
			kept++
		}
	}
	return float64(near) > nearlyAll*float64(all) && kept < min(outweigh*(left+1), near), near > 0
}
