package finding

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// Among many faults a finding may get no hits although its link has them: another takes them, or the search has no time
// for it. So it closes only if a plain count of the traced losses across its link agrees.

// lastCount is the latest such count's answer.
type lastCount struct {
	at    api.Instant
	loses bool
}

// stillLoses reports whether a lasting fault's link has lately lost far more than a healthy one does, among many faults.
func (t *Tracker) stillLoses(f *finding, now api.Instant) bool {
	const every, overBaseline, leastPart = time.Second, 8, 8 // it must have one in so many of the hits that are due
	if f.kind != api.Loss || f.form != oneLink || t.Fabric == nil || !t.Losses.Crowded && len(t.settledOn) == 0 {
		return false
	}
	if !t.lasting(f) || now.Sub(f.lastCount.at) < every {
		return t.lasting(f) && f.lastCount.loses
	}
	site, v := route.LinkSite(f.links[0]), interval.Of(now.Add(-api.CloseAfter), now.Add(-reportLag))
	hits := float64(count(t.Losses.During(v), func(h *pool.Hit) bool {
		return routine(h) && t.Fabric.Crosses(site, h.Taken()) >= route.Certain && !t.surelyAnothers(h, f)
	}))
	trains := t.Meter.PresumedTrains(site, v)
	usual := max(2*t.Losses.PerTrain()*trains, 1)
	loses := hits > usual && harmOdds(hits, usual, hits-usual) >= overBaseline && leastPart*hits >= f.perTrain*trains
	f.lastCount = lastCount{now, loses}
	return loses
}

// surelyAnothers reports whether a hit crossed the place of another finding that has it, and that stands.
func (t *Tracker) surelyAnothers(h *pool.Hit, f *finding) bool {
	g := t.byNumber[h.Owner]
	return g != nil && g != f && t.stands(g) && t.crosses(&g.place, h.Taken()) >= route.Certain
}
