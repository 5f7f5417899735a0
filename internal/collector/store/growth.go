package store

import (
	"cmp"
	"time"

	"dropsight/internal/api"
)

const (
	// A critical finding pages again once its rate is growthFactor times the one that it last paged for.
	growthFactor = 10
	// Both rates are estimates, so half of all tenfold growth reads as less. It counts from leastGrowth on,
	// if the present rate's range reaches growthFactor.
	leastGrowth = 8
	// The first figures after a change are rough. Those of the next rateSettles count as part of the same page.
	rateSettles = 15 * time.Second
)

// pageForGrowth ends the acknowledgement of a finding that has become far worse, and marks it to page again.
// Every node decides that alike from the saved versions, so a new leader cannot decide it a second time.
func (w *writer) pageForGrowth(old, f *api.Finding, format int) {
	f.Worsened, f.Paged = old.Worsened, old.Paged
	if f.Graded() != api.Critical || f.State == api.Withdrawn || f.LossRate == 0 {
		return
	}
	if f.Paged.LossRate == 0 { // an earlier release saved it
		f.Paged = api.PagedRate{LossRate: old.LossRate, At: old.From}
	}
	follow := w.followGrowth
	if format < Format9 {
		follow = followGrowthInFormat8
	}
	if grown := follow(old, f); grown {
		f.Acknowledged, f.Paged = nil, presentRate(f)
		f.Returned, f.Worsened = w.Revision+1, w.Revision+1
	}
}

func presentRate(f *api.Finding) api.PagedRate {
	return api.PagedRate{LossRate: f.LossRate, At: f.Until}
}

// followGrowth keeps f.Paged up to date, and reports whether f has outgrown it.
// A rate is forgotten only when every receiver is sure to be paged for a later one.
func (w *writer) followGrowth(old, f *api.Finding) bool {
	paged, returned := &f.Paged, f.Returned != old.Returned
	if paged.LossRate == 0 || returned && (old.Acknowledged != nil || old.Graded() != api.Critical) {
		*paged = presentRate(f)
		return false
	}
	if returned { // which pages only the receivers whose alert has resolved
		beforeLull := min(paged.LossRate, cmp.Or(paged.BeforeLull, paged.LossRate))
		if old.State == api.Withdrawn || w.Latest.Sub(old.Until) >= api.ResolveAfter {
			*paged = presentRate(f)
		}
		paged.BeforeLull = beforeLull
	}
	if f.Until.Sub(paged.At) < rateSettles {
		rises := f.LossRate > paged.LossRate && f.Acknowledged == nil
		sharpens := f.LossRate < paged.LossRate && paged.LossRate <= f.LossRateHigh
		if rises || sharpens {
			paged.LossRate = f.LossRate
		}
	}
	from := min(paged.LossRate, cmp.Or(paged.BeforeLull, paged.LossRate))
	if f.State != api.Open { // late reports may show a return only once it is over, and the rate is then a mean
		return returned && f.LossRatePeak > old.LossRatePeak && f.LossRatePeak >= growthFactor*from
	}
	return f.LossRate >= leastGrowth*from && max(f.LossRate, f.LossRateHigh) >= growthFactor*from &&
		cmp.Or(f.LossRateLow, f.LossRate) >= growthFactor*from/2
}

// followGrowthInFormat8 is followGrowth as members of version 0.7.0 apply it.
func followGrowthInFormat8(old, f *api.Finding) bool {
	switch grown := growthFactor * f.Paged.LossRate; {
	case f.Paged.LossRate == 0, f.Returned != old.Returned:
		f.Paged = presentRate(f)
	case f.Acknowledged == nil && f.Until.Sub(f.Paged.At) < rateSettles:
		f.Paged.LossRate = max(f.Paged.LossRate, f.LossRate)
	default:
		return f.State == api.Open && f.LossRate >= grown && cmp.Or(f.LossRateLow, f.LossRate) >= grown/2
	}
	return false
}
