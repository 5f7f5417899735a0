package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

func withoutTraces(hits []*pool.Hit) []*pool.Hit {
	for _, h := range hits {
		h.Path, h.Before, h.Route, h.Earlier = nil, nil, h.Route.Untraced(), h.Route.Untraced()
	}
	return hits
}

func TestANamedLinkHidesNoFaultThatIsTracedRoundIt(t *testing.T) {
	for traced, reported := range map[int]bool{8: true, 2: false} {
		d := newDesk(t)
		untraced := withoutTraces(d.hits(overSibling, 200, 1, 0))
		first := slices.SortedFunc(slices.Values(slices.Concat(d.hits(overUplink, 8, 1, 0), untraced)), pool.ByTime)
		named := d.standing(uplink, first)
		all := slices.SortedFunc(slices.Values(slices.Concat(first, d.hits(overSibling, traced, 1, 0))), pool.ByTime)
		verdict := func(link string, rivals ...route.Site) infer.Verdict {
			return infer.Verdict{
				Site: route.LinkSite(d.link(link)), Rivals: rivals, On: []interval.Interval{interval.Of(at(0), at(2))},
				Rate: [infer.Classes]float64{infer.Few: 0.05}, Hits: 100, Exposure: 2000, Spared: 1, Score: 100,
				Stands: true, Proven: true,
			}
		}
		second := verdict(sibling, named.sites[0])
		d.Settle(d.Losses, all, []infer.Verdict{verdict(uplink), second}, at(20))
		if f := d.listing(api.Loss, &second); (f != nil) != reported || f == named || named.recount().trains < 50 {
			t.Errorf("with %d traces, reported is %v, and the named link has %d hits", traced, f != nil, named.total.trains)
		}
	}
}
