package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// mayBeItsNIC reports whether a finding rests on little but unconfirmed losses that their senders' NICs explain as well.
// Those hosts get findings instead. The answer outlasts the hits.
func (t *Tracker) mayBeItsNIC(f *finding) bool {
	wayOut := func(l topology.LinkID) bool {
		return t.Fabric.HostLink(l) || t.hasTrunksOf(&f.place, t.Fabric.Links[l].From)
	}
	if f.kind != api.Loss || f.early || t.Fabric == nil || !slices.ContainsFunc(f.links, wayOut) {
		return false
	}
	ends, others := f.inHosts, 0
	if ends == nil {
		ends, others = t.unsureSenders(f), f.past.trains
	}
	if ends == nil {
		return false
	}
	for _, h := range f.hits {
		theirs := slices.ContainsFunc(ends, func(end *route.End) bool { return end.Addr == h.Tuple.Src })
		if h.Mixed || !theirs || !h.Unconfirmed && !h.Pending() {
			others += h.Count()
		}
	}
	if others >= leastMoments || !t.hasWayOut(&f.place, ends) {
		f.inHosts = nil
		return false
	}
	if f.inHosts == nil {
		for _, end := range ends {
			t.Hosts.Trouble(t.Fabric.Devices[end.Host].Name, api.Unlocated, f.recount().during,
				"it fell silent before its counters could show whether its NIC had dropped them")
		}
	}
	f.inHosts = ends
	return true
}

// unsureSenders returns the first sender of unconfirmed losses, or else the first two and any others of the first one's rack,
// if the place has their way out.
func (t *Tracker) unsureSenders(f *finding) (ends []*route.End) {
	const most = 2
	for _, h := range f.hits {
		if !h.Unconfirmed || !h.Mapped() || h.Mixed || slices.Contains(ends, &t.Fabric.Ends[h.Route.Src]) {
			continue
		}
		if end := &t.Fabric.Ends[h.Route.Src]; len(ends) < most || end.Rack == ends[0].Rack {
			ends = append(ends, end)
		}
		if len(ends) == 1 && t.hasWayOut(&f.place, ends) {
			break
		}
	}
	if !t.hasWayOut(&f.place, ends) {
		return nil
	}
	return ends
}

// hasWayOut reports whether a place has a lone sender's own link, or all uplinks of a leaf of each of several senders.
func (t *Tracker) hasWayOut(p *place, senders []*route.End) bool {
	leadsOut := func(own topology.LinkID) bool {
		if len(senders) == 1 {
			return p.has(own)
		}
		return t.hasTrunksOf(p, t.Fabric.Links[own].To)
	}
	return !slices.ContainsFunc(senders, func(end *route.End) bool {
		return !slices.ContainsFunc(t.Fabric.Devices[end.Host].Out, leadsOut)
	})
}

func (t *Tracker) hasTrunksOf(p *place, d topology.DeviceID) bool {
	trunks := t.Fabric.Trunks(d)
	return len(trunks) > 0 && !slices.ContainsFunc(trunks, func(l topology.LinkID) bool { return !p.has(l) })
}
