package finding

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/route"
)

// mayBeSlowHosts reports whether a finding of delay could as well come from hosts that were held up together, as by a job
// that they all run. Their trains are late on every path, which the search puts down to the switches that they share.
//
// So delay must have a link of its own, or a switch that nearly all late trains of its time crossed, apart from those that such a link explains.
func (t *Tracker) mayBeSlowHosts(f *finding) bool {
	const sample, elsewhere = 512, 0.05
	ownLink := func(p *place) bool { return t.pinned(p) && p.form != oneSwitch }
	p := &f.vetting.public
	if f.kind != api.Delay || ownLink(p) {
		return false
	}
	if p.form != oneSwitch || f.pool == nil {
		return true
	}
	if load := t.Meter.PresumedAt(f.total.during.Middle()); 2*load.Through(p.sites[0]) > load.Trains() {
		return true // too little avoids it to compare with
	}
	var across, beside float64
	for _, h := range spread(f.pool.During(f.total.during), sample) {
		if g := t.byNumber[h.Owner]; !h.Mapped() || g != nil && t.stands(g) && ownLink(&g.place) {
			continue
		}
		if crosses := t.Fabric.Crosses(p.sites[0], h.Taken()); crosses == 0 {
			beside++
		} else if crosses >= route.Certain {
			across++
		}
	}
	return beside >= elsewhere*(across+beside)
}
