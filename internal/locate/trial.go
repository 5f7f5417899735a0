package locate

import (
	"cmp"
	"math"
	"slices"
)

// A trial explains a set of hits by as few faults as it can, so that each site is compared
// with every other account of its hits: another link, a whole switch, or several faults at once.
type trial struct {
	fabric     *fabric
	hits       []*hit        // in time order
	tried      map[*hit]bool // those of them that no known fault has
	base       []float64
	candidates []*candidate
	known      []*candidate // faults that have findings already: every model has them, at no cost
	blind      *blindness
	limit      float64 // the highest possible rate: every train is hit
}

// A candidate is a site with the hits that it might explain.
type candidate struct {
	site     site
	hits     []int // indexes into the trial's
	weights  []float64
	exposure float64
	penalty  float64
}

// A model is a set of faults.
type model struct {
	faults   []*candidate
	rates    []float64
	expected []float64 // by hit: its rate under the model
	score    float64   // log likelihood, less the penalties
}

const (
	// A fault costs this much log likelihood, for being one of many that might have been.
	// A whole switch is a little less likely than a link.
	linkPenalty, switchPenalty = 8, 10
	maxFaults                  = 14
	maxCandidates              = 400
	// cleanRate stands in for a lower background, so that no single stray hit decides a trial.
	cleanRate = 1e-7
)

// newTrial prepares the hits of w, which are in time order and one in every stride of those there are.
func (l *Locator) newTrial(p *pool, hits []*hit, w window, stride float64) *trial {
	light, heavy := l.neighbours(p.channel, hits, w, stride == 1)
	t := &trial{fabric: l.fabric, hits: withHitsOf(light, p.channel, hits, w), tried: setOf(hits)}
	t.base = slices.Repeat([]float64{max(p.standing[0], cleanRate)}, len(t.hits))
	for _, e := range light {
		t.known = append(t.known, &candidate{exposure: e.exposure(p.channel, w.widen(grain/2))})
	}
	bySite := map[site]*candidate{}
	sent := 0
	for i, h := range t.hits {
		sent += h.Sent
		r := l.evidence(h)
		for _, c := range r {
			if bySite[c.site] == nil {
				bySite[c.site] = &candidate{site: c.site}
				t.candidates = append(t.candidates, bySite[c.site])
			}
			bySite[c.site].add(i, float64(c.weight))
		}
		for k, e := range light {
			if e.spanNear(p.channel, h.window(), grain) != nil || h.owner == e {
				t.known[k].add(i, e.weight(r))
			}
		}
	}
	t.limit = 1.5 * float64(len(t.hits)) / float64(max(sent, 1))

	masked, expected := masked(heavy, p.channel, w), t.fit(t.known).expected
	t.blind = l.blindTo(t.hits, w)
	gains := map[*candidate]float64{}
	for _, c := range t.candidates {
		exposure := l.fabric.exposure(c.site, w)
		c.exposure, c.penalty = max(exposure-masked[c.site], exposure/4)*t.blind.seen(c.site)/stride, l.penalty(c.site, p.channel, w)
		_, gains[c] = t.gain(c, expected, c.exposure)
	}
	t.candidates = slices.DeleteFunc(t.candidates, func(c *candidate) bool { return gains[c] < 1 })
	slices.SortStableFunc(t.candidates, func(a, b *candidate) int { return cmp.Compare(gains[b], gains[a]) })
	t.candidates = t.candidates[:min(len(t.candidates), maxCandidates)]
	l.effort += len(t.hits) * (1 + len(t.candidates)/16)
	return t
}

func (c *candidate) add(hit int, weight float64) {
	if weight > 0 {
		c.hits, c.weights = append(c.hits, hit), append(c.weights, weight)
	}
}

func (l *Locator) penalty(s site, c channel, w window) float64 {
	switch {
	case !l.fabric.isSwitch(s):
		return linkPenalty
	case c == hole && (w.length() < minLength || l.sighted(s, w.widen(-2*grain)) > 0):
		return switchPenalty + linkPenalty + 2 // a cable that fails both ways is likelier than a switch that is not quite dead
	}
	return switchPenalty
}

// gain fits a fault at c to hits that are already expected at the given rates.
func (t *trial) gain(c *candidate, expected []float64, exposure float64) (rate, gain float64) {
	bases := make([]float64, len(c.hits))
	for i, h := range c.hits {
		bases[i] = expected[h]
	}
	return fitRate(c.weights, bases, exposure, t.limit)
}

// fit finds the rates of the given faults by expectation-maximisation.
func (t *trial) fit(faults []*candidate) *model {
	m := &model{faults: faults, rates: make([]float64, len(faults)), expected: make([]float64, len(t.hits))}
	for i, c := range faults {
		m.rates[i] = min(float64(len(c.hits))/c.exposure, t.limit)
	}
	for round, moved := 0, true; ; round++ {
		copy(m.expected, t.base)
		for i, c := range faults {
			for j, h := range c.hits {
				m.expected[h] += m.rates[i] * c.weights[j]
			}
		}
		if !moved || round == 25 {
			break
		}
		moved = false
		for i, c := range faults {
			share := 0.0
			for j, h := range c.hits {
				share += m.rates[i] * c.weights[j] / m.expected[h]
			}
			rate := min(share/c.exposure, t.limit)
			moved = moved || math.Abs(rate-m.rates[i])*c.exposure > 0.05
			m.rates[i] = rate
		}
	}
	for h, rate := range m.expected {
		m.score += math.Log(rate / t.base[h])
	}
	for i, c := range faults {
		m.score -= m.rates[i]*c.exposure + c.penalty
	}
	return m
}

// explain builds the best model that it can find from start, without the banned candidates.
// It adds the most helpful fault until none helps, and then drops those that the others have made idle.
func (t *trial) explain(start []*candidate, banned func(*candidate) bool) *model {
	m := t.fit(start)
	// A candidate gains less as the model grows, so its last gain bounds its next.
	bounds := slices.Repeat([]float64{math.Inf(1)}, len(t.candidates))
	for len(m.faults) < maxFaults+len(t.known) {
		var next *candidate
		best := 0.0
		for i, c := range t.candidates {
			if bounds[i] <= best || banned(c) || slices.Contains(m.faults, c) {
				continue
			}
			_, gain := t.gain(c, m.expected, c.exposure)
			if bounds[i] = gain - c.penalty; bounds[i] > best {
				next, best = c, bounds[i]
			}
		}
		if next == nil {
			break
		}
		m = t.fit(append(slices.Clone(m.faults), next))
	}
	for _, c := range m.faults {
		if slices.Contains(t.known, c) {
			continue
		}
		if fewer := t.fit(m.others(c)); fewer.score > m.score {
			m = fewer
		}
	}
	return m
}

func (m *model) rateOf(c *candidate) float64 { return m.rates[slices.Index(m.faults, c)] }

func (m *model) others(c *candidate) []*candidate {
	return filter(m.faults, func(d *candidate) bool { return d != c })
}

// share is the probability that fault i caused the j'th of its hits.
func (m *model) share(i, j int) float64 {
	c := m.faults[i]
	return m.rates[i] * c.weights[j] / m.expected[c.hits[j]]
}

// chief is the fault that explains most of the hits in focus, or nil.
func (t *trial) chief(m *model, focus func(*hit) bool) (chief *candidate) {
	most := 1.0
	for i, c := range m.faults {
		sum := 0.0
		for j, h := range c.hits {
			if focus(t.hits[h]) {
				sum += m.share(i, j)
			}
		}
		if sum > most && !slices.Contains(t.known, c) {
			chief, most = c, sum
		}
	}
	return chief
}
