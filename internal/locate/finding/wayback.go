package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A link that drops every frame drops ARP too, so the way back soon stops, and works again once the link does.
// The way back is therefore part of the link's finding for just as long as both are dead.

// recovers is how long one direction may seem to outlast the other by the pace of volleys and of ARP.
const recovers = 3 * time.Second

// sameCable returns the open finding of a dead link or cable that is still losing trains, if p is on that cable.
func (t *Tracker) sameCable(p *place, during interval.Interval) *finding {
	return t.latest(api.Loss, func(f *finding) bool {
		return f.state == api.Open && f.critical && (f.form == oneLink || f.form == oneCable) && t.stands(f) && f.total.hole() &&
			f.span(time.Second).Meets(during) && t.onCable(p, f.links[0])
	})
}

// onCable reports whether each site of a place is a link's cable, or one direction of that.
func (t *Tracker) onCable(p *place, l topology.LinkID) bool {
	return !slices.ContainsFunc(p.sites, func(s route.Site) bool {
		return s.Kind > route.Cable || t.Fabric.CableSite(s.Link) != t.Fabric.CableSite(l)
	})
}

// withWayBack returns the finding and the place for an outage that has been taken for f's.
// That is f's cable while both directions are dead, and the link that died first otherwise. A way back that outlasts it gets its own finding.
func (t *Tracker) withWayBack(f *finding, o *outage, at place, now api.Instant) (*finding, place) {
	if !t.onCable(&at, o.Site.Link) {
		return f, at
	}
	if f.firstDead == nil && f.state == api.Open && f.form == oneLink && t.stands(f) && f.total.hole() && t.onCable(&at, f.links[0]) {
		f.firstDead = new(f.links[0])
	}
	if f.firstDead != nil && f.named() && t.onCable(&f.place, *f.firstDead) && t.onCable(&at, *f.firstDead) {
		link, back := *f.firstDead, t.Fabric.Links[*f.firstDead].Reverse
		own := place{form: oneLink, sites: []route.Site{route.LinkSite(link)}, links: []topology.LinkID{link}}
		onlyBack := func(o *outage) bool { return t.surelyTakes(o, back) && !t.surelyTakes(o, link) }
		switch backAlone := t.outlasts(f, back); {
		case backAlone && onlyBack(o):
			f.move(own)
			f.vetting.proposed, f.vetting.public, f.lostUntil, f.stale, f.Urgent = own, own, min(f.lostUntil, o.On.From), true, true
			return t.partWayBack(f, back, at, onlyBack, now), at
		case backAlone || t.outlasts(f, link):
			return f, own
		}
	}
	if !t.deadBothWays(f, o) {
		return f, at
	}
	cable := t.Fabric.CableSite(o.Site.Link)
	return f, place{form: oneCable, sites: []route.Site{cable}, links: slices.Sorted(slices.Values(t.Fabric.Members(cable)))}
}

// partWayBack opens a finding with the hits and outages that another has on its way back.
func (t *Tracker) partWayBack(f *finding, back topology.LinkID, at place, leaves func(*outage) bool, now api.Instant) *finding {
	g := t.open(f.kind, at, now.Add(-shortlistWait))
	for _, h := range filter(f.recountHits(), (*pool.Hit).Mapped) {
		if r := h.Route.Untraced(); t.Fabric.Crosses(route.LinkSite(back), r) > t.crosses(&f.place, r) {
			t.give(h, g)
		}
	}
	for _, o := range t.measured.outages {
		if o.finding == f && leaves(o) {
			o.finding = g
		}
	}
	return g
}

// deadBothWays reports whether an outage and another of its finding's take both directions of its cable between them.
func (t *Tracker) deadBothWays(f *finding, o *outage) bool {
	link, back := o.Site.Link, t.Fabric.Links[o.Site.Link].Reverse
	return slices.ContainsFunc(t.measured.outages, func(other *outage) bool {
		return other.finding == f && other.On.Meets(o.On) && t.onCable(&place{sites: slices.Concat(other.Sites(), other.Rivals)}, o.Site.Link) &&
			(t.surelyTakes(o, link) || t.surelyTakes(other, link)) && (t.surelyTakes(o, back) || t.surelyTakes(other, back))
	})
}

// outlasts reports whether volleys have found a link of a finding dead well after they last did its other direction, while they could have.
func (t *Tracker) outlasts(f *finding, l topology.LinkID) bool {
	dead, other := api.Instant(0), f.vigil.blind
	for _, o := range t.measured.outages {
		switch {
		case t.surelyTakes(o, t.Fabric.Links[l].Reverse):
			other = max(other, o.On.Until)
		case !t.surelyTakes(o, l):
		case o.Over():
			dead = max(dead, o.Last)
		default:
			dead = max(dead, o.On.Until)
		}
	}
	return dead.Sub(other) >= recovers
}

// surelyTakes reports whether a link is dead, whichever of an outage's rivals is right.
func (t *Tracker) surelyTakes(o *outage, l topology.LinkID) bool {
	return t.Fabric.Has(o.Site, l) && !slices.ContainsFunc(o.Rivals, func(s route.Site) bool { return !t.Fabric.Has(s, l) })
}
