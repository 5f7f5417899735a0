package locate

import (
	"slices"

	"dropsight/internal/topology"
)

// deadSwitch returns the switch at an end of link that accounts for e's black hole better than link does:
// it let no trace in meanwhile, and trains that cannot have crossed link were lost on their way through it too.
func (l *Locator) deadSwitch(e *episode, link site) (site, bool) {
	const enough = 8
	longest := e.longestHole()
	if _, hostLink := l.fabric.hostAt(link); hostLink || l.fabric.isSwitch(link) || longest == nil || longest.length() < minLength {
		return 0, false
	}
	lost := filter(l.pools[hole].queue, func(h *hit) bool { return h.pooled && longest.holds(h.At) })
	for _, other := range l.episodes.all {
		lost = append(lost, other.hitsIn(hole, longest.window)...)
	}
	lost, _ = thin(lost, maxTrialHits)
	ends := l.fabric.ends(link)
	i := slices.IndexFunc(ends, func(d topology.DeviceID) bool {
		s := l.fabric.switchSite(d)
		return l.seen.answers[d] && l.sighted(s, longest.widen(-2*grain)) == 0 && len(filter(lost, func(h *hit) bool {
			r := l.evidence(h)
			return r.weight(s) > 0 && r.weight(link) == 0
		})) >= enough
	})
	if i < 0 {
		return 0, false
	}
	return l.fabric.switchSite(ends[i]), true
}

// absorbed moves e's hits into the finding that the switch s has already, if it has one. e is then withdrawn.
func (l *Locator) absorbed(e *episode, s site) bool {
	i := slices.IndexFunc(l.episodes.bySite[s], func(other *episode) bool {
		return other != e && other.named && other.kind == e.kind && other.window().meets(e.window())
	})
	if i < 0 {
		return false
	}
	other := l.episodes.bySite[s][i]
	for _, h := range slices.Clone(e.hits) {
		h.disown()
		other.add(h, l.now)
	}
	e.trains, e.changed = 0, true
	l.episodes.place(e, nil)
	return true
}
