package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// continuedBy returns the episode, at v's leader or a site tied with it, that v carries on. It may be nil.
func (l *Locator) continuedBy(c channel, v *verdict) (found *episode) {
	for _, s := range slices.Concat([]site{v.leader}, v.tied) {
		for _, e := range l.episodes.bySite[s] {
			gap := e.gap()
			// Another shortlist, or a lone burst, is too weak a link with a new fault.
			switch {
			case !e.convicted && v.lasting && e.bursts < 2:
				gap = 1500 * time.Millisecond
			case e.named && c == partial && !v.heavy(c) && !l.fabric.onePlace(v.suspects): // a tie must not reopen a finding
				gap = e.quietToClose()
			case e.convicted && !e.named && (e.channel != c || !subset(e.sites, v.suspects)):
				gap = max(time.Second, 10*e.window().length()/time.Duration(max(e.trains, 1)))
			}
			if s != v.leader && c != hole && 10*len(filter(v.clues, func(k clue) bool { return l.evidence(k.hit).weight(s) == 0 })) > len(v.clues) {
				continue // it is only one part of a rival account
			}
			if s != v.leader && e.named && e.fringe(c) && !e.window().widen(time.Second).meets(v.window) {
				continue // a tie must not reopen a finding about another sort of loss
			}
			if e.kind != c.kind() || e.path || v.tooLightFor(e) || !e.window().widen(gap).meets(v.window) || len(v.suspects) > 1 && l.cleared(c, e, v) {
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

// resumedBy returns the finding whose fault v shows to be back, and the clues that are its. That takes
// less evidence than a new finding. Unless it is sure, more evidence could still show a new fault.
func (l *Locator) resumedBy(c channel, v *verdict) (e *episode, clues []clue, sure bool) {
	if v.surplus < -repeatOdds {
		return nil, nil, false
	}
	if e := l.continuedBy(c, v); e != nil && e.convicted {
		if sure := subset(v.suspects, e.sites) && (e.named || len(v.clues) > 4); sure || v.surplus >= 0 {
			return e, v.clues, sure && (v.clear || c != partial || e.state != api.Closed)
		}
	}
	if c == flipped {
		return nil, nil, false
	}
	// Most of a heavy fault's hits are not traced, and those of the agents that report first or last can look like a fault of their own.
	hits := v.hits()
	for _, e := range l.episodes.all {
		near := func(reach time.Duration) bool {
			return slices.ContainsFunc(e.spans, func(sp *span) bool {
				return sp.widen(reach).meets(v.window) && (sp.channel == hole && sp.trains > 0 || sp.perSecond() > heavyPace/3)
			})
		}
		if !e.convicted || e.kind != c.kind() || v.tooLightFor(e) || !near(e.gap()) {
			continue
		}
		sure := near(time.Second)
		own := filter(v.clues, func(k clue) bool { return e.weight(l.evidenceAmong(k.hit, hits)) > 0 || l.strayed(k.hit, e) })
		traced := len(filter(v.clues, func(k clue) bool { return k.traced() }))
		if len(own) > 0 && 10*(len(v.clues)-len(own)) <= traced && (sure || e.named && !l.cleared(c, e, v) && !v.wellTraced() && !l.narrower(v, e) && !v.rulesOut(e) && !e.fringe(c)) {
			return e, own, sure
		}
	}
	return nil, nil, false
}

// tooLightFor reports whether v is scattered loss and e a shortlist for a black hole, which v must not narrow to its own place.
func (v *verdict) tooLightFor(e *episode) bool {
	return !e.named && e.channel == hole && len(v.clues) > 0 && 2*len(filter(v.clues, func(k clue) bool { return k.Harmed == 1 })) > len(v.clues)
}

// narrower reports whether traces put v on a link that carries only a part of the traffic of e's, though its hits crossed both.
func (l *Locator) narrower(v *verdict, e *episode) bool {
	const enough = 8
	_, hostLink := l.fabric.hostAt(v.leader)
	both := filter(v.clues, func(k clue) bool { return k.likely.weight(v.leader) >= certain && e.weight(k.likely) >= certain })
	return !hostLink && len(both) >= enough && !intersect(v.suspects, e.sites)
}

// rulesOut reports whether v stands by itself as a fault in another place than e.
func (v *verdict) rulesOut(e *episode) bool {
	return v.lasting && v.surplus >= 0 && !intersect(v.suspects, e.sites)
}

// wellTraced reports whether the whole route is known for most of v's hits.
func (v *verdict) wellTraced() bool {
	known := filter(v.clues, func(k clue) bool { return !k.severed() && k.located() })
	return 2*len(known) > len(v.clues)
}
