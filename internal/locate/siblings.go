package locate

import (
	"slices"

	"dropsight/internal/api"
)

// Few of a heavy fault's hits are traced, so its finding also takes those of a second fault in the same cut.
// If that one lets some probes through, its traces bring it out. If it does not, judgeCuts finds it.

// releaseStrays gives up the hits that were traced past e while its harm went on. They are another fault's.
func (l *Locator) releaseStrays(e *episode) {
	if !e.convicted || len(e.sites) == 0 || l.now.Sub(e.grew) > retry || e.spanNear(hole, e.window(), 0) == nil {
		return
	}
	// A train that was lost whole may have met a link that was withdrawn since. If it was traced at once, few can have.
	prompt := func(h *hit) bool {
		return h.severed() && h.mapped && h.traced() && h.Path.At.Sub(h.At) < minLength && outlasted(h, e.hits)
	}
	for _, h := range filter(e.hits, func(h *hit) bool { return !h.firm && (firmAmong(h, e.hits) || prompt(h)) }) {
		h.firm = true
		if r := l.evidence(h); e.weight(r) == 0 && h.movable() {
			h.disown()
			l.admit(h, r)
		}
	}
}

// wentOn reports whether s's cut went on losing trains after w much as it did during w. Senders soon run out of traces,
// so the few hits that can be told from a sibling's come in a bunch at the start, which is no burst.
func (l *Locator) wentOn(s site, w window) bool {
	c := l.cuts.of[s]
	if c == nil {
		return false
	}
	after := window{w.until.Add(grain), w.until.Add(grain + minLength)}
	lost := newChart(c.lost, w.join(after))
	return lost.perSecond(after) > 0.6*max(lost.perSecond(w), l.fabric.load(s, w.until))
}

// movable is false for a hit that a former leader has counted in its finding.
func (h *hit) movable() bool {
	return h.owner == nil || h.owner.before == nil || h.seq > h.owner.before.Through
}

// siblings returns e, and the other findings that name a link of its cut for heavy loss at the same time.
func (l *Locator) siblings(e *episode) []*episode {
	heavy := func(e *episode) bool {
		return e.named && e.kind == api.Loss && e.trains > 0 && e.harmed >= heavyLoss*e.trains
	}
	if !heavy(e) || l.cuts.of[e.sites[0]] == nil {
		return []*episode{e}
	}
	all := []*episode{e}
	for _, s := range l.cuts.of[e.sites[0]].links {
		all = append(all, filter(l.episodes.bySite[s], func(other *episode) bool {
			return other != e && heavy(other) && other.window().meets(e.window())
		})...)
	}
	return all
}

// tracedOver returns some of the siblings' hits that were traced over s. Any other may have been lost on another of their links.
// No trace crosses a dead link that leads away from the hosts, so it has none until it is back.
func tracedOver(s site, siblings []*episode) (traced []*hit) {
	for _, e := range siblings {
		traced = append(traced, filter(e.hits, func(h *hit) bool { return h.traced() && h.likely.weight(s) >= certain })...)
	}
	return traced[:min(len(traced), keptFirst)]
}

// fringe reports whether v may be only the heaviest trains of known faults that drop nearly half of all probes.
// Those of several siblings fit none of them, and are too seldom traced to tell them from a link that they share.
func (l *Locator) fringe(c channel, v *verdict) bool {
	const enough, nearlyHalf = 16, 0.35
	if c != hole || !leaks(v.all) || len(filter(v.all, (*hit).located)) >= enough {
		return false
	}
	return slices.ContainsFunc(l.episodes.all, func(e *episode) bool {
		return e.named && e.trainLoss() > nearlyHalf && e.spanNear(partial, v.window, 0) != nil && len(l.siblings(e)) > 1 &&
			10*len(filter(v.all, func(h *hit) bool { return e.weight(l.fabric.routeOf(h.Tuple, nil)) == 0 })) <= len(v.all)
	})
}
