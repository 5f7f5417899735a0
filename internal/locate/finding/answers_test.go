package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
)

func TestADeadSwitchThatRoutesNeverLeftPages(t *testing.T) {
	for answersFrom, routedAround := range map[float64]bool{2.1: false, 6: true} {
		d := newDesk(t)
		agg := route.Site{Kind: route.Switch, Device: d.device("agg-0-0-0")}
		hits := append(d.hits(overUplink, 50, 128, -2), d.hits(overUplink, 50, 128, 0)...)
		f := d.finding(place{form: oneSwitch, sites: []route.Site{agg}, links: d.linksOf(agg, hits)}, hits)
		for _, h := range d.hits(overUplink, 5, 1, answersFrom) {
			trace, _ := d.Fabric.Trace(h.Tuple, &api.Path{Hops: h.Path.Hops[:2], Asked: 0b11})
			d.Meter.Cross(trace, h.At, false)
		}
		if got := d.routedAround(f, at(10)); got != routedAround {
			t.Errorf("it answers from %g s on, and routedAround is %v", answersFrom, got)
		}
	}
}
