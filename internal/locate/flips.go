package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// Every flip must be in exactly one finding, even if it is the only one. So a flip that no convicted fault
// explains is lodged with a finding for the time being. It stays in the pool, and moves if a port is convicted of it.

// lodge finds h, a flip with route r, a finding.
func (l *Locator) lodge(h *hit, r route) {
	e := l.lodging(h, r)
	switch {
	case e == nil && h.tallied:
		l.pools[flipped].remove(h) // it cannot move, as we do not know whose counts hold it
		return
	case e == nil:
		e = l.episodes.open(api.Corruption, l.now)
		e.path = true
		l.episodes.place(e, l.pathOf(r))
	case e.path && !h.tallied:
		l.episodes.place(e, filter(e.sites, func(s site) bool { return r.weight(s) > 0 }))
	}
	if e.path {
		e.stretchTo(h)
	}
	e.add(h, l.now)
}

func (l *Locator) lodging(h *hit, r route) *episode {
	var possible route
	if h.mapped {
		possible = l.fabric.routeOf(h.Tuple, nil)
	}
	if h.tallied {
		return l.formerLodging(h, possible)
	}
	var found *episode
	for _, e := range slices.Backward(l.episodes.all) {
		switch {
		case e.kind != api.Corruption || e.state == api.Withdrawn:
		case !e.resembles(h):
		case e.path && e.window().widen(closeAfter).holds(h.At) && (e.weight(r) > 0 || len(e.sites) == 0 && !h.mapped):
			if found == nil {
				found = e
			}
		case e.convicted && e.window().widen(spanSlack).meets(h.window()) && (e.weight(possible) > 0 || h.Mixed):
			return e // routes may have moved before it was traced
		}
	}
	return found
}

// formerLodging returns the path finding in which a former leader counted h, or nil if that is not sure.
// A finding lists only some of its five-tuples. The others are its own too, if no other finding could hold them.
func (l *Locator) formerLodging(h *hit, possible route) *episode {
	holders := filter(l.episodes.all, func(e *episode) bool {
		return e.kind == api.Corruption && e.state != api.Withdrawn && e.before != nil && e.window().holds(h.At) &&
			e.resembles(h) && (e.weight(possible) > 0 || !h.mapped || h.Mixed)
	})
	for _, e := range holders {
		if e.path && (slices.Contains(e.before.Tuples, h.Tuple) || len(holders) == 1) {
			return e
		}
	}
	return nil
}

// pathOf lists the links of r, in order of their ids.
func (l *Locator) pathOf(r route) (links []site) {
	for _, c := range r {
		if !l.fabric.isSwitch(c.site) {
			links = append(links, c.site)
		}
	}
	slices.Sort(links)
	return links
}

// stretchTo makes the one span of an episode without a rate cover h.
func (e *episode) stretchTo(h *hit) {
	if len(e.spans) == 0 {
		e.spans = []*span{{window: h.window(), channel: h.channel}}
	}
	e.spans[0].window = e.spans[0].join(h.window())
}

// pathFindingOf returns the oldest path finding that holds only flips which v explains, ready to become v's. It may be nil.
func pathFindingOf(v *verdict) *episode {
	for _, c := range v.clues {
		if e := c.owner; e != nil && e.path && slices.Contains(e.sites, v.leader) {
			e.path, e.spans = false, nil
			return e
		}
	}
	return nil
}

// alike returns a test for the flip that most of hits have, or nil if there is none.
// A fault tends to flip the same bit, so the other hits are probably other faults'.
func alike(hits []*hit) func(*hit) bool {
	if len(hits) == 0 || hits[0].channel != flipped {
		return nil
	}
	bitOf := func(f api.Flip) api.Flip { return api.Flip{Layer: f.Layer, Offset: f.Offset, Bit: f.Bit} }
	counts := map[api.Flip]int{}
	for _, h := range hits {
		bit := bitOf(h.Flips[0])
		if counts[bit]++; 2*counts[bit] > len(hits) {
			return func(h *hit) bool {
				return slices.ContainsFunc(h.Flips, func(f api.Flip) bool { return bitOf(f) == bit })
			}
		}
	}
	return nil
}

// flipsNeeded is how many hits convict v's leader. Flips of different bits may well be different ports'.
func (l *Locator) flipsNeeded(v *verdict) int {
	switch {
	case alike(v.hits()) != nil:
		return 4
	case l.fabric.isSwitch(v.leader):
		return 50
	}
	return 10
}

// pathDelay is how long a path finding waits to be published, in case more flips name a port.
const pathDelay = 1500 * time.Millisecond
