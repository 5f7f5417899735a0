package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
)

func TestADeadCablesTrainsAreNotWeighedAgainOnceRoutesHaveLeftIt(t *testing.T) {
	d := newDesk(t)
	own, late, moved, faint := d.hits(overUplink, 40, 128, 0), d.hits(overUplink, 5, 128, 0), d.hits(overSibling, 5, 128, 0), d.hits(overSibling, 5, 1, 0)
	cable := d.Fabric.CableSite(d.link(uplink))
	f := d.finding(place{form: oneCable, sites: []route.Site{cable}, links: slices.Sorted(slices.Values(d.Fabric.Members(cable)))}, own)
	f.Published = api.Open
	if left := d.Unconcluded(slices.Concat(own, late, moved, faint), at(-10), at(5)); len(left) != 55 {
		t.Errorf("%d of 55 hits are weighed while reports may still come", len(left))
	}
	if left := d.Unconcluded(slices.Concat(own, late, moved, faint), at(-10), at(9)); !slices.Equal(left, faint) || f.recount().trains != 45 {
		t.Errorf("%d hits are weighed again, and the cable has %d", len(left), f.recount().trains)
	}
}
