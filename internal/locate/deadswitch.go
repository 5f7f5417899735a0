package locate

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// enoughLost is how many trains show a black hole on some other link too.
const enoughLost = 8

// deadSwitch returns the switch that all the suspects touch, if it accounts for e's black hole better than they do:
// it let no trace in meanwhile, and trains that cannot have crossed them were lost on their way through it too.
func (l *Locator) deadSwitch(e *episode, suspects []site) (site, bool) {
	longest := e.longestHole()
	links := filter(suspects, func(s site) bool { return !l.fabric.isSwitch(s) })
	if len(links) == 0 || longest == nil || longest.length() < minLength ||
		passShare(e.hitsIn(hole, longest.window)) > 0 { // trains with survivors start no surveys, so nothing need have been seen
		return 0, false
	}
	during := longest.widen(-2 * grain)
	for _, d := range l.fabric.ends(links[0]) {
		s := l.fabric.switchSite(d)
		apart := func(other site) bool {
			_, hostLink := l.fabric.hostAt(other)
			return hostLink || !slices.Contains(l.fabric.ends(other), d)
		}
		if l.sighted(s, during) == 0 && !slices.ContainsFunc(suspects, apart) && l.lostBeside(d, links, longest.window) {
			return s, true
		}
	}
	return 0, false
}

// lostBeside reports whether d lost trains during w that some links of it do not account for, nor their cables.
func (l *Locator) lostBeside(d topology.DeviceID, links []site, w window) bool {
	whole := l.fabric.switchSite(d)
	var cables []site
	for _, s := range links {
		cables = append(cables, s, site(l.fabric.Links[s].Reverse))
	}
	var fromRack, offLinks, offCables int
	for _, h := range l.lostWhole(w) {
		if l.fabric.torOf(h.src) == d {
			fromRack++
		}
		r := l.evidence(h)
		crossed := func(s site) bool { return r.weight(s) > 0 }
		if crossed(whole) && !slices.ContainsFunc(links, crossed) && !l.namedElsewhere(h, d) {
			if offLinks++; !slices.ContainsFunc(cables, crossed) {
				offCables++
			}
		}
	}
	if l.fabric.level(whole) == 0 { // if its hosts' probes got out, only its uplinks are dead
		return min(fromRack, offLinks) >= enoughLost
	}
	// Cables that are down both ways may lose the same trains. Then traces must have been missed on its other ports.
	return offCables >= enoughLost || offLinks >= enoughLost && l.shunned(d, cables, w.widen(-2*grain))
}

// shunned reports whether no trace got into d during w, though several should have by other links than these.
func (l *Locator) shunned(d topology.DeviceID, besides []site, w window) bool {
	dark := 0.0
	for _, in := range l.fabric.Devices[d].In {
		if !slices.Contains(besides, site(in)) {
			dark += l.darkness(site(in), l.cuts.linksWith(site(in)), w, 0)
		}
	}
	return dark > litMargin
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
