package locate

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// ages is a Cabling by the fabric's numbers.
type ages struct {
	loaded                api.Instant // the latest of all
	links, switches, ends []api.Instant
}

// Recable tells a new Locator, before any evidence, what loads have changed.
func (l *Locator) Recable(c seam.Cabling) {
	f, a := l.fabric, &l.ages
	if f == nil {
		return
	}
	*a = ages{}
	for _, p := range c {
		a.loaded = max(a.loaded, p.Since)
	}
	for _, link := range f.Links {
		a.links = append(a.links, c[seam.PartOf(f.Devices[link.From].Name, f.Devices[link.To].Name)].Since)
	}
	for _, d := range f.Devices {
		a.switches = append(a.switches, c[seam.PartOf(d.Name, d.Name)].Since)
	}
	for _, e := range f.Ends {
		a.ends = append(a.ends, c[seam.PartOf(e.Addr.String(), f.Devices[e.Host].Name)].Since)
	}
}

// recabled reports whether a load has changed a route since the given time: it may cross a cable that came later, or have left by one that is gone.
func (l *Locator) recabled(r route.Route, at api.Instant) (changed bool) {
	a := &l.ages
	if a.loaded == 0 || at >= a.loaded {
		return false
	}
	l.fabric.Each(r, func(id topology.LinkID, _ float32) { changed = changed || at < a.links[id] })
	// Without an answer that rules out any link, a way that has become the only one looks certain.
	unnarrowed := len(r.Way.Links) == len(r.Prior.Links)
	return changed || at < max(a.ends[r.Src], a.ends[r.Dst]) || slices.ContainsFunc(r.Way.Links, func(c route.Crossing) bool {
		link := &l.fabric.Links[c.Link]
		return (c.P < route.Certain || unnarrowed) && at < max(a.switches[link.From], a.switches[link.To])
	})
}

// superseded reports whether a trace of the given time is about a topology that is no longer in use.
func (l *Locator) superseded(t route.Trace, at api.Instant) bool {
	return l.ages.loaded != 0 && at < l.ages.loaded && (t.Conflict != nil || t.Stranger.IsValid()) || l.recabled(t.Route, at)
}
