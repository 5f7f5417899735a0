package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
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

// withSlowHosts lists a link of delay with its hosts' own links, if their trains were late over most of its siblings too.
// Hosts that are held up together look like an ECMP group that is slow as a whole, and the search may split that into its links.
func (t *Tracker) withSlowHosts(f *finding, p place) place {
	const sample, fewer = 512, 4
	if p.form != oneLink || f.pool == nil {
		return p
	}
	fabric, link := t.Fabric, t.Fabric.Links[p.links[0]]
	// The hosts are those beneath the link's lower end.
	lower, upper, up := link.From, link.To, true
	if fabric.Devices[lower].Tier > fabric.Devices[upper].Tier {
		lower, upper, up = upper, lower, false
	}
	late := filter(spread(f.pool.During(f.total.during), sample), (*pool.Hit).Mapped)
	over := func(l topology.LinkID) int {
		return count(late, func(h *pool.Hit) bool { return fabric.Crosses(route.LinkSite(l), h.Taken()) >= route.Certain })
	}
	var slow []topology.LinkID
	siblings, own := 0, over(p.links[0])
	for _, l := range fabric.Devices[lower].Out {
		if fabric.Devices[fabric.Links[l].To].Tier != fabric.Devices[upper].Tier {
			continue
		}
		if !up {
			l = fabric.Links[l].Reverse
		}
		if l != p.links[0] {
			if siblings++; fewer*over(l) > own {
				slow = append(slow, l)
			}
		}
	}
	if 2*len(slow) <= siblings {
		return p
	}
	var more []topology.LinkID
	for _, h := range filter(spread(f.hits, sample), (*pool.Hit).Mapped) {
		if up {
			more = append(more, fabric.Ends[h.Route.Src].Up...)
			continue
		}
		for _, l := range fabric.Ends[h.Route.Dst].Up {
			more = append(more, fabric.Links[l].Reverse)
		}
	}
	slices.Sort(more)
	more = append(slices.Compact(more), slow...)
	p.form, p.why = shortlist, "Their hosts' probes were late on other paths too, so the hosts themselves may have held them up."
	p.add(more[:min(len(more), maxSuspects-1)]...)
	return p
}
