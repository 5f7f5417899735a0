package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// A cable can die one way a moment before the other. Each direction then gets a finding, and the first is due before the second is reported.

// awaitWayBack is how long after a link's last hit the other direction may take to get its finding.
const awaitWayBack = 5 * time.Second

// diedOneWayFirst returns the cable of a dead link, if a verdict or a finding has the other direction lose everything too as the link's loss ended.
// Once its lost five-tuples get through by other ways, that is supposed for as long as it may yet be reported.
func (t *Tracker) diedOneWayFirst(f *finding, now api.Instant) (cable route.Site, ok bool) {
	if len(f.sites) == 0 || f.sites[0].Kind != route.Link || f.sparesMost() {
		return cable, false
	}
	link := f.sites[0].Link
	back, cable := route.LinkSite(t.Fabric.Links[link].Reverse), t.Fabric.CableSite(link)
	if t.Fabric.HostLink(link) || !t.hasDetour(cable) {
		return cable, false
	}
	own := f.total.during
	follows := func(s route.Site, v interval.Interval) bool {
		return s == back && v.Until.Sub(own.Until).Abs() < time.Second || s == cable && v.Widen(time.Second/2).Holds(own.Until) && v.From.Sub(own.From) > settling
	}
	proposed := slices.ContainsFunc(t.trials, func(r *trial) bool { return r.hole && r.missed < trialWeighings && follows(r.site, r.during) })
	found := t.latest(api.Loss, func(g *finding) bool {
		return g != f && g.total.hole() && !g.sparesMost() && len(g.sites) > 0 && follows(g.sites[0], g.total.during)
	}) != nil
	return cable, proposed || found || now.Sub(own.Until) < awaitWayBack && t.retracedAround(f, cable)
}

// retracedAround reports whether several of a finding's lost five-tuples have since been traced round a site, and none across it.
func (t *Tracker) retracedAround(f *finding, s route.Site) bool {
	const several = 3
	around := 0
	for _, h := range f.hits {
		if h.Retrace == nil {
			continue
		}
		if p := t.Fabric.Crosses(s, h.Retrace.Route); p >= route.Certain {
			return false
		} else if p == 0 {
			around++
		}
	}
	return around >= several
}

// sparesMost reports whether a fault is known to let most trains through, as one does that picks them by length or five-tuple.
func (f *finding) sparesMost() bool { return f.perTrain > 0 && f.perTrain < 0.25 }
