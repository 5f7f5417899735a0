package loop

import (
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A Trickle is a link whose finding is only a warning of faint loss. That loss counts as a part of the baseline,
// and accounts for no more than itself. So a new fault on its paths, or on the link itself, is still tested.
type Trickle struct {
	Belief
	// Fresh says that the finding is new. The link may then have bit errors, which only full-size probes show.
	Fresh bool
}

// trickled returns the chance that trickles harm a train on a route.
func (l *Loop) trickled(r route.Route) (chance float64) {
	for _, t := range l.trickles {
		chance += t.Rate * float64(l.Fabric.Crosses(t.Site, r))
	}
	return chance
}

// trickleOn returns a link's trickle, if it has one.
func (l *Loop) trickleOn(link topology.LinkID) (Trickle, bool) {
	i := slices.IndexFunc(l.trickles, func(t Trickle) bool { return t.Site == route.LinkSite(link) })
	if i < 0 {
		return Trickle{}, false
	}
	return l.trickles[i], true
}
