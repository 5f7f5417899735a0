package finding

import (
	"slices"
	"testing"

	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

func TestMoreHitsThanALinkHadTrainsAreNotTheBaselines(t *testing.T) {
	for rate, want := range map[float64]int{6: 150, 0.001: 0} {
		d := newDesk(t)
		own, others := d.hits(overUplink, 150, 1, 0), d.hits(overSibling, 10, 1, 0)
		hits := slices.SortedFunc(slices.Values(slices.Concat(own, others)), pool.ByTime)
		v := infer.Verdict{Site: route.LinkSite(d.link(uplink)), On: []interval.Interval{interval.Of(at(0), at(2))}, Hits: 150}
		v.Rate[infer.Few] = rate
		d.Settle(d.Losses, hits, []infer.Verdict{v}, at(3))
		awaited := func(h *pool.Hit) bool { return h.Awaited }
		if count(own, awaited) != want || count(others, awaited) > 0 {
			t.Errorf("at a rate of %g, %d of its hits and %d others are left out", rate, count(own, awaited), count(others, awaited))
		}
	}
}
