package finding

import (
	"slices"
	"testing"

	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

func inOrder(hits ...[]*pool.Hit) []*pool.Hit {
	return slices.SortedFunc(slices.Values(slices.Concat(hits...)), pool.ByTime)
}

// floorVerdict has a floor fault on a link for the two seconds from a time.
func (d *desk) floorVerdict(link string, from float64) infer.Verdict {
	return infer.Verdict{
		Site: route.LinkSite(d.link(link)), On: []interval.Interval{interval.Of(at(from), at(from+2))},
		Rate: [infer.Classes]float64{infer.Few: 0.03}, Hits: 60, Exposure: 2000, Spared: 1, Score: 100,
		Stands: true, Proven: true,
	}
}

func TestATestedLinkHidesNoFaultBeforeIt(t *testing.T) {
	for round, reported := range map[int]bool{8: true, 2: false} {
		d := newDesk(t)
		shared := d.hits(overUplink, 60, 1, 0)
		tested := d.standing(uplink, shared)
		tested.tested, tested.vetting.tested = tested.total.during, "A test named it."
		v := d.floorVerdict(hostLink, 0)
		d.Settle(d.Losses, inOrder(shared, d.hits(overSibling, round, 1, 0)), []infer.Verdict{v}, at(20))
		if f := d.listing(tested.kind, &v); (f != nil) != reported || tested.recount().trains == 0 {
			t.Errorf("with %d traces round the link, reported is %v, and it has %d hits", round, f != nil, tested.total.trains)
		}
	}
}

func TestAStartCountsTheHitsThatWereTracedAfterRoutesMoved(t *testing.T) {
	for moved, want := range map[bool]float64{true: 9.9, false: 10} {
		d := newDesk(t)
		for i, h := range d.hits(overSibling, 10, 1, 0) {
			h.At = at(9.9 + 0.01*float64(i))
			d.Losses.Add(h)
		}
		if moved {
			d.Meter.Changed(d.device("tor-0-0-0"), interval.At(at(10)))
		}
		if off := d.began(d.fault(uplink, 100, d.hits(overUplink, 200, 1, 10))).Sub(at(want)); off != 0 {
			t.Errorf("moved is %v: the start is %v off", moved, off)
		}
	}
}
