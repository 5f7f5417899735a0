package hole

import (
	"slices"
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/route"
)

func TestUntracedStraysCastDoubtOnlyOnTheLinksOfTheirOwnRacks(t *testing.T) {
	f := route.New(clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{2}, {2}}}, ECMP: 4, AggUplinks: 4}))
	across := f.Between(0, route.EndID(len(f.Ends)-1))
	strays := slices.Repeat([]*row{{Row: deduce.Row{Route: across, Lost: true}}}, 3)
	for _, x := range across.Way.Links {
		if f.HostLink(x.Link) {
			continue
		}
		cause, link := deduce.Cause{Site: route.LinkSite(x.Link)}, &f.Links[x.Link]
		o := &Outage{Cause: cause, fabric: f, causes: []deduce.Cause{cause}}
		want := f.Devices[link.From].Tier == 1 || f.Devices[link.To].Tier == 1
		if got := o.hides(strays); got != want {
			t.Errorf("%v: doubted is %v; want %v", f.Label(cause.Site).LogValue(), got, want)
		}
	}
}
