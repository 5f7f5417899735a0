package finding

import (
	"log/slog"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// The search, tests and inquiries all go by the routes of the topology, or by those of now. So every place of loss passes one last check,
// against what was measured while the harm was done. It only makes what is published say less, and the finding keeps its own place.

// doubts are the links that the gate has added to a place. They outlast the measurements behind them.
type doubts struct {
	of    place
	links []topology.LinkID
	stale bool // the harm may be on a cable that the topology lacks

	// These follow the evidence for as long as there is any. See together.go, funnel.go and untold.go.
	causes, untold []topology.LinkID
}

// gated returns a finding's place, with the links that may have done its harm instead.
func (t *Tracker) gated(f *finding, p place, now api.Instant) place {
	p = t.withDoubts(f, p, now)
	if f.total.hole() { // traces die on the cable, so its far switch has no say
		return p
	}
	return withGuessedCables(t.Fabric, p)
}

// withDoubts adds the links that the measurements of a finding's time do not tell from its place.
func (t *Tracker) withDoubts(f *finding, p place, now api.Instant) place {
	if t.offTopology(f, &p) {
		return place{why: outOfDate}
	}
	if f.kind != api.Loss || t.Fabric == nil || p.form < shortlist || p.form == atHost || len(p.sites) == 0 || len(p.links) == 0 {
		return t.withOtherWays(f, p)
	}
	if !f.doubts.of.equal(&p) {
		f.doubts = doubts{of: p, stale: f.doubts.stale}
	}
	more := t.sameTraffic(f, &p)
	if hits := spread(filter(f.hits, (*pool.Hit).Mapped), 64); len(hits) >= leastMoments {
		f.doubts.causes = slices.Concat(t.sharedSwitches(f, &p, hits), t.feedersInTurn(f, &p))
		t.noteUntold(f, &p)
		t.noteRivals(f, &p, hits)
		more = slices.Concat(more, t.twinsAtTheTime(p.sites[0], hits, f.total.hole() && f.perTrain > 0.5, now),
			t.insteadOfDrained(f, &p, hits), t.behindGroups(f, &p, hits), t.deadBehind(f, &p, now), t.besideOutages(f, &p, hits),
			t.restOfGroups(f, &p, hits))
	}
	if more = slices.DeleteFunc(more, p.has); len(more) > 0 {
		slog.Debug("gate", "finding", f.number, "sites", t.Fabric.Label(p.sites...), "adds", len(more))
		f.doubts.links = slices.Compact(slices.Sorted(slices.Values(append(more, f.doubts.links...))))
	}
	more = slices.DeleteFunc(slices.Concat(f.doubts.links, f.untilTested(&p)), p.has)
	if len(more) == 0 {
		return p
	}
	more = slices.Compact(slices.Sorted(slices.Values(more)))
	more = more[:min(len(more), max(maxSuspects-len(p.links), 0))]
	p.form, p.sites, p.why = shortlist, slices.Clone(p.sites), "What was measured at the time does not tell the suspects apart."
	for _, l := range more {
		p.sites = append(p.sites, route.LinkSite(l))
	}
	p.add(more...)
	return p
}

// untilTested returns the doubts that only concern a place from the search. A test that names it puts them to rest.
func (f *finding) untilTested(p *place) []topology.LinkID {
	if f.vetting.tested != "" {
		return nil
	}
	links := slices.Concat(f.doubts.causes, f.doubts.untold)
	if f.rivals != nil && f.rivals.Of == p.sites[0] {
		links = append(links, f.rivals.Links...)
	}
	return links
}

// twinsAtTheTime returns the links that nearly all hits crossed just before or after the likeliest link, and whose other traffic routes had taken away.
func (t *Tracker) twinsAtTheTime(site route.Site, hits []*pool.Hit, whole bool, now api.Instant) (twins []topology.LinkID) {
	const nearlyAll = 0.8
	if site.Kind != route.Link {
		return nil
	}
	fabric, link := t.Fabric, &t.Fabric.Links[site.Link]
	lapses := slices.DeleteFunc(t.Meter.Lapses(now), func(lapse seam.Lapse) bool {
		other := &fabric.Links[lapse.Link]
		return other.To != link.To && other.From != link.From || !lapse.Holds(hits[len(hits)/4].At) || !lapse.Holds(hits[3*len(hits)/4].At)
	})
	if len(lapses) == 0 {
		return nil
	}
	// alone reports whether routes had left all of some links but the site, of those that are in series with another.
	alone := func(links []topology.LinkID, inSeries func(topology.LinkID) bool) bool {
		links = slices.DeleteFunc(slices.Clone(links), func(l topology.LinkID) bool { return l == site.Link || !inSeries(l) })
		return len(links) > 0 && !slices.ContainsFunc(links, func(l topology.LinkID) bool {
			return !slices.ContainsFunc(lapses, func(lapse seam.Lapse) bool { return lapse.Link == l })
		})
	}
	for _, l := range t.common(hits, nearlyAll, (*pool.Hit).Taken) {
		// One of several ways on is no twin of a link that loses everything: it could take only a part of that.
		if whole && float64(count(hits, func(h *pool.Hit) bool { return fabric.Crosses(route.LinkSite(l), h.Taken()) >= route.Certain })) < nearlyAll*float64(len(hits)) {
			continue
		}
		other := &fabric.Links[l]
		if other.From == link.To && alone(fabric.Devices[link.To].In, func(in topology.LinkID) bool { return t.leadsOn(in, l) }) ||
			other.To == link.From && alone(fabric.Devices[link.From].Out, func(out topology.LinkID) bool { return t.leadsOn(l, out) }) {
			twins = append(twins, l)
		}
	}
	return twins
}

// insteadOfDrained returns the links that hits took if those of a place's sites that are only supposed to be back in use are not:
// the others at the same step of their way, and those at which their traces went dark.
func (t *Tracker) insteadOfDrained(f *finding, p *place, hits []*pool.Hit) (links []topology.LinkID) {
	down := t.stillDown(f)
	supposed := func(l topology.LinkID) bool { return t.Meter.Supposed(l, f.total.during.Until) || down.has(l) }
	var drained place
	for _, s := range p.sites {
		members := t.Fabric.Members(s)
		// One link that has been crossed since the loss began shows a switch to be in use.
		if s.Kind == route.Switch && slices.ContainsFunc(members, func(l topology.LinkID) bool { return t.Meter.LastCrossed(l) > hits[0].At }) {
			continue
		}
		drained.add(slices.DeleteFunc(members, func(l topology.LinkID) bool { return !supposed(l) })...)
	}
	for _, h := range hits {
		way := h.Route.Untraced().Way.Links
		i := slices.IndexFunc(way, func(c route.Crossing) bool { return drained.has(c.Link) })
		if i < 0 {
			continue
		}
		for _, c := range way {
			dark := h.Dark > 0 && c.Into == h.Reached && h.Route.Way.P(c.Link) > 0
			if (c.Into == way[i].Into || dark) && !supposed(c.Link) && t.Fabric.InUse(c.Link, h.Route.Way.To) {
				links = append(links, c.Link)
			}
		}
	}
	return links
}

// stillDown returns the links of the cables that went down before a finding's harm, and that no trace or test has crossed since.
func (t *Tracker) stillDown(f *finding) (down place) {
	for _, g := range t.all {
		ended := g.total.during.Until
		before := g != f && g.form == oneCable && g.wentDown() && g.Published != api.Withdrawn && ended < f.total.during.From
		crossed := func(l topology.LinkID) bool { return t.Meter.LastCrossed(l) > ended }
		if before && f.vetting.tested == "" && !slices.ContainsFunc(g.links, crossed) {
			down.add(g.links...)
		}
	}
	return down
}

// leadsOn reports whether a route may come to a switch by one link and leave by another. None turns back, or goes down and then up.
func (t *Tracker) leadsOn(in, out topology.LinkID) bool {
	a, b := &t.Fabric.Links[in], &t.Fabric.Links[out]
	tier := t.Fabric.Devices[a.To].Tier
	return a.From != b.To && (t.Fabric.Devices[a.From].Tier < tier || t.Fabric.Devices[b.To].Tier < tier)
}

// testedRivals are links that lost in tests away from a site. A new leader has no counts of those, so they are saved.
type testedRivals struct {
	Of    route.Site
	Links []topology.LinkID
}

// savedRivals returns them with the other doubts that hold until a test, or nil if there are none.
func (f *finding) savedRivals() *testedRivals {
	judged := &f.doubts.of
	if len(judged.sites) == 0 || len(f.doubts.causes)+len(f.doubts.untold) == 0 {
		return f.rivals
	}
	return &testedRivals{judged.sites[0], f.untilTested(judged)}
}

// noteRivals adds to the rivals of a place's likeliest site. Counts expire, and the doubts that they raised do not.
func (t *Tracker) noteRivals(f *finding, p *place, hits []*pool.Hit) {
	lossy := place{links: t.lossyInTests(f, p, hits)}
	if len(lossy.links) == 0 {
		return
	}
	if f.rivals != nil && f.rivals.Of == p.sites[0] {
		lossy.add(f.rivals.Links...)
	}
	f.rivals = &testedRivals{p.sites[0], lossy.links}
}

// lossyInTests returns the links that nearly all hits may have crossed, and on which tests lost as much at the time, away from every finding's place.
// Failing that, it returns those that do so in pairs.
func (t *Tracker) lossyInTests(f *finding, p *place, hits []*pool.Hit) []topology.LinkID {
	const nearlyAll, sure, eachSure = 0.9, 12, 8 // the odds for one link, and for each of two
	if f.total.hole() || f.vetting.tested != "" || f.congested || t.Untraced {
		return nil
	}
	known := slices.DeleteFunc(slices.Clone(t.all), func(g *finding) bool {
		return g == f || g.kind == api.Corruption || g.Published == api.Withdrawn || g.empty() ||
			!g.settled && !g.total.during.Widen(time.Second).Meets(f.total.during)
	})
	if links := t.lossyOf(t.countsBeside(f, p, known), hits, nearlyAll, f.perTrain, sure); len(links) > 0 || !t.pinned(p) {
		return links
	}
	// Two faults that feed one link look like a heavier one there. A mere list does not explain their losses away.
	known = slices.DeleteFunc(known, func(g *finding) bool { return !t.pinned(&g.place) && g.perTrain < f.perTrain })
	links := t.lossyOf(t.countsBeside(f, p, known), hits, leastPart, f.perTrain/2, eachSure)
	var pairs []topology.LinkID
	for i, a := range links {
		for _, b := range links[:i] {
			either := func(h *pool.Hit) bool {
				return t.Fabric.Crosses(route.LinkSite(a), h.Taken())+t.Fabric.Crosses(route.LinkSite(b), h.Taken()) > 0
			}
			if float64(count(hits, either)) >= nearlyAll*float64(len(hits)) {
				pairs = append(pairs, a, b)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(pairs)))
}

// countsBeside returns what tests lost during a finding, away from its place and from some others.
func (t *Tracker) countsBeside(f *finding, p *place, others []*finding) []survey.Count {
	var links []topology.LinkID
	for _, g := range others {
		links = append(links, g.links...)
	}
	all := place{links: p.links}
	all.add(links...)
	return t.Surveys.Counts(f.total.during, func(r route.Route) bool { return t.crosses(&all, r) == 0 })
}

// lossyOf returns the links that such a part of the hits may have crossed, and that lost at about a rate in some counts.
func (t *Tracker) lossyOf(counts []survey.Count, hits []*pool.Hit, part, rate, odds float64) []topology.LinkID {
	if len(counts) == 0 {
		return nil
	}
	return slices.DeleteFunc(t.common(hits, part, (*pool.Hit).Taken), func(l topology.LinkID) bool {
		return !t.Surveys.Lossy(counts, route.LinkSite(l), rate, odds)
	})
}

// common returns, in order, the links that such a part of the hits may have crossed.
func (t *Tracker) common(hits []*pool.Hit, part float64, way func(*pool.Hit) route.Route) (links []topology.LinkID) {
	var crossed []topology.LinkID
	for _, h := range hits {
		t.Fabric.Each(way(h), func(l topology.LinkID, _ float32) { crossed = append(crossed, l) })
	}
	slices.Sort(crossed)
	further := max(int(part*float64(len(hits))), 1) - 1
	for i, l := range crossed {
		if i+further < len(crossed) && crossed[i+further] == l {
			links = append(links, l)
		}
	}
	return slices.Compact(links)
}
