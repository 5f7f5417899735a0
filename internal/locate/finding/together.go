package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// Like harm that begins at one moment on half of the links out of a switch may well have one cause. The search prefers
// those links only by their loads, which an uneven hash puts far off. Each then hides the harm that speaks for the switch.
// A leaf is left out, since the traffic between its own hosts clears it whatever the loads are.

// sharedSwitches returns the links into each such switch that a finding's place leads out of.
// A switch that loses probes counts as a fault on all of those.
func (t *Tracker) sharedSwitches(f *finding, p *place, hits []*pool.Hit) (links []topology.LinkID) {
	if !f.inferredLoss() || p.form == oneSwitch {
		return nil
	}
	var others place
	for _, g := range t.all {
		if g != f && g.inferredLoss() && g.form != oneSwitch && t.beganTogether(f, g) && g.resembles(hits) {
			others.add(t.keptTo(&g.place, spread(filter(g.hits, (*pool.Hit).Mapped), len(hits)))...)
		}
	}
	for _, own := range t.keptTo(p, hits) {
		at := t.Fabric.Links[own].From
		device, harmed := &t.Fabric.Devices[at], 1
		for _, l := range device.Out {
			if others.has(l) && !p.has(l) {
				harmed++
			}
		}
		if device.Tier > 1 && harmed > 1 && 2*harmed >= len(device.Out) && !slices.ContainsFunc(device.In, p.has) {
			links = append(links, t.linksOf(route.Site{Kind: route.Switch, Device: at}, hits)...)
		}
	}
	return links
}

// keptTo returns those of a place's links that nearly all of its hits may have crossed.
func (t *Tracker) keptTo(p *place, hits []*pool.Hit) []topology.LinkID {
	const nearlyAll = 0.8
	return slices.DeleteFunc(t.common(hits, nearlyAll, (*pool.Hit).Taken), func(l topology.LinkID) bool { return !p.has(l) })
}

// inferredLoss reports whether a finding is of partial loss, and has its place from the search alone.
func (f *finding) inferredLoss() bool {
	return f.kind == api.Loss && f.Published != api.Withdrawn && f.vetting.tested == "" && !f.early && !f.congested &&
		f.recount().trains >= enoughHits && !f.total.hole()
}

// beganTogether reports whether the first hits of two findings are no further apart than one fault's would be.
// That says nothing of faults that were on when probing began.
func (t *Tracker) beganTogether(f, g *finding) bool {
	const paces, startUp = 4, 3 * time.Second
	a, b := f.total.during.From, g.total.during.From
	return a.Sub(b).Abs() <= max(settling, paces*max(f.pace(), g.pace())) && min(a, b).Sub(t.Meter.Began()) > startUp
}
