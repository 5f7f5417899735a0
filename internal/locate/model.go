package locate

import (
	"math"
	"slices"
)

// A model is a set of faults.
type model struct {
	faults   []fault
	expected []float64 // by hit: its rate under the model
	score    float64   // log likelihood, less the penalties
}

// A fault is a candidate that drops at one rate, from one of its hits to another.
type fault struct {
	*candidate
	first, end int // of the candidate's hits
	rate       float64
}

const maxFaults = 14

// whole is a fault that lasts through all of c's hits.
func (t *trial) whole(c *candidate) fault {
	f := fault{candidate: c, end: len(c.hits)}
	f.rate = min(float64(len(c.hits))/t.probes(&f), t.limit)
	return f
}

// probes is how many crossed f while it lasted.
func (t *trial) probes(f *fault) float64 {
	if !t.timed || f.first == f.end {
		return f.exposure
	}
	lasted := t.hits[f.hits[f.end-1]].At.Sub(t.hits[f.hits[f.first]].At) + grain
	return f.exposure * min(lasted.Seconds()/t.seconds, 1)
}

// cost is what f takes from a model's score: the probes that it spared and, in a timed trial,
// the luck of starting and ending just there. The faster its hits come, the more luck that takes.
func (t *trial) cost(f *fault) float64 {
	const usualPace = 20 // hits a second
	cost := f.rate * t.probes(f)
	if t.timed {
		cost += 2 * math.Log1p(f.rate*f.exposure/t.seconds/usualPace)
	}
	return cost
}

// spread adds f's rate, times sign, to the rates of its hits.
func (f *fault) spread(expected []float64, sign float64) {
	for j := f.first; j < f.end; j++ {
		expected[f.hits[j]] += sign * f.rate * f.weights[j]
	}
}

// retime gives f the run of its hits that it explains best, when they are otherwise expected at the given rates.
func (t *trial) retime(f *fault, otherwise []float64) {
	f.first, f.end = bestRun(len(f.hits), f.rate*f.exposure/t.seconds, func(j int) (*hit, float64) {
		h := f.hits[j]
		return t.hits[h], f.rate * f.weights[j] / max(otherwise[h], t.base[h])
	})
}

// gain is how much a fault at c, without its penalty, adds to a model that expects the hits at the given rates.
func (t *trial) gain(c *candidate, expected []float64) float64 {
	bases := make([]float64, len(c.hits))
	for j, h := range c.hits {
		bases[j] = expected[h]
	}
	for f, round := t.whole(c), 0; ; round++ {
		rate, gain := fitRate(c.weights[f.first:f.end], bases[f.first:f.end], t.probes(&f), t.limit)
		was := f
		if f.rate = max(rate, f.rate/2); t.timed && round < 3 {
			t.retime(&f, expected)
		}
		if f.first == was.first && f.end == was.end {
			f.rate = rate
			return max(gain+rate*t.probes(&f)-t.cost(&f), 0)
		}
	}
}

// fit finds the rates and times of faults at the given candidates, by expectation-maximisation.
func (t *trial) fit(candidates []*candidate) *model {
	m := &model{faults: make([]fault, len(candidates)), expected: slices.Clone(t.base)}
	for i, c := range candidates {
		m.faults[i] = t.whole(c)
		m.faults[i].spread(m.expected, 1)
	}
	for round, moved := 0, true; moved && round < 25; round++ {
		moved = false
		for i := range m.faults {
			f := &m.faults[i]
			was := *f
			f.spread(m.expected, -1)
			if t.timed {
				t.retime(f, m.expected)
			}
			share := 0.0
			for j := f.first; j < f.end; j++ {
				own, h := f.rate*f.weights[j], f.hits[j]
				share += own / (own + max(m.expected[h], t.base[h]))
			}
			f.rate = min(share/t.probes(f), t.limit)
			f.spread(m.expected, 1)
			moved = moved || f.first != was.first || f.end != was.end || math.Abs(f.rate-was.rate)*t.probes(f) > 0.05
		}
	}
	for h, rate := range m.expected {
		m.expected[h] = max(rate, t.base[h])
		m.score += math.Log(min(m.expected[h], max(t.limit, t.base[h])) / t.base[h]) // a second fault cannot hit a train again
	}
	for i := range m.faults {
		m.score -= t.cost(&m.faults[i]) + m.faults[i].penalty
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
			if bounds[i] <= best || banned(c) || m.at(c) != nil {
				continue
			}
			if bounds[i] = t.gain(c, m.expected) - c.penalty; bounds[i] > best {
				next, best = c, bounds[i]
			}
		}
		if next == nil {
			break
		}
		m = t.fit(append(m.others(nil), next))
	}
	for _, f := range m.faults {
		if slices.Contains(t.known, f.candidate) {
			continue
		}
		if fewer := t.fit(m.others(f.candidate)); fewer.score > m.score {
			m = fewer
		}
	}
	return m
}

// at returns m's fault at c, or nil.
func (m *model) at(c *candidate) *fault {
	if i := slices.IndexFunc(m.faults, func(f fault) bool { return f.candidate == c }); i >= 0 {
		return &m.faults[i]
	}
	return nil
}

// others lists the candidates of m's faults, but for c.
func (m *model) others(c *candidate) (others []*candidate) {
	for _, f := range m.faults {
		if f.candidate != c {
			others = append(others, f.candidate)
		}
	}
	return others
}

// chief is the new fault that explains most of the hits in focus, or nil.
func (t *trial) chief(m *model, focus func(*hit) bool) (chief *candidate) {
	most := 1.0
	for _, f := range m.faults {
		sum := 0.0
		for j := f.first; j < f.end; j++ {
			if h := f.hits[j]; focus(t.hits[h]) {
				sum += f.rate * f.weights[j] / m.expected[h]
			}
		}
		if sum > most && !slices.Contains(t.known, f.candidate) {
			chief, most = f.candidate, sum
		}
	}
	return chief
}
