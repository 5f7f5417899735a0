package rate

import "math"

// MostSuspects is how many faults one train's harm can be shared among.
const MostSuspects = 4

// A Suspect is a fault that a train may have met.
type Suspect struct {
	Fault  int     // an index of the faults that are given to Share
	Chance float64 // that the train crossed its place, going by its route alone
	Share  float64 // of the train's harm, as Share works it out
}

// A Train stands for Count like trains, which each had Harmed of Sent probes harmed.
type Train struct {
	Count, Sent, Harmed float64
	Suspects            []Suspect
}

// A Fault has the probes that crossed its place in the time of some trains, and a first guess at its rate.
type Fault struct{ Probes, Rate float64 }

// Share divides the harm of trains among the faults on their paths. It fits the faults' rates to do so.
func Share(trains []Train, faults []Fault) {
	const rounds, leastRate = 8, 1e-7
	harmed := make([]float64, len(faults))
	for range rounds {
		clear(harmed)
		for _, t := range trains {
			t.share(faults)
			for _, s := range t.Suspects {
				harmed[s.Fault] += s.Share * t.Harmed * t.Count
			}
		}
		for i := range faults {
			faults[i].Rate = min(max(harmed[i]/max(faults[i].Probes, 1), leastRate), 1)
		}
	}
}

// share weighs each set of suspects that the train may have met by how likely that was to do its harm.
func (t Train) share(faults []Fault) {
	if len(t.Suspects) == 1 {
		t.Suspects[0].Share = 1
		return
	}
	const leastFit = 1e-200
	var shares [MostSuspects]float64
	total := 0.0
	for met := 1; met < 1<<len(t.Suspects); met++ {
		chance, rate := 1.0, 0.0
		for i, s := range t.Suspects {
			if met>>i&1 == 1 {
				chance, rate = chance*s.Chance, rate+faults[s.Fault].Rate
			} else {
				chance *= 1 - s.Chance
			}
		}
		if chance <= 0 {
			continue
		}
		due := rate * t.Sent
		chance *= max(math.Exp(t.Harmed*math.Log(due/t.Harmed)-due+t.Harmed), leastFit)
		total += chance
		for i, s := range t.Suspects {
			shares[i] += float64(met>>i&1) * chance * faults[s.Fault].Rate / rate
		}
	}
	for i := range t.Suspects {
		t.Suspects[i].Share = shares[i] / total
	}
}
