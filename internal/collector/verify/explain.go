package verify

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// The scores are log likelihoods.
const (
	// penalty is what each cause must earn. Chance gives one site in some thousands as much.
	penalty = 8
	// margin is how much better the harm must be explained with the link than without.
	margin = 4
	// A rate that scores boundDrop below the best is the 95% bound. With no harm it is 3 over the probes.
	boundDrop = 3

	mostCauses = 6
	iterations = 150
)

// sample is the harm on one five-tuple, taken as a Poisson count. Its rate is a baseline, plus that of each cause on its path.
type sample struct {
	sites         map[site]float64
	probes, count float64
}

// explanation is a set of causes, with the rates that fit the samples best.
type explanation struct {
	causes []site
	rates  []float64 // of the causes, and then the baseline
	score  float64   // less the penalties
}

// fit finds the rates by expectation-maximisation. If held is not negative, the first cause's rate stays at that.
func fit(samples []sample, causes []site, held float64) explanation {
	n := len(causes)
	weights, exposure, total := make([][]float64, len(samples)), make([]float64, n+1), 0.0
	for i, s := range samples {
		for _, c := range causes {
			weights[i] = append(weights[i], s.probes*s.sites[c])
		}
		weights[i], total = append(weights[i], s.probes), total+s.count
		for j, w := range weights[i] {
			exposure[j] += w
		}
	}
	e := explanation{causes: causes, rates: slices.Repeat([]float64{total / exposure[n]}, n+1)}
	blamed := make([]float64, n+1)
	for range iterations {
		if held >= 0 {
			e.rates[0] = held
		}
		clear(blamed)
		e.score = -penalty * float64(n)
		for i, s := range samples {
			mean := 0.0
			for j, w := range weights[i] {
				mean += w * e.rates[j]
			}
			if e.score -= mean; s.count > 0 {
				e.score += s.count * math.Log(mean)
				for j, w := range weights[i] {
					blamed[j] += s.count * w * e.rates[j] / mean
				}
			}
		}
		for j := range e.rates {
			e.rates[j] = blamed[j] / max(exposure[j], 1)
		}
	}
	return e
}

// explain adds rivals to the given causes, the best first, for as long as one earns its penalty.
func explain(samples []sample, given, rivals []site) explanation {
	best := fit(samples, given, -1)
	for len(best.causes) < mostCauses {
		next := best
		for _, rival := range rivals {
			if e := fit(samples, append(slices.Clip(best.causes), rival), -1); e.score > next.score+1e-6 {
				next = e
			}
		}
		if len(next.causes) == len(best.causes) {
			break
		}
		best = next
	}
	return best
}

// harmedSites returns the sites that some harmed sample crosses, in a fixed order.
func harmedSites(samples []sample) []site {
	sites := map[site]float64{}
	for _, s := range samples {
		if s.count > 0 {
			maps.Copy(sites, s.sites)
		}
	}
	return slices.SortedFunc(maps.Keys(sites), func(a, b site) int { return cmp.Or(cmp.Compare(a.device, b.device), cmp.Compare(a.link, b.link)) })
}

// bound returns the highest rate at a site that the samples allow, whatever the rates of the other causes.
func bound(samples []sample, at site, others []site) float64 {
	causes := append([]site{at}, others...)
	best := fit(samples, causes, -1)
	low, high := max(best.rates[0], 1e-9), 1.0
	for range 24 {
		if mid := math.Sqrt(low * high); fit(samples, causes, mid).score > best.score-boundDrop {
			low = mid
		} else {
			high = mid
		}
	}
	return high
}
