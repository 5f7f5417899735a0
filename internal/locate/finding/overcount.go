package finding

import (
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// keepFromBaseline marks the faint hits of a link whose verdict fell because it harmed more trains than are known to have crossed it.
// The counts are wrong then, but the hits are no healthy fabric's. As its baseline, they would hide other faults on their paths.
func (t *Tracker) keepFromBaseline(hits []*pool.Hit, verdicts []infer.Verdict) {
	const many = 100
	for i := range verdicts {
		v := &verdicts[i]
		if v.Stands || v.Site.Kind != route.Link || v.Rate[infer.Few] <= 1 || v.Hits < many {
			continue
		}
		eachDuring(hits, v.On, 0, func(k int) {
			if h := hits[k]; h.Class() == infer.Few && t.reach(v, h) >= route.Certain {
				h.Awaited = true
			}
		})
	}
}
