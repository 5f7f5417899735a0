package survey

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// A Count is what a test lost on one five-tuple in one round.
type Count struct {
	Route         route.Route
	During        interval.Interval
	Trains, Short float64
	Baseline      float64 // for each train
}

// Counted files a count.
func (b *Book) Counted(c Count) {
	const keptFor, most = 15 * time.Second, 8192
	for len(b.counts) > 0 && (len(b.counts) == most || c.During.From.Sub(b.counts[0].During.From) > keptFor) {
		b.counts = b.counts[1:]
	}
	b.counts = append(b.counts, c)
}

// Clears reports whether tests sent so much across a site while a fault was on, and lost so little, that the fault is not there.
// It is thought to be at another place, and to harm that share of its trains. One that is not faint may spare whole five-tuples.
func (b *Book) Clears(site, place route.Site, rate float64, on ...interval.Interval) bool {
	const faint, low, sure = 0.1, 0.7, 8 // the rate may be low by that factor
	if rate > faint || site.Scope.By != route.All {
		return false
	}
	var short, due float64
	for _, c := range b.counts {
		during := func(v interval.Interval) bool { return v.Holds(c.During.From) && v.Holds(c.During.Until) }
		// A count that is far higher is another fault's.
		if slices.ContainsFunc(on, during) && c.Short < 2*faint*c.Trains+sure/2 && b.fabric.Crosses(site, c.Route) >= route.Certain && b.fabric.Crosses(place, c.Route) == 0 {
			short, due = short+c.Short, due+(low*rate+c.Baseline)*c.Trains
		}
	}
	return short < due && due-short-short*math.Log(due/max(short, 1e-9)) > sure
}
