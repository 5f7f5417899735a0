package locate

import (
	"math"
	"slices"
)

// A contest is the outcome of a trial for the site that explains its hits best.
type contest struct {
	leader site
	clues  []clue // the hits that the leader explains better than any other fault does
	rate   float64
	seen   float64          // the share of its probes that had witnesses
	others []run            // the other faults in the best model
	rivals map[site]float64 // by how much the leader beats its closest rivals
	banned []site           // the links that the leader stands for
}

const (
	// Margins are logs of likelihood ratios. A link is named at clearMargin while evidence is still
	// arriving, and at finalMargin once there is no more to wait for.
	clearMargin, finalMargin = 9, 6.5
	tieMargin                = 1
	// loadError is how far the plan's loads may be off. Smaller differences in load tell sites apart only by luck.
	loadError = 0.12
	// coincidence is the log of the odds against a second fault having the start, end and rate of the first.
	coincidence = 4
)

// contest finds the fault behind the hits in focus. It is nil if they need none.
func (t *trial) contest(focus func(*hit) bool) *contest {
	m := t.explain(t.known, func(*candidate) bool { return false })
	for round := 0; ; round++ {
		leader := t.chief(m, focus)
		if leader == nil {
			return nil
		}
		other := t.without(m, leader)
		c := &contest{leader: leader.site, clues: t.clues(m, leader), rate: m.at(leader).rate, rivals: map[site]float64{}}
		c.seen, _ = t.blind.seen(leader.site)
		margin, newcomers := t.margin(m, other, leader, c.clues)
		if margin < -0.01 && round < 3 {
			m = other
			continue
		}
		t.swapRivals(c, m, leader)
		for _, other := range m.others(leader) {
			if !slices.Contains(t.known, other) {
				c.others = append(c.others, run{[]site{other.site}, hitsOf(t.clues(m, other)), m.at(other).rate})
			}
		}
		for _, n := range newcomers {
			c.contend(n.site, margin)
		}
		t.doubtExcess(c, m, leader, margin)
		if t.timed { // a model can give two twins a part of the time each
			t.tie(c, leader.site)
		}
		return c
	}
}

// doubtExcess keeps in the running another of m's faults that all the leader's hits may have crossed.
// The leader is then only an excess over that one, on the word of the loads. Under heavy loss those are least sure.
func (t *trial) doubtExcess(c *contest, m *model, leader *candidate, margin float64) {
	const heavyError = 0.5
	hits := float64(len(leader.hits))
	for _, wider := range m.others(leader) {
		doubt := benefit(wider, leader, hits)
		if dense(hitsOf(c.clues)) {
			doubt += heavyError * hits
		}
		if !slices.Contains(t.known, wider) && overlap(wider.hits, leader.hits) == len(leader.hits) && doubt > max(margin, 0) {
			t.tie(c, wider.site)
		}
	}
}

// tie makes s and its twins suspects.
func (t *trial) tie(c *contest, s site) {
	for _, k := range t.candidates {
		if k.site != c.leader && (k.site == s || t.fabric.twins(s, k.site)) {
			c.contend(k.site, 0)
		}
	}
}

// without finds the best model that does without m's leader, and without the links that nothing can tell from it.
// Adding one fault at a time can miss it, so it starts afresh, from m's other faults,
// with links alone, and from each close rival.
func (t *trial) without(m *model, leader *candidate) *model {
	banned := func(c *candidate) bool { return c == leader || t.fabric.twins(leader.site, c.site) }
	best := t.explain(t.known, banned)
	try := func(other *model) {
		if other.score > best.score {
			best = other
		}
	}
	if len(m.faults) > len(t.known)+1 {
		try(t.explain(m.others(leader), banned))
	}
	if slices.ContainsFunc(best.others(nil), func(c *candidate) bool { return t.fabric.isSwitch(c.site) && !slices.Contains(t.known, c) }) {
		try(t.explain(t.known, func(c *candidate) bool { return banned(c) || t.fabric.isSwitch(c.site) }))
	}
	if len(m.faults) > len(t.known)+1 && t.timed { // two links into a switch can pass for two links out of it
		for _, rival := range t.closest(leader, banned) {
			try(t.explain(append(slices.Clone(t.known), rival), banned))
		}
	}
	return best
}

// closest returns the few links that share most of the leader's hits.
func (t *trial) closest(leader *candidate, banned func(*candidate) bool) []*candidate {
	const few = 4
	shared := func(c *candidate) int { return overlap(c.hits, leader.hits) }
	rivals := filter(t.candidates, func(c *candidate) bool {
		return !banned(c) && !t.fabric.isSwitch(c.site) && 3*shared(c) > len(leader.hits)
	})
	slices.SortStableFunc(rivals, func(a, b *candidate) int { return shared(b) - shared(a) })
	return rivals[:min(len(rivals), few)]
}

// clues returns the hits that the leader explains clearly better than the model's other faults.
// Background hits that crossed it are among them, as nothing tells those from its own.
func (t *trial) clues(m *model, leader *candidate) (clues []clue) {
	f := m.at(leader)
	for j := f.first; j < f.end; j++ {
		h, own := f.hits[j], f.rate*f.weights[j]
		if !t.timed && !t.tried[t.hits[h]] {
			continue
		}
		if own > 2*(m.expected[h]-t.base[h]-own) && (own > t.base[h]/2 || leader.weights[j] >= fair) {
			clues = append(clues, clue{t.hits[h], leader.weights[j], math.Log(m.expected[h] / max(m.expected[h]-own, t.base[h]))})
		}
	}
	return clues
}

// margin is by how much m beats other, which does without the leader, and lists the faults that take its place.
func (t *trial) margin(m, other *model, leader *candidate, clues []clue) (margin float64, newcomers []*candidate) {
	exposure, doubt := 0.0, 0.0
	for _, c := range other.others(nil) {
		if m.at(c) == nil && overlap(c.hits, leader.hits) > 0 {
			newcomers = append(newcomers, c)
			exposure += c.exposure
			doubt += benefit(c, leader, other.at(c).rate*t.probes(other.at(c)))
		}
	}
	if t.fabric.isSwitch(leader.site) && len(newcomers) > 2 {
		// Fitting each of its links alone only soaks up the error in their loads.
		return m.score - other.score + loadError*float64(len(clues)), newcomers
	}
	if extra := len(other.faults) - len(m.faults); extra > 0 && exposure < (1+loadError)*leader.exposure && !t.fabric.isSwitch(leader.site) {
		// Links that between them carry just the leader's traffic would have had to fail at once, and alike.
		doubt -= coincidence * float64(extra)
	}
	return discount(m.score-other.score, doubt, clues, exposure/leader.exposure), newcomers
}

// benefit is what a rival with so many hits would gain on the leader, if all the hosts in doubt had been blind.
func benefit(rival, leader *candidate, hits float64) float64 {
	return hits * max(rival.doubt-leader.doubt, 0)
}

// discount takes from a margin the benefit of the doubt, and what an error in the loads could have put there,
// if the rival has ratio times the leader's.
func discount(margin, doubt float64, clues []clue, ratio float64) float64 {
	if margin <= 0 {
		return margin
	}
	sure := filter(clues, func(c clue) bool { return c.weight >= certain })
	return max(margin-doubt-float64(len(sure))*min(loadError, math.Log(max(ratio, 1))), 0)
}

// swapRivals tries each other site in the leader's place.
func (t *trial) swapRivals(c *contest, m *model, leader *candidate) {
	rest := slices.Clone(m.expected)
	m.at(leader).spread(rest, -1)
	for h := range rest {
		rest[h] = max(rest[h], t.base[h])
	}
	best := t.gain(leader, rest)
	for _, rival := range t.candidates {
		if m.at(rival) != nil || 2*overlap(rival.hits, leader.hits) < len(c.clues) {
			continue
		}
		gain := t.gain(rival, rest)
		c.contend(rival.site, discount(best-leader.penalty-gain+rival.penalty, benefit(rival, leader, float64(len(c.clues))), c.clues, rival.exposure/leader.exposure))
	}
}

func (c *contest) contend(rival site, margin float64) {
	if was, ok := c.rivals[rival]; !ok || margin < was {
		c.rivals[rival] = margin
	}
}

// suspects lists the leader and the rivals that it does not beat by margin, in order.
func (c *contest) suspects(margin float64) []site {
	sites := []site{c.leader}
	for s, by := range c.rivals {
		if by < margin {
			sites = append(sites, s)
		}
	}
	slices.Sort(sites)
	return sites
}

// overlap counts what two sorted lists have in common.
func overlap(a, b []int) (n int) {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] < b[0]:
			a = a[1:]
		case a[0] > b[0]:
			b = b[1:]
		default:
			n, a, b = n+1, a[1:], b[1:]
		}
	}
	return n
}
