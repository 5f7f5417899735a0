package locate

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// enoughLost is how many trains show a black hole on some other link too.
const enoughLost = 8

// deadSwitch returns the switch at an end of link that accounts for e's black hole better than link does:
// it let no trace in meanwhile, and trains that cannot have crossed link were lost on their way through it too.
func (l *Locator) deadSwitch(e *episode, link site) (site, bool) {
	longest := e.longestHole()
	if _, hostLink := l.fabric.hostAt(link); hostLink || l.fabric.isSwitch(link) || longest == nil || longest.length() < minLength {
		return 0, false
	}
	lost := l.lostWhole(longest.window)
	ends := l.fabric.ends(link)
	i := slices.IndexFunc(ends, func(d topology.DeviceID) bool {
		s := l.fabric.switchSite(d)
		from := func(h *hit) bool { return l.fabric.torOf(h.src) == d }
		if l.fabric.level(s) == 0 && len(filter(lost, from)) < enoughLost {
			return false // its hosts' probes got out, so only its uplinks are dead
		}
		return l.seen.answers[d] && l.sighted(s, longest.widen(-2*grain)) == 0 && len(filter(lost, func(h *hit) bool {
			r := l.evidence(h)
			return r.weight(s) > 0 && r.weight(link) == 0 && !l.namedElsewhere(h, d)
		})) >= enoughLost
	})
	if i < 0 {
		return 0, false
	}
	return l.fabric.switchSite(ends[i]), true
}

// namedElsewhere reports whether a finding that does not touch d explains h.
func (l *Locator) namedElsewhere(h *hit, d topology.DeviceID) bool {
	e := h.owner
	return e != nil && e.named && len(e.sites) == 1 && !slices.Contains(l.fabric.ends(e.sites[0]), d)
}

// lostWhole samples the trains that were lost during w, whether a finding has them or not.
func (l *Locator) lostWhole(w window) []*hit {
	lost := filter(l.pools[hole].queue, func(h *hit) bool { return h.pooled && w.holds(h.At) })
	for _, e := range l.episodes.all {
		lost = append(lost, e.hitsIn(hole, w)...)
	}
	lost, _ = thin(lost, maxTrialHits)
	return lost
}

// cableOrToR returns both directions of a host's only cable and its ToR, if s is one of those and a black hole
// during w cannot tell them apart: the host was cut off both ways, and nothing shows how the rest of its rack fared.
func (l *Locator) cableOrToR(s site, w window) []site {
	self, ok := l.fabric.hostAt(s)
	if !ok && (!l.fabric.isSwitch(s) || l.fabric.level(s) > 0) {
		return nil
	}
	tor := l.fabric.ends(s)[0]
	if ok {
		tor = l.fabric.torOf(self)
	}
	whole := l.fabric.switchSite(tor)
	if l.sighted(whole, w.widen(-2*grain)) > 0 {
		return nil
	}
	lost := map[side]int{}
	for _, h := range l.lostWhole(w) {
		lost[side{h.src, true}]++
		lost[side{h.dst, false}]++
	}
	var cut []topology.DeviceID
	for _, down := range l.fabric.Devices[tor].Out {
		if id := l.fabric.Links[down].To; min(lost[side{id, true}], lost[side{id, false}]) >= enoughLost {
			cut = append(cut, id)
		}
	}
	if len(cut) != 1 || ok && cut[0] != self || len(l.fabric.Devices[cut[0]].Out) > 1 ||
		slices.ContainsFunc(l.mates(cut[0], tor), func(h *host) bool { return l.watched(h, w) }) {
		return nil
	}
	host := &l.fabric.Devices[cut[0]]
	return union([]site{site(host.Out[0]), site(host.In[0]), whole}, nil)
}

// watched reports whether h would have reported a black hole during w. A new run cannot count what it never began to receive.
func (l *Locator) watched(h *host, w window) bool {
	return l.hosts.reported(h, w.until, l.now) && h.blindShare(w, false) < 1 && !l.hosts.had(h.name, api.Restarted, window{w.from, l.now})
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

func (l *Locator) sightedAny(sites []site, w window) bool {
	return slices.ContainsFunc(sites, func(s site) bool { return l.sighted(s, w) > 0 })
}
