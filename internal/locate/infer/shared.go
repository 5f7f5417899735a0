package infer

import (
	"cmp"
	"maps"
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// The search splits one fault into several where loads are off, or where a worse fault hides a part of its loss.
// No likelihood shows that, so these rules keep its site a rival whatever the counts say.

// dense reports whether a fault loses more than the faintest that are promised, and not whole trains.
func (s *search) dense(f *fault) bool {
	const twiceTheFloor = 0.08 // of trains
	return s.Loss && !s.hole(f) && (s.picking(f) || sum(f.raw) >= twiceTheFloor)
}

// mayBePartOf reports whether a fault may be only a part of one at a switch.
func (s *search) mayBePartOf(f *fault, whole route.Site) bool {
	const much, most = 0.4, 0.6
	if whole.Kind != route.Switch || whole == f.site || !s.dense(f) || !s.covers(whole, f) || s.avoids(f, whole) {
		return false
	}
	if sum(f.raw) > s.Slack { // by these counts it harms more trains than there were
		return true
	}
	hull := s.hull(f)
	others := slices.DeleteFunc(slices.Clone(s.faults), func(g *fault) bool {
		return g.site == f.site && s.alike(f, g) || g.plain < leastPicked || !s.hull(g).Meets(hull)
	})
	// Two faults alike through one switch, of which one picks pairs, may be one that picks them all.
	if slices.ContainsFunc(others, func(g *fault) bool {
		return (s.picksFew(f) || s.picksFew(g)) && s.alike(f, g) && s.covers(whole, g) && !s.avoids(g, whole)
	}) {
		return true
	}
	if !s.within(f.site, whole.Device) || f.site.Kind == route.Link && s.Fabric.Has(whole, f.site.Link) { // that is at fault either way
		return false
	}
	sites, joined := []route.Site{f.site}, false
	for _, g := range others {
		// Stale traces make a sibling seem at fault too, but only for moments.
		alike := s.alike(f, g) && g.plain >= f.plain/4 && g.rotation >= much*f.rotation
		if (alike || !s.alike(f, g) && sum(g.raw) > most) && s.within(g.site, whole.Device) {
			sites, joined = append(sites, g.site), joined || alike
		}
	}
	sites = distinct(sites)
	if len(sites) == 2 && sites[0].Kind == route.Link && sites[1] == route.LinkSite(s.Fabric.Links[sites[0].Link].Reverse) {
		return false // one bad cable harms both ways, and nothing hides harm on the switch's others
	}
	harmed := 0.0
	for _, site := range sites {
		harmed += s.Exposure.Presumed(site, hull.Middle())
	}
	share := much
	if s.Crowded { // Several faults are then at one switch by chance.
		share = 2 * much
	}
	return joined && harmed >= share*s.Exposure.Presumed(whole, hull.Middle())
}

// avoids reports whether most of a fault's traced hits went round a site. Its untraced ones may be far more, and may have crossed anything.
func (s *search) avoids(f *fault, site route.Site) bool {
	const enough = 5
	var round, traced float64
	f.each(func(e *entry) {
		if h, own := &s.Hits[e.hit], f.harm(e)/s.intensity[e.hit]; h.Traced() {
			if traced += own; s.Fabric.Crosses(site, h.Route) == 0 {
				round += own
			}
		}
	})
	return round >= enough && 2*round > traced
}

// feeders returns the sites of the dense faults on whose untraced hits a fault stands. Theirs are traced far more often than its own,
// so traces would have shown it too. Where a link's load is off, any wider site on its paths takes up the rest like that.
func (s *search) feeders(f *fault) (sites []route.Site) {
	const fewer, due = 3, 6 // times; traces
	if !s.Loss || s.hole(f) || !s.broad(f) {
		return nil
	}
	traced, all := s.tracedHits(f)
	for _, g := range s.faults {
		if g.site == f.site || !s.dense(g) || !s.alike(f, g) || !s.covers(g.site, f) {
			continue
		}
		if theirs, of := s.tracedHits(g); all*theirs/of >= max(due, fewer*traced) {
			sites = append(sites, g.site)
		}
	}
	return sites
}

// broad reports whether a fault's trains fan out over ECMP groups, so that it needs no trace to claim a hit.
func (s *search) broad(f *fault) bool { return f.site.Kind > route.Cable || s.atHost(f.site) }

// funnels returns the one or two switches that most of a broad fault's traced hits passed, and far less of its traffic does.
// Faults there explain the rest as well, and the counts prefer it only if their loads are off.
func (s *search) funnels(f *fault) (sites []route.Site) {
	const more, most, off, odds = 1.8, 0.6, 1.3, 8
	if !s.Loss || s.hole(f) || !s.broad(f) {
		return nil
	}
	seen, due, n := map[topology.DeviceID]float64{}, map[topology.DeviceID]float64{}, 0.0
	f.each(func(e *entry) {
		h, own := &s.Hits[e.hit], f.harm(e)/s.intensity[e.hit]
		if h.Traced() && !h.Retest && s.Fabric.Crosses(f.site, h.Untraced()) >= route.Certain {
			for _, c := range h.Way.Links {
				seen[s.Fabric.Links[c.Link].To] += own * float64(c.P)
			}
			for _, c := range h.Prior.Links {
				due[s.Fabric.Links[c.Link].To] += own * float64(c.P)
			}
			n, s.work = n+own, s.work+len(h.Prior.Links)/4
		}
	})
	maps.DeleteFunc(seen, func(d topology.DeviceID, hits float64) bool { return hits < more*due[d] })
	busiest := slices.SortedFunc(maps.Keys(seen), func(a, b topology.DeviceID) int { return cmp.Or(cmp.Compare(seen[b], seen[a]), cmp.Compare(a, b)) })
	var passed, usual float64
	for _, d := range busiest {
		if len(sites) == 2 || len(sites) == 1 && s.Fabric.Devices[d].Tier != s.Fabric.Devices[busiest[0]].Tier {
			continue
		}
		sites, passed, usual = append(sites, route.Site{Kind: route.Switch, Device: d}), passed+seen[d]/n, usual+due[d]/n
		if passed >= most && surprise(int(n), min(passed, 1), off*usual) > odds {
			return sites
		}
	}
	return nil
}

// tracedHits returns how many of the rotation's hits are a fault's, and how many of those have a trace.
func (s *search) tracedHits(f *fault) (traced, all float64) {
	f.each(func(e *entry) {
		if h, own := &s.Hits[e.hit], f.harm(e)/s.intensity[e.hit]; !h.Retest {
			if all += own; h.Traced() {
				traced += own
			}
		}
	})
	return traced, all
}

// spanned reports whether a fault is at a switch whose traffic nearly all crosses some others. Only their rates could then
// show that it is healthy, and those are as far off as the loads, which a polarized hash skews several times over.
func (s *search) spanned(f *fault, others []*fault) bool {
	const nearlyAll = 0.8
	if f.site.Kind != route.Switch || !s.dense(f) || len(others) < 2 {
		return false
	}
	trains := 0.0
	for _, g := range others {
		if s.alike(f, g) && s.within(g.site, f.site.Device) {
			trains += g.rotation
		}
	}
	return trains >= nearlyAll*f.rotation*s.spared(f)
}

// within reports whether all of a site's traffic passes a switch.
func (s *search) within(site route.Site, d topology.DeviceID) bool {
	if site.Kind != route.Link {
		return site.Kind > route.Cable && site.Kind != route.Everywhere && site.Device == d
	}
	at := func(l topology.LinkID) bool { return s.Fabric.Links[l].From == d || s.Fabric.Links[l].To == d }
	return at(site.Link) || slices.ContainsFunc(s.Fabric.Twins(site.Link), at)
}
