package store

import (
	"cmp"
	"time"

	"dropsight/internal/api"
)

const (
	// A critical finding pages again once its rate is growthFactor times the one that it last paged for.
	growthFactor = 10
	// The first figures after a change are rough. Those of the next rateSettles count as part of the same page.
	rateSettles = 15 * time.Second
)

// pageForGrowth ends the acknowledgement of a finding that has become far worse, and marks it to page again.
// Every node decides that alike from the saved versions, so a new leader cannot decide it a second time.
func (w *writer) pageForGrowth(old, f *api.Finding) {
	f.Worsened, f.Paged = old.Worsened, old.Paged
	if f.Graded() != api.Critical || f.State == api.Withdrawn || f.LossRate == 0 {
		return
	}
	present := api.PagedRate{LossRate: f.LossRate, At: f.Until}
	if f.Paged.LossRate == 0 { // an earlier release saved it
		f.Paged = api.PagedRate{LossRate: old.LossRate, At: old.From}
	}
	grown := growthFactor * f.Paged.LossRate
	switch {
	case f.Paged.LossRate == 0, f.Returned != old.Returned:
		f.Paged = present
	case f.Acknowledged == nil && f.Until.Sub(f.Paged.At) < rateSettles:
		f.Paged.LossRate = max(f.Paged.LossRate, f.LossRate)
	case f.State == api.Open && f.LossRate >= grown && cmp.Or(f.LossRateLow, f.LossRate) >= grown/2:
		f.Acknowledged, f.Paged = nil, present
		f.Returned, f.Worsened = w.Revision+1, w.Revision+1
	}
}
