package verify

import (
	"maps"
	"math"
	"slices"

	"dropsight/internal/topology"
)

// choose takes flows across a link whose other sites differ, and can be covered by controls.
// It adds a few whose traces got no answer, in case the link is dead or its switches limit their answers.
func (t *test) choose(d *direction, coverable map[site]float64) {
	candidates, used := t.promising(d), map[site]float64{}
	healthy := slices.DeleteFunc(slices.Clone(candidates), func(f *flow) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(t.sites(f))), func(s site) bool { return s.link != d.link && t.Faulty[s.link] })
	})
	if len(healthy) >= leastFlows {
		candidates = healthy
	}
	perSender := max(2, (leastFlows+len(d.from))/max(len(d.from), 1))
	// Where only the next trace tells parallel cables apart, some of the flows will turn out to take another.
	const mostSpare = 3
	spare := int(min(math.Round(float64(len(candidates))/max(t.likelyAcross(candidates, d), 1)), mostSpare))
	t.takeBest(candidates, spare*wantedFlows, spare*perSender, func(f *flow) (worth float64) {
		const uncovered = 10
		for s := range t.sites(f) {
			worth -= used[s] + uncovered*(1-coverable[s])
		}
		if f.harmed { // a fault may harm only those
			worth += 1e5
		}
		return worth + 1e6*t.chance(f.trace.Route, d.link)
	}, used)

	dark := slices.DeleteFunc(slices.Clone(t.flows), func(f *flow) bool { return f.aim != d || f.answered() || !t.usable(f) })
	t.takeBest(dark, max(mostDark, wantedFlows-len(candidates)), 2, func(*flow) float64 { return 1 }, used)
}

// chooseControls takes flows beside the cable that cross the same other links and switches as those across it.
func (t *test) chooseControls(aimed, beside []*flow) {
	needed, covered := map[site]float64{}, map[site]float64{}
	for _, f := range aimed {
		for s, p := range t.sites(f) {
			needed[s] += p
		}
	}
	t.takeBest(beside, mostControls, 5, func(f *flow) (worth float64) {
		for s, p := range t.sites(f) {
			if needed[s] == 0 {
				continue
			}
			worth += p * math.Sqrt(needed[s]) / ((1 + covered[s]) * (1 + covered[s]))
		}
		return worth
	}, covered)
}

// beside reports whether a flow is known to keep off the cable.
func (t *test) beside(f *flow) bool {
	return t.chance(f.trace.Route, t.directions[0].link)+t.chance(f.trace.Route, t.directions[1].link) == 0
}

// takeBest chooses up to n flows, one by one, as long as any is worth something. It adds their sites to crossed.
func (t *test) takeBest(flows []*flow, n, perSender int, worth func(*flow) float64, crossed map[site]float64) {
	sends := map[topology.DeviceID]int{}
	for range n {
		best, most := -1, 0.0
		for i, f := range flows {
			if f.chosen || sends[t.sender(f)] == perSender {
				continue
			}
			if w := worth(f); w > most+1e-9 {
				best, most = i, w
			}
		}
		if best < 0 {
			return
		}
		flows[best].chosen = true
		sends[t.sender(flows[best])]++
		for s, p := range t.sites(flows[best]) {
			crossed[s] += p
		}
	}
}

func (t *test) chosen() []*flow {
	return slices.DeleteFunc(slices.Clone(t.flows), func(f *flow) bool { return !f.chosen })
}
