package settle

import (
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// Visible returns about what share of a new faint fault's hits on a link the ledger leaves to the search and the tests.
// It takes those that cross a settled link too, and those whose sender had no trace left. The surveys are across the link.
func (l *Ledger) Visible(link topology.LinkID, surveys []*survey.Path) float64 {
	const presumed, least = 2, 0.2 // so many surveys are taken to avoid all settled links
	visible, all := float64(presumed), float64(presumed)
	if ends := l.fabric.EndsOf(l.fabric.Links[link].From); len(ends) > 0 {
		visible *= l.tracing.asks(ends[0])
	}
	for _, p := range surveys {
		if p.Chosen {
			continue
		}
		if all++; !l.crossesOther(p.Route, link) {
			visible += l.tracing.asks(p.Route.Src)
		}
	}
	return max(visible/all, least)
}

func (l *Ledger) crossesOther(r route.Route, own topology.LinkID) (crosses bool) {
	l.fabric.Each(r, func(link topology.LinkID, p float32) {
		crosses = crosses || link != own && p >= 0.5 && l.Has(link)
	})
	return crosses
}
