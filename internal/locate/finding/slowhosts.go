package finding

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

// mayBeSlowHosts reports whether a finding of delay could as well come from hosts that were held up together, as by a job
// that they all run. Their trains are late on every path, which the search puts down to the switches that they share.
//
// So delay that has no link of its own must keep to a part of the fabric: nearly all late trains of its time crossed
// its likeliest site, apart from those that such a link explains.
func (t *Tracker) mayBeSlowHosts(f *finding) bool {
	const sample, elsewhere, part = 512, 0.05, 0.5
	ownLink := func(p *place) bool { return t.pinned(p) && p.form != oneSwitch }
	p := &f.vetting.public
	if f.kind != api.Delay || ownLink(p) {
		return false
	}
	if len(p.sites) == 0 || f.pool == nil || float64(len(p.links)) > part*float64(len(t.Fabric.Links)) {
		return true
	}
	late := filter(spread(f.pool.During(f.total.during), sample), func(h *pool.Hit) bool {
		g := t.byNumber[h.Owner]
		return h.Mapped() && (g == nil || !t.stands(g) || !ownLink(&g.place))
	})
	return float64(count(late, func(h *pool.Hit) bool { return t.Fabric.Crosses(p.sites[0], h.Taken()) == 0 })) > elsewhere*float64(len(late))
}
