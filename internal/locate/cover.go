package locate

import "slices"

// Several links that lose alike, and between them carry all the traffic of one site, are that site's fault.
// A rate for each always fits better, because their reports do not come in step and their switches answer unevenly.

// outcome is the contest for the hits in focus, held again without such links if it is won by one.
func (t *trial) outcome(focus func(*hit) bool) *contest {
	c := t.contest(focus)
	if c == nil || len(c.clues) == 0 || t.timed || t.fabric.isSwitch(c.leader) || len(c.others) == 0 {
		return c
	}
	for _, k := range t.candidates {
		parts := t.partsOf(k, c)
		if parts == nil {
			continue
		}
		if again := t.ban(parts).contest(focus); again != nil && slices.Contains(again.suspects(tieMargin), k.site) {
			again.banned = parts
			return again
		}
		c.contend(k.site, 0)
		break
	}
	return c
}

// partsOf returns the sites that k stands for, if c's leader is one of several links that make up k. Otherwise it is nil.
func (t *trial) partsOf(k *candidate, c *contest) (parts []site) {
	const most, alike = 0.85, 4
	exposure := 0.0
	for _, r := range append([]run{{[]site{c.leader}, nil, c.rate}}, c.others...) {
		i := slices.IndexFunc(t.candidates, func(part *candidate) bool { return part.site == r.sites[0] })
		if i >= 0 && !t.fabric.isSwitch(r.sites[0]) && alike*min(r.rate, c.rate) > max(r.rate, c.rate) && k.contains(t.candidates[i]) {
			parts, exposure = append(parts, r.sites[0]), exposure+t.candidates[i].exposure
		} else if len(parts) == 0 {
			return nil
		}
	}
	switch {
	case len(parts) < 2 || exposure < most*k.exposure:
		return nil
	case !t.fabric.isSwitch(k.site):
		return parts
	case len(parts) == 2 && parts[1] == site(t.fabric.Links[c.leader].Reverse) && c.clues[0].channel == hole && passShare(hitsOf(c.clues)) == 0:
		return nil // a cable that is down is far more common than a dead switch
	}
	for _, link := range t.fabric.links(k.site) {
		parts = append(parts, site(link))
	}
	return parts
}

// contains reports whether c carries more than part does, and explains nearly all of its hits at least as well.
func (c *candidate) contains(part *candidate) bool {
	if c.exposure < (1+loadError)*part.exposure {
		return false
	}
	shared, all := 0.0, 0.0
	for j, h := range part.hits {
		if i, ok := slices.BinarySearch(c.hits, h); ok {
			shared += min(c.weights[i], part.weights[j])
		}
		all += part.weights[j]
	}
	return shared > 0.95*all
}

// ban strikes sites from t's candidates, and returns t.
func (t *trial) ban(sites []site) *trial {
	t.candidates = filter(t.candidates, func(k *candidate) bool { return !slices.Contains(sites, k.site) })
	return t
}

// doubtListed keeps a switch in the running against one of its links, if the switch is already a suspect for heavy loss during w.
// The two directions through a faulty switch may be reported seconds apart.
func (l *Locator) doubtListed(c *contest, w window) (doubted []site) {
	const many = 32
	if len(c.clues) < many || l.fabric.isSwitch(c.leader) {
		return nil
	}
	for _, d := range l.fabric.ends(c.leader) {
		whole := l.fabric.switchSite(d)
		if slices.ContainsFunc(l.episodes.bySite[whole], func(e *episode) bool {
			sp := e.spanNear(c.clues[0].channel, w, 0)
			return e.convicted && !e.named && !slices.Contains(e.sites, c.leader) && sp != nil && sp.perSecond() > heavyPace
		}) {
			c.contend(whole, 0)
			doubted = append(doubted, whole)
		}
	}
	return doubted
}

// skewedByWarnings reports whether v splits heavy loss among several places on the word of warnings.
// A receiver warns of only so many hits, so those on the way to a few receivers seem to stop early.
func (v *verdict) skewedByWarnings() bool {
	heavy := func(hits []*hit) bool {
		return 2*len(filter(hits, func(h *hit) bool { return h.Harmed >= heavyLoss })) > len(hits)
	}
	warned := func(hits []*hit) bool { return slices.ContainsFunc(hits, func(h *hit) bool { return h.warning }) }
	return heavy(v.all) && slices.ContainsFunc(v.others, func(r run) bool { return heavy(r.hits) && (warned(v.all) || warned(r.hits)) })
}
