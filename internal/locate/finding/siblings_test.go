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

// Two uplinks die together. Retests show paths only from the second second on, and far more often for one of them.
func TestDeadSiblingsShareTheTrainsFromBeforeAnyRetest(t *testing.T) {
	d := newDesk(t)
	early := d.hits(overUplink, 40, 128, 0)[:10]
	for _, h := range early {
		h.Path, h.Before, h.Route, h.Earlier = nil, nil, h.Route.Untraced(), h.Route.Untraced()
	}
	hits := slices.Concat(early, d.hits(overUplink, 10, 128, 1), d.hits(overSibling, 60, 128, 1))
	slices.SortStableFunc(hits, func(a, b *pool.Hit) int { return int(a.At - b.At) })
	var verdicts []infer.Verdict
	for _, link := range []string{uplink, sibling} {
		v := infer.Verdict{Site: route.LinkSite(d.link(link)), On: []interval.Interval{interval.Of(at(0), at(3))}, Proven: true, Hits: 40}
		v.Rate[infer.Whole] = 1
		verdicts = append(verdicts, v)
	}
	p := pool.New(api.Loss, d.Fabric, d.Meter)
	for _, h := range hits {
		p.Add(h)
	}
	for i, own := range d.attribute(p, hits, verdicts) {
		if len(own) == 0 || own[0].At >= at(0.5) {
			t.Errorf("link %d has none of the first trains", i)
		}
	}
}
