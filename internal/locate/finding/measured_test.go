package finding

import (
	"testing"

	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/hole"
	"dropsight/internal/locate/route"
)

func TestAnOutageGoesBackNoFurtherThanItsPlaceWasAlive(t *testing.T) {
	d := newDesk(t)
	o := &outage{Outage: &hole.Outage{Cause: deduce.Cause{Site: route.LinkSite(d.link(uplink))}}, first: at(10)}
	if alive := d.lastAlive(o); alive != 0 {
		t.Errorf("no trace has crossed, and it was alive at %d", alive)
	}
	for _, h := range d.hits(overUplink, 10, 1, 5) {
		trace, _ := d.Fabric.Trace(h.Tuple, h.Path)
		d.Meter.Cross(trace, h.At, false)
	}
	if alive := d.lastAlive(o); alive < at(6.4) || alive > at(6.8) {
		t.Errorf("traces crossed until 6.8 s, and it was alive until %v", alive.Sub(at(0)))
	}
}

func TestOnlyAnAnswerOverALinkTakesItsNameAway(t *testing.T) {
	for _, filtered := range []bool{false, true} {
		d := newDesk(t)
		o := &outage{Outage: &hole.Outage{Cause: deduce.Cause{Site: route.LinkSite(d.link(downlink))}}}
		d.uphold(d.Losses, o, d.hits(overUplink, 50, 128, 0), at(3))
		o.Rivals, o.Filtered = []route.Site{{Kind: route.Switch, Device: d.device("agg-0-0-0")}}, filtered
		if d.uphold(d.Losses, o, d.hits(overUplink, 50, 128, 2), at(5)); o.finding.vetting.public.named() == filtered {
			t.Errorf("filtered is %v, and the place is %+v", filtered, o.finding.vetting.public)
		}
	}
}
