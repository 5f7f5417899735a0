package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/hole"
	"dropsight/internal/locate/route"
)

// A new leader's first inquiry may not tell a link from its cable, as the former leader's had.
func TestAnOutageCarriesOnAFormerLeadersFinding(t *testing.T) {
	d := newDesk(t)
	link := d.link(downlink)
	d.Restore(&api.Finding{
		ID: "f", State: api.Open, Kind: api.Loss, Link: new(d.Fabric.API(link)), Hits: 1000, Harmed: 128_000,
		Unreachable: []api.Reach{{}}, From: at(0), Until: at(80), Through: 1,
	})
	d.Resume(at(95))
	hits := d.hits(overUplink, 50, 128, 93)
	if f := d.outageOf(hits); f != d.all[0] {
		t.Error("the trains that were lost since it was last saved are not the rest of it")
	}
	d.uphold(d.Losses, &outage{Outage: &hole.Outage{Cause: deduce.Cause{Site: route.LinkSite(link)}, Rivals: []route.Site{d.Fabric.CableSite(link)}}}, hits, at(96))
	if f := d.all[0]; len(d.all) != 1 || f.form != oneLink || f.recount().trains != 1050 {
		t.Errorf("%d findings, of which the first has form %d and %d trains", len(d.all), f.form, f.total.trains)
	}
}
