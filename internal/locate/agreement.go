package locate

import (
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// agreement returns the log of the odds that the traces of a fault's time follow probes, and are not random.
// A five-tuple counts once, however often it was hit, since its trace is the same each time.
func (l *Locator) agreement(w *weighing, v *infer.Verdict) float64 {
	return l.agreementOver(w, v, func(r route.Route) float32 { return l.fabric.Crosses(v.Site, r.Untraced()) })
}

// agreementOver is agreement, where otherwise gives the chance that a route crosses the site if its trace is random.
func (l *Locator) agreementOver(w *weighing, v *infer.Verdict, otherwise func(route.Route) float32) (odds float64) {
	type tuple struct {
		route route.Route
		harm  float64 // the log of the odds that its probes cross the site, from their harm alone
	}
	var tuples []tuple
	index := map[api.Tuple]int{}
	for _, h := range w.During(v.Hull()) { // all of them, since which a finding has taken depends on their traces
		if !h.Mapped() || h.Count() > 1 || !slices.ContainsFunc(v.On, func(on interval.Interval) bool { return on.Holds(h.At) }) {
			continue
		}
		i, seen := index[h.Tuple]
		if !seen {
			i, index[h.Tuple], tuples = len(tuples), len(tuples), append(tuples, tuple{route: h.Taken()})
		}
		tuples[i].harm += math.Log1p(v.Rate[h.Class()]/w.Baseline(h)) - v.Total()*float64(h.FollowUp)/l.meter.TrainLength(h.Route.Src)
	}
	const surest = 7 // a trace can stray
	ratios := make([]float64, len(tuples))
	for i, t := range tuples {
		chance := func(crosses float32) float64 {
			p, harm := float64(crosses), math.Exp(min(max(t.harm, -surest), surest))
			return 1 - p + p*harm
		}
		ratios[i] = chance(l.fabric.Crosses(v.Site, t.route)) / chance(otherwise(t.route))
	}
	// Some of the five-tuples may be another fault's, or have moved. Random traces gain nothing by that allowance but a choice of shares.
	shares := [...]float64{0.05, 0.3, 0.7}
	odds = oddsWithStrays(ratios, 0)
	for _, share := range shares {
		if allowing := oddsWithStrays(ratios, share) - math.Log(float64(len(shares))); allowing >= loop.FollowFrom {
			odds = max(odds, allowing)
		}
	}
	return odds
}

// jointAgreement is agreement for the faults of a crowd together. Each has too few of the hits on its paths to tell.
func (l *Locator) jointAgreement(w *weighing, verdicts []infer.Verdict) float64 {
	const mostHits, strays = 8000, 0.05
	faults := slices.DeleteFunc(slices.Clone(verdicts), func(v infer.Verdict) bool { return !v.Stands })
	if len(faults) == 0 {
		return 0
	}
	during := faults[0].Hull()
	for i := range faults {
		during = during.Join(faults[i].Hull())
	}
	seen := map[api.Tuple]bool{}
	hits := slices.DeleteFunc(w.During(during), func(h *pool.Hit) bool {
		again := seen[h.Tuple]
		seen[h.Tuple] = true
		return again || !h.Mapped() || !h.Taken().Traced()
	})
	var ratios []float64
	for _, h := range pool.Spread(hits, mostHits) {
		chance := func(r route.Route) float64 {
			sum := w.Baseline(h)
			for i := range faults {
				sum += faults[i].Rate[h.Class()] * float64(l.fabric.Crosses(faults[i].Site, r))
			}
			return sum
		}
		ratios = append(ratios, chance(h.Taken())/chance(h.Taken().Untraced()))
	}
	// Traces have chosen each site and its rate.
	return oddsWithStrays(ratios, strays) - 2*picked*float64(len(faults))
}

// oddsWithStrays adds up the logs of some likelihood ratios, a share of which say nothing.
func oddsWithStrays(ratios []float64, share float64) (odds float64) {
	for _, ratio := range ratios {
		odds += math.Log(share + (1-share)*ratio)
	}
	return odds
}
