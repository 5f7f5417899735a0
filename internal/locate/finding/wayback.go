package finding

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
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
		return f.Published == api.Open && f.critical && (f.form == oneLink || f.form == oneCable) && t.stands(f) && f.total.hole() &&
			f.span(time.Second).Meets(during) && t.onCable(p, f.links[0])
	})
}

// onCable reports whether each site of a place is a link's cable, or one direction of that.
func (t *Tracker) onCable(p *place, l topology.LinkID) bool {
	return !slices.ContainsFunc(p.sites, func(s route.Site) bool {
		return s.Kind > route.Cable || t.Fabric.CableSite(s.Link) != t.Fabric.CableSite(l)
	})
}

// asWayBack returns the finding of a dead link, if an outage is at its way back or cable and has only the switch that the link leaves as a rival elsewhere.
// That switch's answers die on the link, so traces can hardly clear it. It is no rival while the outage is that finding's.
func (t *Tracker) asWayBack(o *outage, during interval.Interval) *finding {
	f := t.sameCable(&place{sites: o.Sites()}, during)
	if f == nil || o.Filtered {
		return nil
	}
	link := *cmp.Or(f.firstDead, &f.links[0])
	rivals := slices.DeleteFunc(slices.Clone(o.Rivals), func(s route.Site) bool { return s.Kind == route.Switch && s.Device == t.Fabric.Links[link].From })
	if f.form == oneCable && f.firstDead == nil || o.Site == route.LinkSite(link) || !t.onCable(&place{sites: rivals}, link) {
		return nil
	}
	o.wayBack = true
	return f
}

// suspects returns an outage's site and the rivals that count.
func (o *outage) suspects() *place {
	return &place{sites: append(o.Sites(), slices.DeleteFunc(slices.Clone(o.Rivals), func(s route.Site) bool { return o.wayBack && s.Kind == route.Switch })...)}
}

// widenToCable has a dead link's finding name its cable, and returns it, if the search's best site for a total loss is that cable or the way back,
// both were dead together, and trains got as far as the way back. A loss that has that only as a rival may be another fault's.
func (t *Tracker) widenToCable(site route.Site, during interval.Interval) *finding {
	f := t.sameCable(&place{sites: []route.Site{site}}, during.Widen(recovers))
	if f == nil || f.form != oneLink || f.sparesMost() || site == f.sites[0] || t.measuredBack(f, f.links[0]) {
		return nil
	}
	if last := t.lastDead(f); last.Sub(during.From) < settling || during.Until.Sub(last) >= recovers || !t.diedAt(t.Fabric.Links[f.links[0]].Reverse, during) {
		return nil
	}
	f.firstDead = new(f.links[0])
	f.move(t.cableOf(f.links[0]))
	f.vetting.proposed, f.vetting.public, f.upheld = f.place, f.place, max(f.upheld, during.Until)
	return f
}

// diedAt reports whether the traces of several lost trains ended at the switch that a link leaves, on their way to it.
// A switch that discards the link's traffic for want of a route takes the same trains, but answers for none.
// Traces cannot show this of a host's cable, which is given the benefit of the doubt: either way that host is cut off, and has paged.
func (t *Tracker) diedAt(l topology.LinkID, during interval.Interval) bool {
	const several = 3
	return t.Fabric.HostLink(l) || several <= count(t.Losses.During(during), func(h *pool.Hit) bool {
		return h.Whole() && h.Mapped() && h.Dark > 0 && t.Fabric.Through(t.Fabric.Links[l].From, h.Route) >= route.Certain &&
			slices.ContainsFunc(h.Route.Way.Links, func(c route.Crossing) bool { return c.Link == l && c.Into == h.Reached })
	})
}

// widenForPair is widenToCable for a pair's lost trains. The verdict on a cable is dropped if an outage on its link takes most of the hits.
func (t *Tracker) widenForPair(first *pool.Hit) *finding {
	for _, r := range t.trials {
		if r.hole && r.missed < trialWeighings && r.site.Kind == route.Cable && r.during.Widen(time.Second).Holds(first.At) && t.Fabric.Crosses(r.site, first.Route.Untraced()) > 0 {
			if f := t.widenToCable(r.site, r.during); f != nil {
				return f
			}
		}
	}
	return nil
}

// lastDead returns when a finding's link was last found dead: by a volley, if any has, since its latest hits may be the way back's or a verdict's.
func (t *Tracker) lastDead(f *finding) (last api.Instant) {
	for _, o := range t.measured.outages {
		if o.finding == f {
			last = max(last, o.Last)
		}
	}
	return cmp.Or(last, f.recount().during.Until)
}

// measuredBack reports whether an inquiry has found the way back of a finding's link dead. Volleys then say how long it is.
func (t *Tracker) measuredBack(f *finding, link topology.LinkID) bool {
	return slices.ContainsFunc(t.measured.outages, func(o *outage) bool { return o.finding == f && t.surelyTakes(o, t.Fabric.Links[link].Reverse) })
}

// searchHasBack reports whether only the search has found the way back of a finding's link dead, and last did so about when the link was.
func (t *Tracker) searchHasBack(f *finding, link topology.LinkID) bool {
	back, last := t.Fabric.Links[link].Reverse, api.Instant(0)
	for _, r := range t.trials {
		if r.hole && r.site.Kind <= route.Cable && t.Fabric.Has(r.site, back) {
			last = max(last, r.during.Until)
		}
	}
	later := last.Sub(t.lastDead(f))
	return !t.measuredBack(f, link) && -publish.CloseAfter < later && later < recovers
}

// beganWith reports whether a verdict is on the total loss of the direction of a finding's cable that died first.
// A new leader's inquiry does not go back as far as its search does.
func (f *finding) beganWith(v *infer.Verdict) bool {
	return f.form == oneCable && f.firstDead != nil && v.Hole() && v.Site == route.LinkSite(*f.firstDead)
}

func (t *Tracker) cableOf(l topology.LinkID) place {
	cable := t.Fabric.CableSite(l)
	return place{form: oneCable, sites: []route.Site{cable}, links: slices.Sorted(slices.Values(t.Fabric.Members(cable)))}
}

// withWayBack returns the finding and the place for an outage that has been taken for f's.
// That is f's cable while both directions are dead, and the link that died first otherwise. A way back that outlasts it gets its own finding.
func (t *Tracker) withWayBack(f *finding, o *outage, at place, now api.Instant) (*finding, place) {
	if !t.onCable(o.suspects(), o.Site.Link) {
		return f, at
	}
	if f.firstDead == nil && f.Published == api.Open && f.form == oneLink && t.stands(f) && f.total.hole() && t.onCable(o.suspects(), f.links[0]) {
		f.firstDead = new(f.links[0])
	}
	if f.firstDead != nil && f.named() && t.onCable(&f.place, *f.firstDead) && t.onCable(o.suspects(), *f.firstDead) {
		link, back := *f.firstDead, t.Fabric.Links[*f.firstDead].Reverse
		own := place{form: oneLink, sites: []route.Site{route.LinkSite(link)}, links: []topology.LinkID{link}}
		onlyBack := func(o *outage) bool { return t.surelyTakes(o, back) && !t.surelyTakes(o, link) }
		switch backAlone := t.outlasts(f, back); {
		case f.form == oneCable && !onlyBack(o) && t.searchHasBack(f, link):
			return f, f.place
		case backAlone && onlyBack(o):
			f.move(own)
			f.vetting.proposed, f.vetting.public, f.lostUntil, f.stale, f.Urgent = own, own, min(f.lostUntil, o.On.From), true, true
			return t.partWayBack(f, back, at, onlyBack, now), at
		case backAlone || t.outlasts(f, link):
			return f, own
		case onlyBack(o) && f.vigil.blind > f.total.during.From: // After a pause, either direction may be measured first.
			return f, t.cableOf(link)
		}
	}
	if !t.deadBothWays(f, o) {
		return f, at
	}
	return f, t.cableOf(o.Site.Link)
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
			o.finding, o.wayBack = g, false
		}
	}
	return g
}

// deadBothWays reports whether an outage and another of its finding's take both directions of its cable between them.
func (t *Tracker) deadBothWays(f *finding, o *outage) bool {
	link, back := o.Site.Link, t.Fabric.Links[o.Site.Link].Reverse
	return slices.ContainsFunc(t.measured.outages, func(other *outage) bool {
		return other.finding == f && other.On.Meets(o.On) && t.onCable(other.suspects(), o.Site.Link) &&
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
