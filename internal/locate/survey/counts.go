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
// At the site it would harm only dilution times that share.
func (b *Book) Clears(site, place route.Site, rate, dilution float64, on ...interval.Interval) bool {
	const faint, low, sure = 0.1, 0.7, 8 // the rate may be low by that factor
	if rate > faint || site.Scope.By != route.All {
		return false
	}
	var short, due float64
	for _, c := range b.counts {
		during := func(v interval.Interval) bool { return v.Holds(c.During.From) && v.Holds(c.During.Until) }
		// A count that is far higher is another fault's.
		if slices.ContainsFunc(on, during) && c.Short < 2*faint*c.Trains+sure/2 && b.fabric.Crosses(site, c.Route) >= route.Certain && b.fabric.Crosses(place, c.Route) == 0 {
			short, due = short+c.Short, due+(low*rate*dilution+c.Baseline)*c.Trains
		}
	}
	return short < due && due-short-short*math.Log(due/max(short, 1e-9)) > sure
}

// Counts returns those of v whose routes are wanted.
func (b *Book) Counts(v interval.Interval, wanted func(route.Route) bool) (counts []Count) {
	for _, c := range b.counts {
		if v.Meets(c.During) && wanted(c.Route) {
			counts = append(counts, c)
		}
	}
	return counts
}

// Lossy reports whether the counts across a site show that it harms at least about that share of its trains, beyond the baseline.
// sure is the log of the odds that this takes.
func (b *Book) Lossy(counts []Count, site route.Site, rate, sure float64) bool {
	const low, several = 0.5, 3
	var short, usual, trains float64
	harmed := 0
	for _, c := range counts {
		if b.fabric.Crosses(site, c.Route) >= route.Certain {
			short, usual, trains, harmed = short+c.Short, usual+c.Baseline*c.Trains, trains+c.Trains, harmed+int(min(c.Short, 1))
		}
	}
	usual = max(usual, 0.5)
	return harmed >= several && short > usual+low*rate*trains && usual-short+short*math.Log(short/usual) > sure
}
