package finding

import (
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// deferToTest moves a verdict to a link that a test has named meanwhile, if that link has no verdict, and accounts for this one's hits.
// The test has cleared the verdict's site by controls. A few traces from after a route change are enough to mislead the search.
func (t *Tracker) deferToTest(v *infer.Verdict, all []infer.Verdict, hits []*pool.Hit) {
	const nearlyAll, factor = 0.85, 2.5
	if !v.Stands || v.Continues || v.Hole() || v.Site.Kind != route.Link || len(hits) == 0 || hits[0].Kind != api.Loss {
		return
	}
	if f := t.listing(api.Loss, v); f != nil && t.stands(f) {
		return
	}
	for _, g := range t.all {
		if g.kind != api.Loss || g.testedRate == 0 || !t.stands(g) || g.sites[0].Kind != route.Link || !g.tested.Meets(v.Hull()) ||
			slices.ContainsFunc(all, func(w infer.Verdict) bool { return w.Stands && slices.Contains(g.sites, w.Site) }) {
			continue
		}
		var own, shared float64
		eachDuring(hits, v.On, 0, func(k int) {
			if h := hits[k]; v.Rate[h.Class()] > 0 && t.Fabric.Crosses(v.Site, h.Taken()) > 0 {
				if own++; t.crosses(&g.place, h.Taken()) > 0 {
					shared++
				}
			}
		})
		part := t.Meter.PresumedTrains(g.sites[0], v.Hull()) / max(t.Meter.PresumedTrains(v.Site, v.Hull()), 1)
		due := part * (1 - math.Pow(1-g.testedRate, t.Meter.TrainLength(-1)))
		if own == 0 || shared < nearlyAll*own || v.Total() > factor*due || due > factor*v.Total() {
			continue
		}
		if v.Total() <= faintRate && t.momentsRound(&g.place, t.onlyOf(v, all, hits)) >= manyMoments {
			continue
		}
		v.Site, v.Rivals, v.Misfit, v.Exposure = g.sites[0], nil, false, v.Exposure*part
		for c := range v.Rate {
			v.Rate[c] /= part
		}
		return
	}
}

// onlyOf returns the hits of a verdict's time that surely crossed its site, and no other that stands.
func (t *Tracker) onlyOf(v *infer.Verdict, all []infer.Verdict, hits []*pool.Hit) (own []*pool.Hit) {
	eachDuring(hits, v.On, 0, func(k int) {
		h := hits[k]
		mayHaveCaused := func(w infer.Verdict) bool {
			return w.Stands && w.Site != v.Site && t.Fabric.Crosses(w.Site, h.Taken()) > 0
		}
		if t.Fabric.Crosses(v.Site, h.Taken()) >= route.Certain && !slices.ContainsFunc(all, mayHaveCaused) {
			own = append(own, h)
		}
	})
	return own
}
