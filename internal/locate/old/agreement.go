package old

import (
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/old/infer"
	"dropsight/internal/locate/old/loop"
	"dropsight/internal/locate/route"
)

// agreement returns the log of the odds that the traces of a fault's time follow probes, and are not random.
// A five-tuple counts once, however often it was hit, since its trace is the same each time.
func (l *Locator) agreement(w *weighing, v *infer.Verdict) (odds float64) {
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
		chance := func(r route.Route) float64 {
			p, harm := float64(l.fabric.Crosses(v.Site, r)), math.Exp(min(max(t.harm, -surest), surest))
			return 1 - p + p*harm
		}
		ratios[i] = chance(t.route) / chance(t.route.Untraced())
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

// oddsWithStrays adds up the logs of some likelihood ratios, a share of which say nothing.
func oddsWithStrays(ratios []float64, share float64) (odds float64) {
	for _, ratio := range ratios {
		odds += math.Log(share + (1-share)*ratio)
	}
	return odds
}
