package wheel

import (
	"dropsight/internal/agent/sender"
	"dropsight/internal/api"
)

// Limits are what the host can do now.
type Limits struct {
	// Pace is the share of the planned rate to send.
	Pace float64
	// Extra is the most probes/s to send on top of that.
	Extra float64
}

// share is what an own address's planned five-tuples have in common.
type share struct {
	probes     float64 // a second, for one of the mean weight
	meanWeight float64
}

// setRates shares each address's planned probes by weight, and adds what is wanted beyond them as far as it fits.
func (w *Wheel) setRates() {
	paces := make([]api.Pace, len(w.tuples))
	for _, small := range w.plan {
		share := w.shareOf(small)
		for i, t := range w.tuples {
			if t.sendsFor(small) {
				even := share.probes / t.probes
				paces[i] = api.Pace{Rate: float32(even * t.weight / share.meanWeight), Even: float32(even)}
			}
		}
	}
	extras, cost := make([]float64, len(w.tuples)), 0.0
	for i, t := range w.tuples {
		if t.stage == sending {
			extras[i] = max(0, t.wanted()-float64(paces[i].Rate))
			cost += extras[i] * max(t.probes, t.cost)
		}
	}
	granted := 1.0
	if cost > w.limits.Extra {
		granted = w.limits.Extra / cost
	}
	for i, t := range w.tuples {
		paces[i].Rate += float32(granted * extras[i])
		if paces[i].Rate > 0 {
			paces[i].Probes = float32(t.probes)
		}
		if !nearly(paces[i], t.Paces) {
			w.sender.SetPace(t.Flow, paces[i], w.now)
		}
	}
}

func (t *tuple) sendsFor(small sender.SmallWheel) bool {
	return t.planned() && t.stage == sending && t.Tuple.Src == small.Src
}

// shareOf also leaves to the large wheel the probes of the five-tuples that are not yet in use.
func (w *Wheel) shareOf(small sender.SmallWheel) share {
	var used, weights float64
	for _, t := range w.tuples {
		if t.sendsFor(small) {
			used++
			weights += t.weight
		}
	}
	w.sender.SetMapped(small.Src, used/float64(max(len(small.Tuples), 1)))
	return share{w.limits.Pace * small.Probes, weights / max(used, 1)}
}

// nearly reports whether a pace differs so little from the latest that it is not worth the news.
// A new weight for one five-tuple changes the rates of all the others a little.
func nearly(p api.Pace, earlier []api.Pace) bool {
	const tolerance = 0.04
	if len(earlier) == 0 {
		return false
	}
	latest := earlier[len(earlier)-1]
	near := func(a, b float32) bool { return max(a-b, b-a) <= tolerance*a }
	return p.Probes == latest.Probes && near(p.Rate, latest.Rate) && near(p.Even, latest.Even)
}
