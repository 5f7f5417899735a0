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
	hits       []*hit // in time order
	base       []float64
	candidates []*candidate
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

// newTrial prepares hits, which are in time order and one in every stride of those there are.
func (l *Locator) newTrial(p *pool, hits []*hit, w window, stride float64) *trial {
	t := &trial{fabric: l.fabric, hits: hits, base: make([]float64, len(hits))}
	bySite := map[site]*candidate{}
	sent := 0
	for i, h := range hits {
		sent += h.Sent
		t.base[i] = max(p.standing[0], cleanRate)
		for _, c := range l.evidence(h) {
			cand := bySite[c.site]
			if cand == nil {
				cand = &candidate{site: c.site}
				bySite[c.site] = cand
				t.candidates = append(t.candidates, cand)
			}
			cand.hits, cand.weights = append(cand.hits, i), append(cand.weights, float64(c.weight))
		}
	}
	t.limit = 1.5 * float64(len(hits)) / float64(max(sent, 1))
	gains := map[*candidate]float64{}
	masked := l.masked(p.channel, w, hits[0].owner)
	for _, c := range t.candidates {
		exposure := l.fabric.exposure(c.site, w)
		c.exposure, c.penalty = max(exposure-masked[c.site], exposure/4)/stride, linkPenalty
		if l.fabric.isSwitch(c.site) {
			c.penalty = switchPenalty
			if p.channel == hole && (w.length() < minLength || l.sighted(c.site, w.widen(-2*grain)) > 0) {
				c.penalty += linkPenalty + 2 // a cable that fails both ways is likelier than a switch that is not quite dead
			}
		}
		_, gains[c] = t.gain(c, t.base, c.exposure)
	}
	slices.SortStableFunc(t.candidates, func(a, b *candidate) int { return cmp.Compare(gains[b], gains[a]) })
	t.candidates = t.candidates[:min(len(t.candidates), maxCandidates)]
	l.effort += len(hits) * (1 + len(t.candidates)/16)
	return t
}

// masked estimates the probes through each site, during w, that also crossed a known fault.
// Their hits go to that fault and never reach a trial, so they do not show the site to be healthy.
func (l *Locator) masked(c channel, w window, tried *episode) map[site]float64 {
	probes := map[site]float64{}
	for _, e := range l.episodes.all {
		if !e.convicted || e == tried {
			continue
		}
		through := 0.0
		for _, sp := range e.spans {
			if sp.channel == c && sp.meets(w) {
				through += sp.load * window{max(sp.from, w.from), min(sp.until, w.until)}.length().Seconds()
			}
		}
		if through == 0 {
			continue
		}
		sample := filter(e.latest(), func(h *hit) bool { return h.traced() || h.exact })
		sample = sample[max(len(sample)-200, 0):]
		for _, h := range sample {
			for _, cr := range h.likely {
				probes[cr.site] += through * float64(cr.weight) / float64(len(sample))
			}
		}
	}
	return probes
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
	for len(m.faults) < maxFaults {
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
		if fewer := t.fit(m.others(c)); fewer.score > m.score {
			m = fewer
		}
	}
	return m
}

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
		if sum > most {
			chief, most = c, sum
		}
	}
	return chief
}
