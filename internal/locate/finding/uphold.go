package finding

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/hole"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// uphold gives hits to an outage's finding, and puts that in the outage's place.
func (t *Tracker) uphold(p *pool.Pool, o *outage, hits []*pool.Hit, now api.Instant) {
	if o.wayBack && (o.Site.Kind > route.Cable || o.Filtered) { // it was a switch's after all
		o.finding, o.wayBack = nil, false
	}
	f, all := o.finding, hits
	if f != nil {
		all = slices.Concat(filter(f.hits, (*pool.Hit).Mapped), hits)
	}
	at := t.placeOfOutage(o.Outage, all)
	if f == nil || f.Published == api.Withdrawn || t.byNumber[f.number] == nil {
		f = t.findingOfOutage(o, &at, hits, now)
	}
	// A finding that stands elsewhere keeps the hits from before the outage was seen.
	hits = filter(hits, func(h *pool.Hit) bool {
		g := t.byNumber[h.Owner]
		return g == nil || g == f || !t.stands(g) || g.overlaps(&at) || h.At >= o.On.From || t.ofOutage(g)
	})
	o.finding = f
	if f, at = t.withWayBack(f, o, at, now); f.same(&at) {
		at.add(f.links...)
	} else if t.stands(f) && !t.pinned(&at) && (!o.Filtered || !f.has(o.Site.Link)) { // an answer over a link refutes its name
		at = f.place
	}
	f.move(at)
	if f.Published != "" && !at.equal(&f.vetting.public) {
		f.Changed, f.Urgent = true, true
	}
	f.vetting = vetting{proposed: at, public: at, proven: true, tested: fmt.Sprintf("A test sent on %d five-tuples, and lost %d of them there again and again.", o.Tried, o.Lost)}
	f.early, f.Urgent, f.lostUntil, f.stale = false, f.Urgent || f.early, max(f.lostUntil, o.Last), true
	if t.take(f, hits, nil); f.empty() {
		return
	}
	total := f.recount()
	e := estimate{perProbe: 1, low: 0.9, high: 1, sustained: 1, perTrain: 1, n: float64(total.trains), probes: float64(total.harmed), during: total.during, at: now, pool: p}
	e.perSecond = e.n / (e.during.Length() + interval.Grain).Seconds()
	if !f.easedAfter(o.On.Until) {
		f.estimate, f.upheld, f.congested = e, total.during.Until, false
	}
	t.holdWeights(f, total.during.Until)
}

// holdWeights keeps the place of a total loss, last seen at the given time, from passing for drained. Nothing leaves a dead switch either,
// and the answers to traces over a dead link's way back die on the link.
func (t *Tracker) holdWeights(f *finding, last api.Instant) {
	const lasting = 3 * time.Second // after a shorter loss, routes may well have left the cable
	for _, l := range f.links {
		if t.Meter.Hold(l, last.Add(publish.CloseAfter)); f.form == oneSwitch || f.form == oneLink && f.total.during.Length() >= lasting {
			t.Meter.Hold(t.Fabric.Links[l].Reverse, last.Add(publish.CloseAfter))
		}
	}
}

func (t *Tracker) ofOutage(f *finding) bool {
	return slices.ContainsFunc(t.measured.outages, func(o *outage) bool { return o.finding == f })
}

// findingOfOutage returns the finding that has the place already, or else the guess that has the hits, or else a new one.
func (t *Tracker) findingOfOutage(o *outage, at *place, hits []*pool.Hit, now api.Instant) *finding {
	during := interval.Of(hits[0].At, hits[len(hits)-1].At)
	o.wayBack = false
	if f := t.latest(api.Loss, func(f *finding) bool {
		// An earlier inquiry may have left more rivals, or fewer. That of a former leader has left only its finding.
		narrower := (t.ofOutage(f) || f.through != 0 && t.stands(f)) && f.span(publish.CloseAfter).Meets(during) && (f.form == shortlist || at.form == shortlist) &&
			(slices.ContainsFunc(f.sites, o.at) || at.within(&f.place))
		worse := f.form != oneSwitch && t.stands(f) // a port that lost a part, and now loses all
		return ((f.same(at) || f.equal(at)) && (f.total.hole() || worse) || narrower && f.total.hole()) && f.span(f.reopenWithin()).Meets(during)
	}); f != nil {
		return f
	}
	if f, shared := t.formerOwner(hits); f != nil && 2*shared > f.recount().trains && (!t.stands(f) || f.Published == "" || f.overlaps(at)) && !t.ofOutage(f) {
		return f
	}
	if f := cmp.Or(t.sameCable(at, during), t.resumed(at, hits)); f != nil {
		return f
	}
	if f := t.asWayBack(o, during); f != nil {
		return f
	}
	return t.open(api.Loss, *at, now.Add(-shortlistWait))
}

// placeOfOutage names an outage's site, or lists it with its rivals.
func (t *Tracker) placeOfOutage(o *hole.Outage, hits []*pool.Hit) place {
	p := place{form: shortlist, sites: slices.Concat(o.Sites(), o.Rivals)}
	if len(o.Rivals) == 0 {
		p.form = cmp.Or(map[route.Kind]form{route.Link: oneLink, route.Cable: oneCable, route.Switch: oneSwitch}[o.Site.Kind], shortlist)
	} else {
		p.why = "No five-tuple has told the suspects apart."
	}
	some := spread(hits, 256)
	for _, s := range append([]route.Site{o.Site}, o.Rivals...) {
		links := t.Fabric.Members(s)
		if s == o.Site && o.Answers && len(o.Rivals) > 0 {
			links = nil
		}
		if s.Kind == route.Switch && (o.Sites()[0].Scope.By != route.All || len(o.Rivals) > 0) {
			links = slices.Concat(links, t.Fabric.Devices[s.Device].Out)
		}
		p.add(slices.DeleteFunc(links, func(l topology.LinkID) bool {
			return s.Kind > route.Cable && !slices.ContainsFunc(some, func(h *pool.Hit) bool { return t.Fabric.Crosses(route.LinkSite(l), h.Route.Untraced()) > 0 })
		})...)
	}
	p.links = p.links[:min(len(p.links), maxSuspects)]
	return p
}
