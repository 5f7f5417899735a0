package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A finding is displaced once a load has taken a part of its place out of the topology. It goes on saying what it said.
// No verdict carries it on, so it closes, and only its counts can still grow.

// displaces reports whether the topology lacks some of a saved finding's place. A switch that still fails is the same one with other cables.
func (t *Tracker) displaces(saved *api.Finding) bool {
	if t.Fabric == nil {
		return false
	}
	if _, listed := t.Fabric.Named(saved.Device); listed && saved.State == api.Open {
		return false
	}
	return slices.ContainsFunc(saved.Links(), func(l api.Link) bool {
		_, found := t.Fabric.Find(l)
		return !found
	})
}

// describeDisplaced makes a version of a displaced finding.
func describeDisplaced(f *finding, state api.State, p *Publisher) *api.Finding {
	out, total := *f.shown, f.recount()
	fresh := p.Publish(&f.Record, state, interval.Of(out.From, max(out.Until, total.during.Until)), "")
	out.State, out.Until, out.LastSeen, out.Through = state, fresh.Until, out.LastSeen.Add(fresh.Until.Sub(out.Until)), fresh.Through
	out.Hits, out.Harmed, out.Pending, out.Flips, out.Timeline = total.trains, total.harmed, api.Pending{}, total.flipList(), total.timeline(out.From)
	return &out
}

// countFormer counts a hit from before a load, which the topology no longer accounts for, in a finding of its time that was on its way.
// It reports whether the hit needs no finding of its own.
func (t *Tracker) countFormer(h *pool.Hit) bool {
	if t.Fabric == nil {
		return false
	}
	trace, laid := t.Fabric.Trace(h.Tuple, h.Path)
	passed := func(name string) bool {
		d, listed := t.Fabric.Named(name)
		return !listed || slices.ContainsFunc(t.Fabric.Devices[d].In, func(l topology.LinkID) bool { return t.Fabric.Crosses(route.LinkSite(l), trace.Untraced()) > 0 })
	}
	for _, f := range slices.Backward(t.all) {
		if f.kind != h.Kind || f.shown == nil || f.state == api.Withdrawn || !f.span(CloseAfter).Meets(h.During()) {
			continue
		}
		if f.displaced && (!laid || slices.ContainsFunc(f.shown.Links(), func(l api.Link) bool { return passed(l.FromDevice) || passed(l.ToDevice) })) ||
			laid && t.crosses(&f.place, trace.Route) > 0 {
			f.past.add(h, 1)
			f.departed, f.stale, f.Changed, h.Counted = append(f.departed, mentionOf(h)), true, true, true
			return true
		}
		// The way of a host that has left the topology is not known. Beside a known fault, its losses are no news.
		h.Counted = h.Counted || !laid && h.Kind != api.Corruption
	}
	return h.Counted
}
