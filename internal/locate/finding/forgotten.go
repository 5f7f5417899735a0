package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// Hits leave their pool after a while, but the traffic of their time stays counted. So a backlog that comes later still
// is weighed as if its hosts had been the only ones harmed. The findings of that time are all that is left of the others' hits.

// joinPast counts a verdict's partial losses in the findings of their time, if that time's other hits have left the pool and those findings
// account for them. It reports whether it did. They leave the pool too, since by themselves they can give neither a place nor a rate.
func (t *Tracker) joinPast(p *pool.Pool, v *infer.Verdict, rate float64, hits []*pool.Hit, now api.Instant) bool {
	const most, mostTraced = 0.8, 0.6
	if p.Kind != api.Loss || mostlyWhole(hits) || !p.Forgot(hits[len(hits)/2].At) {
		return false
	}
	var past []*finding
	for _, f := range t.all {
		if f.kind == api.Loss && f.past.trains > 0 && (f.Published == api.Open || f.Published == api.Closed) && !f.recount().hole() && !f.congested && f.resembles(hits) {
			past = append(past, f)
		}
	}
	explained := func(h *pool.Hit) bool { return t.pastCause(past, v.Site, rate, h) != nil }
	some := spread(hits, 200)
	traced := filter(some, func(h *pool.Hit) bool { return h.Taken().Traced() })
	if float64(count(some, explained)) < most*float64(len(some)) || float64(count(traced, explained)) < mostTraced*float64(len(traced)) {
		return false
	}
	for _, h := range hits {
		if f := t.pastCause(past, v.Site, rate, h); f != nil && p.Forgot(h.At) {
			t.give(h, f)
			t.Leaving(h, now)
			p.Remove(h)
			f.listToo(v.Site)
		}
	}
	return true
}

// listToo adds a link to a shortlist. Where the faulty one of those is not known, nothing shows that it is on the late hits' way.
func (f *finding) listToo(s route.Site) {
	p := &f.vetting.public
	if p.form != shortlist || s.Kind != route.Link || p.has(s.Link) {
		return
	}
	if !f.doubts.of.equal(p) {
		f.doubts = doubts{of: *p, stale: f.doubts.stale}
	}
	if i, found := slices.BinarySearch(f.doubts.links, s.Link); !found {
		f.doubts.links = slices.Insert(f.doubts.links, i, s.Link)
	}
}

// pastCause returns the likeliest of some findings to have caused a hit, if one would have lost about as many of its probes as a site that loses at a rate.
func (t *Tracker) pastCause(past []*finding, site route.Site, rate float64, h *pool.Hit) (cause *finding) {
	const often = 0.3
	best := often * rate * float64(t.Fabric.Crosses(site, h.Taken()))
	for _, f := range past {
		if chance := f.perProbe * t.crossesAny(&f.vetting.public, h.Taken()); chance > best && f.total.during.Widen(time.Second).Holds(h.At) {
			cause, best = f, chance
		}
	}
	return cause
}

// crossesAny bounds the chance that a route crosses some link of a place.
func (t *Tracker) crossesAny(p *place, r route.Route) (sum float64) {
	t.Fabric.Each(r, func(l topology.LinkID, q float32) {
		if p.has(l) {
			sum += float64(q)
		}
	})
	return min(sum, 1)
}
