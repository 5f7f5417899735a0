package locate

import (
	"slices"
	"time"
)

// continuedBy returns the episode, at v's leader or a site tied with it, that v carries on. It may be nil.
func (l *Locator) continuedBy(c channel, v *verdict) (found *episode) {
	const soon = 3 * time.Second
	for _, s := range slices.Concat([]site{v.leader}, v.tied) {
		for _, e := range l.episodes.bySite[s] {
			gap := e.gap()
			// A shortlist of another sort of harm, or an old burst, is too weak a link with a new fault.
			if e.convicted && !e.named && e.channel != c || !e.convicted && v.lasting {
				gap = soon
			}
			if e.kind != c.kind() || e.path || !e.window().widen(gap).meets(v.window) || len(v.suspects) > 1 && l.cleared(c, e, v) {
				continue
			}
			if found == nil || e.convicted && !found.convicted {
				found = e
			}
		}
	}
	return found
}

// cleared reports whether v is a black hole during which traces got through all of e's sites.
func (l *Locator) cleared(c channel, e *episode, v *verdict) bool {
	return c == hole && e.spanNear(hole, v.window, spanSlack) == nil &&
		!slices.ContainsFunc(e.sites, func(s site) bool { return l.sighted(s, v.widen(-grain)) == 0 })
}

// resumedBy returns the finding whose fault v shows to be back, and the clues that are its.
// That takes less evidence than a new finding. complete says that v has all that is worth waiting for.
func (l *Locator) resumedBy(c channel, v *verdict, complete bool) (*episode, []clue) {
	if v.surplus < -repeatOdds {
		return nil, nil
	}
	if e := l.continuedBy(c, v); e != nil && e.convicted {
		within := !slices.ContainsFunc(v.suspects, func(s site) bool { return !slices.Contains(e.sites, s) })
		if within || complete && v.surplus >= 0 {
			return e, v.clues
		}
	}
	// The stragglers of a fault, from whichever agents reported first or last, can look like a fault of their own.
	for _, e := range l.episodes.all {
		reach := time.Second
		if c == hole && complete && e.named && !l.cleared(c, e, v) {
			reach = e.gap()
		}
		if !e.convicted || e.kind != c.kind() || c == flipped || !slices.ContainsFunc(e.spans, func(sp *span) bool { return sp.widen(reach).meets(v.window) }) {
			continue
		}
		own := filter(v.clues, func(k clue) bool { return e.weight(l.evidence(k.hit)) > 0 })
		traced := len(filter(v.clues, func(k clue) bool { return k.traced() }))
		if 10*(len(v.clues)-len(own)) <= traced && len(own) > 0 {
			return e, own
		}
	}
	return nil, nil
}
