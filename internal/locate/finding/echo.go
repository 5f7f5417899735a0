package finding

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
)

// A probe that one link holds up meets another's fault that much before or after the time that its receiver gives it.
// So the fault has an echo: hits from just before it began or after it ended, which all crossed the slow link.

// echoWait is how much longer than an echo its fault may take to get a finding, beyond the delay. Whole trains are slow to show.
const echoWait = 3 * time.Second

// fewSites is the longest list that says much of each of its sites.
const fewSites = 3

// heldUp returns for how long f's likeliest site, or any of a few, has held probes up at about its time. It is 0 if times are off by more anyway.
func (t *Tracker) heldUp(f *finding) (delay time.Duration) {
	sites := f.sites
	if len(sites) > fewSites {
		sites = sites[:1]
	}
	for _, site := range sites {
		if site.Kind != route.Switch {
			delay = max(delay, t.heldUpAt(site, f))
		}
	}
	return delay
}

// heldUpAt takes that most late trains to or from the hosts of f's hits crossed the site, and about as surely as those did,
// or else a finding of delay that all but names it.
func (t *Tracker) heldUpAt(site route.Site, f *finding) (delay time.Duration) {
	const most, few, more = 512, 2, 4
	senders, receivers := map[route.EndID]bool{}, map[route.EndID]bool{}
	own, surely := filter(spread(f.hits, 64), (*pool.Hit).Mapped), float32(0)
	for _, h := range own {
		senders[h.Route.Src], receivers[h.Route.Dst] = true, true
		surely += t.Fabric.Crosses(site, h.Taken()) / float32(len(own))
	}
	during := f.total.during.Widen(reportLag)
	if site.Kind == route.Link && t.Fabric.HostLink(site.Link) { // a delay is measured against the pair's quickest trains, so there only its beginning shows
		during.From = during.From.Add(-publish.CloseAfter)
	}
	late := filter(spread(t.Delays.During(during), most), func(h *pool.Hit) bool {
		return h.Mapped() && h.Delay > settling && (senders[h.Route.Src] || receivers[h.Route.Dst]) &&
			!t.delayedElsewhere(h, site)
	})
	if surely >= 0.5 && count(late, traced) >= few { // the traces of late trains often come too late to count
		late = filter(late, traced)
	}
	over := filter(late, func(h *pool.Hit) bool { return 2*t.Fabric.Crosses(site, h.Taken()) > surely })
	if len(over) < few || 2*len(over) <= len(late) {
		g := t.latest(api.Delay, func(g *finding) bool {
			return slices.Contains(g.sites, site) && (len(g.sites) <= fewSites || t.pinned(&g.place)) && g.total.during.Meets(during)
		})
		if g == nil {
			return 0
		}
		over = g.hits
	}
	if len(over) == 0 || len(own) == 0 || singledOut(own) > more*typicalHarm(over) {
		return 0
	}
	for _, h := range over {
		delay = max(delay, h.Delay)
	}
	if delay <= settling {
		return 0
	}
	return min(delay, reportLag)
}

// delayedElsewhere reports whether a late train has a finding with one place, which is not a site.
func (t *Tracker) delayedElsewhere(h *pool.Hit, site route.Site) bool {
	g := t.byNumber[h.Owner]
	return g != nil && (g.form == atHost || t.pinned(&g.place)) && !slices.Contains(g.sites, site)
}

// singledOut returns how many probes of a typical train must have been held up, for its loss to be an echo:
// those that were lost, or those that alone escaped a total loss.
func singledOut(hits []*pool.Hit) int {
	var probes []int
	for _, h := range hits {
		probes = append(probes, min(h.Harmed, cmp.Or(max(h.Sent-h.Harmed, 0), h.Harmed))/h.Count())
	}
	slices.Sort(probes)
	return probes[len(probes)/2]
}

func traced(h *pool.Hit) bool { return h.Taken().Traced() }

// echo reports whether a finding that has yet to be saved as loss is an echo, and whether it is or may still turn out to be one.
func (t *Tracker) echo(f *finding, now api.Instant) (is, may bool) {
	const part = 3 // one hit in so many; the rest must then convict by themselves
	if f.kind != api.Loss || f.early || f.Published != "" && (f.shown == nil || f.shown.Kind != api.Harm) || len(f.sites) == 0 {
		return false, false
	}
	f.unsaved = cmp.Or(f.unsaved, now)
	delay := t.heldUp(f)
	if delay == 0 {
		return false, false
	}
	hits := spread(filter(f.hits, reported), 64)
	if len(hits) < leastMoments {
		return false, true
	}
	causes := slices.DeleteFunc(slices.Clone(t.all), func(g *finding) bool {
		return g.kind != api.Loss || g.early || g.Published == api.Withdrawn || g.recount().trains <= f.total.trains || !g.total.hole() && 2*g.perProbe < f.perProbe
	})
	explained := func(h *pool.Hit) bool {
		if !h.Mapped() || !reported(h) {
			return false
		}
		// A receiver that stalls gives up on a probe early, and cannot know whether it came.
		listened, known := t.Meter.Listened(h.Route.Dst, interval.Of(h.At, h.At.Add(delay)))
		return known && !listened || slices.ContainsFunc(causes, func(g *finding) bool {
			return g.total.during.Widen(delay+2*interval.Grain).Holds(h.At) && t.crosses(&g.place, h.Taken()) > 0
		})
	}
	if part*count(hits, explained) < len(hits) {
		return false, now.Sub(f.unsaved) < delay+echoWait
	}
	f.echoes = filter(f.hits, explained)
	return true, true
}

// Echoes returns the hits that have been found to be echoes since the last call. Their times are wrong, so they are no evidence.
func (t *Tracker) Echoes() (hits []*pool.Hit) {
	for _, f := range t.all {
		if len(f.echoes) == 0 {
			continue
		}
		hits, f.echoes = append(hits, f.echoes...), nil
		t.Losses.Touch(f.total.during)
		for _, h := range f.recountHits() { // the rest must not carry on a finding that the echoes opened
			t.Changed(h)
			h.Owner = 0
		}
	}
	return hits
}

// testedLate reports whether a finding's place had one of delay while it was tested. A test takes late probes for lost.
// That its warnings have become final does not end the doubt, since they may be another fault's.
func (t *Tracker) testedLate(f *finding) bool {
	return t.latest(api.Delay, func(g *finding) bool {
		return g.overlaps(&f.place) && g.total.during.Widen(time.Second).Meets(f.tested)
	}) != nil
}

// onlyLate reports whether harm has had its time to become loss, and was delay.
// It must not stay, or a later fault near it would be given the place that its test has named.
func (t *Tracker) onlyLate(f *finding, now api.Instant) bool {
	return now.Sub(f.tested.Until) > verdictWithin+time.Second && t.testedLate(f)
}
