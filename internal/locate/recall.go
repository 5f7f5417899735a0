package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

// recall takes back probes that have arrived after all: from their own train's hit, or else from those that it may be merged into.
func (l *Locator) recall(r api.Recall) {
	for r.Count > 0 { // trains that left together on one five-tuple cannot be told apart
		h := l.recent.own(&r)
		if h == nil {
			break
		}
		l.takeBack(h, &r)
	}
	for _, slack := range [...]time.Duration{time.Millisecond, time.Second} {
		if r.Count <= 0 {
			return
		}
		var merged []*pool.Hit
		for _, h := range l.recent.merged[r.Tuple.Dst] {
			if h.Merges(&r, slack) {
				merged = append(merged, h)
			}
		}
		slices.SortStableFunc(merged, func(a, b *pool.Hit) int { return api.RecallOrder(&a.Hit, &b.Hit) })
		for _, h := range merged {
			l.takeBack(h, &r)
		}
	}
}

// takeBack lowers the recall's count by what the hit had of it.
func (l *Locator) takeBack(h *pool.Hit, r *api.Recall) {
	switch {
	case r.Count <= 0:
	case h.InLedger:
		probes := min(r.Count, h.Harmed)
		r.Count -= probes
		if l.findings.Uncount(h, probes); h.Harmed == 0 {
			l.recent.forget(h)
		}
	case r.Count < h.Harmed:
		h.Harmed, r.Count = h.Harmed-r.Count, 0
		l.pools[0].Update(h)
		l.findings.Changed(h)
	default:
		r.Count -= h.Harmed
		l.findings.Recalled(h)
		l.drop(h)
	}
}
