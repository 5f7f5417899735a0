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

// A total loss can show at another place than its finding has, with none of the same hits. It is still one fault, and must not page again.

// resumed returns the open shortlist of a total loss whose place has just been unwatched, if hits at p are more of that loss:
// each of the two places could have taken most of the other's victims.
func (t *Tracker) resumed(p *place, hits []*pool.Hit) *finding {
	during := interval.Of(hits[0].At, hits[len(hits)-1].At)
	return t.latest(hits[0].Kind, func(f *finding) bool {
		if f.state != api.Open || f.vetting.public.form != shortlist || t.stands(f) || !f.total.hole() || !mostlyWhole(hits) ||
			f.vigil.blind == 0 || !during.Widen(CloseAfter).Holds(f.vigil.blind) || !f.vetting.public.overlaps(p) {
			return false
		}
		var earlier, later []route.Route
		for _, tuple := range f.shown.Tuples {
			if trace, ok := t.Fabric.Trace(tuple, nil); ok {
				earlier = append(earlier, trace.Route)
			}
		}
		for _, h := range filter(spread(hits, 64), (*pool.Hit).Mapped) {
			later = append(later, h.Taken())
		}
		return t.mayTakeMost(p, earlier) && t.mayTakeMost(&f.place, later)
	})
}

// mayTakeMost reports whether some one site of a place is on the way of most routes.
func (t *Tracker) mayTakeMost(p *place, routes []route.Route) bool {
	return slices.ContainsFunc(p.sites, func(s route.Site) bool {
		across := 0
		for _, r := range routes {
			if t.Fabric.Crosses(s, r) > 0 {
				across++
			}
		}
		return 2*across > len(routes)
	})
}

// sameCable returns the open finding of a dead link or cable that is still losing trains, if p is on that cable.
// A link that drops every frame drops ARP too, so the way back soon stops.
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

// withWayBack returns the place of one of a finding's outages, or its cable if another of them has the other direction.
func (t *Tracker) withWayBack(f *finding, o *outage, at place) place {
	if !t.onCable(&at, o.Site.Link) {
		return at
	}
	link, back := o.Site.Link, t.Fabric.Links[o.Site.Link].Reverse
	if !slices.ContainsFunc(t.measured.outages, func(other *outage) bool {
		return other.finding == f && other.On.Meets(o.On) && t.onCable(&place{sites: slices.Concat(other.Sites(), other.Rivals)}, o.Site.Link) &&
			(t.surelyTakes(o, link) || t.surelyTakes(other, link)) && (t.surelyTakes(o, back) || t.surelyTakes(other, back))
	}) {
		return at
	}
	cable := t.Fabric.CableSite(o.Site.Link)
	return place{form: oneCable, sites: []route.Site{cable}, links: slices.Sorted(slices.Values(t.Fabric.Members(cable)))}
}

// surelyTakes reports whether a link is dead, whichever of an outage's rivals is right.
func (t *Tracker) surelyTakes(o *outage, l topology.LinkID) bool {
	return t.Fabric.Has(o.Site, l) && !slices.ContainsFunc(o.Rivals, func(s route.Site) bool { return !t.Fabric.Has(s, l) })
}
