package locate

import "slices"

// Several links that lose alike, and between them carry all the traffic of one site, are that site's fault.
// A rate for each always fits better, because their reports do not come in step and their switches answer unevenly.

// outcome is the contest for the hits in focus, held again without such links if it is won by one.
func (t *trial) outcome(focus func(*hit) bool) *contest {
	c := t.contest(focus)
	if c == nil || t.timed || t.fabric.isSwitch(c.leader) || len(c.others) == 0 {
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
	if !t.within(c.leader, k.site) {
		return nil
	}
	explained := map[*hit]bool{}
	for _, h := range k.hits {
		explained[t.hits[h]] = true
	}
	leader, exposure := run{[]site{c.leader}, hitsOf(c.clues), c.rate}, 0.0
	for _, r := range append([]run{leader}, c.others...) {
		i := slices.IndexFunc(t.candidates, func(part *candidate) bool { return part.site == r.sites[0] })
		if i >= 0 && t.candidates[i] != k && !t.fabric.isSwitch(r.sites[0]) && alike*min(r.rate, c.rate) > max(r.rate, c.rate) &&
			t.within(r.sites[0], k.site) && 20*len(filter(r.hits, func(h *hit) bool { return !explained[h] })) <= len(r.hits) {
			parts, exposure = append(parts, r.sites[0]), exposure+t.candidates[i].exposure
		}
	}
	switch {
	case len(parts) < 2 || parts[0] != c.leader || exposure < most*k.exposure:
		return nil
	case !t.fabric.isSwitch(k.site):
		return parts
	case len(parts) == 2 && parts[1] == site(t.fabric.Links[c.leader].Reverse) && leader.hits[0].channel == hole && passShare(leader.hits) == 0:
		return nil // a cable that is down is far more common than a dead switch
	}
	for _, link := range t.fabric.links(k.site) {
		parts = append(parts, site(link))
	}
	return parts
}

// within reports whether link touches the switch s, or meets the link s end to end.
func (t *trial) within(link, s site) bool {
	ends, own := t.fabric.ends(s), t.fabric.ends(link)
	if t.fabric.isSwitch(s) {
		return slices.Contains(own, ends[0])
	}
	return own[0] == ends[1] || own[1] == ends[0]
}

// ban strikes sites from t's candidates, and returns t.
func (t *trial) ban(sites []site) *trial {
	t.candidates = filter(t.candidates, func(k *candidate) bool { return !slices.Contains(sites, k.site) })
	return t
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
