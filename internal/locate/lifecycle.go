package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// shortlistDelay is how long a shortlist waits to be published, in case it narrows to one site.
const shortlistDelay = time.Second

// stateOf says what e's finding should be now. It is empty while there should be none.
func (l *Locator) stateOf(e *episode) api.State {
	age := l.now.Sub(e.since)
	switch {
	case e.state == api.Withdrawn || len(e.spans) == 0:
		return e.state
	case e.trains <= 0 && len(e.silent) == 0 || e.recalled > 0 && e.recalled >= 9*e.trains || e.path && e.kind == api.Corruption && len(e.flips) == 0:
		if e.state == "" {
			return ""
		}
		return api.Withdrawn
	case e.state == "" && e.path && age < pathDelay, e.state == "" && !e.path && (!e.convicted || !e.named && age < shortlistDelay && (e.channel == hole || !l.fabric.onePlace(e.sites))):
		return ""
	case l.now.Sub(e.window().until) > e.quietToClose():
		if e.state == api.Open && l.now.Sub(l.took) < closeAfter {
			return api.Open // agents are still finding this leader
		}
		return api.Closed
	}
	return api.Open
}

// quietToClose is the time without harm that shows e's fault to be gone. A weak or flapping fault needs longer.
func (e *episode) quietToClose() time.Duration {
	length := e.window().length()
	weak := 15 * length / time.Duration(max(e.trains, 15))
	flapping := 3 * length / time.Duration(len(e.spans)+1)
	if len(e.spans) < 3 {
		flapping = 0
	}
	return min(max(closeAfter, weak, flapping), e.gap())
}

// faultFindings returns the findings about the fabric that have changed.
func (l *Locator) faultFindings() (findings []api.Finding) {
	// Corruption findings go out together. Then every flip up to their Through is in one of them
	// and no later flip is, which lets the next leader carry on the counts exactly.
	flush := slices.ContainsFunc(l.episodes.all, func(e *episode) bool {
		return e.kind == api.Corruption && e.due(l.stateOf(e), l.now) && l.stateOf(e) != ""
	})
	for _, e := range l.episodes.all {
		state := l.stateOf(e)
		forced := flush && e.kind == api.Corruption && e.changed && len(e.spans) > 0 && (state != "" || len(e.flips) > 0)
		if forced && state == "" {
			state = api.Open
		}
		if state == "" || !forced && !e.due(state, l.now) {
			continue
		}
		findings = append(findings, l.describe(e, state))
		if state == api.Withdrawn {
			l.episodes.place(e, nil)
		}
	}
	return findings
}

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
	e.trains, e.harmed, e.delay = f.Hits, f.Harmed, time.Duration(f.DelayMS*float64(f.Hits)*float64(time.Millisecond))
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
	e.path = !e.named && (f.Kind == api.Corruption || len(sites) == 0)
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
