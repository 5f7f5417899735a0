package locate

import (
	"time"

	"dropsight/internal/api"
)

// restore takes over a finding from a former leader.
func (l *Locator) restore(f *api.Finding) {
	if f.Kind == api.Corruption {
		l.flipsThrough = max(l.flipsThrough, f.Through)
	}
	switch {
	case f.State == api.Withdrawn:
	case f.Cause == api.StaleTopology:
		l.stale.restore(f)
	case f.Host != "":
		l.hosts.restore(f)
	default:
		l.restoreEpisode(f)
	}
}

func (l *Locator) restoreEpisode(f *api.Finding) {
	e := l.episodes.open(f.Kind, f.Until)
	if f.Kind == api.Unknown {
		e.kind, e.clouded = api.Loss, true
	}
	e.record, e.before = recordOf(f), f
	e.trains, e.harmed, e.delay = f.Hits-f.Pending.Hits, f.Harmed-f.Pending.Harmed, time.Duration(f.DelayMS*float64(f.Hits)*float64(time.Millisecond))
	if f.Pending.Hits > 0 {
		e.record.sent = f.Until.Add(reportLag) // an update before those are reported would count too few
	}
	for _, dscp := range f.Classes {
		e.classes |= 1 << (uint(dscp) % 64)
	}
	for _, flip := range f.Flips {
		e.countFlip(flip, 1)
	}
	for _, bar := range f.Timeline {
		if bar.Harmed > 0 {
			e.chart(f.From.Add(time.Duration(bar.OffsetMS+1)*time.Millisecond), bar.Harmed)
		}
	}
	sites := l.sitesOf(f)
	l.episodes.place(e, sites)
	e.changed = false
	e.named = len(sites) == 1 && (f.Link != nil || f.Device != "")
	e.path = !e.named && (f.Kind == api.Corruption && f.LossRate == 0 || len(sites) == 0)
	e.convicted = !e.path
	if f.Hits == 0 {
		e.silent = []*silence{{}}
	}
	// The finding does not say which sort of loss it was made from, so it covers both. The likelier comes first.
	for c := range channels {
		if c.kind() != e.kind {
			continue
		}
		sp := &span{window: window{f.From, f.Until}, channel: c, load: minLoad, usual: cleanRate}
		if len(sites) > 0 {
			sp.load = l.meanLoad(sites, f.Until)
		}
		if f.Kind != api.Loss || (c == hole) == (f.Harmed > 12*f.Hits) {
			sp.trains, e.channel = float64(f.Hits), c
		}
		e.spans = append(e.spans, sp)
	}
}

// sitesOf finds f's place in the topology, which may have changed since.
func (l *Locator) sitesOf(f *api.Finding) (sites []site) {
	if l.fabric == nil {
		return nil
	}
	if d, ok := l.fabric.Named(f.Device); ok {
		return []site{l.fabric.switchSite(d)}
	}
	links := f.Suspects
	if f.Link != nil {
		links = []api.Link{*f.Link}
	}
	for _, link := range links {
		if id, ok := l.fabric.Find(link); ok {
			sites = append(sites, site(id))
		}
	}
	return union(sites, nil)
}
