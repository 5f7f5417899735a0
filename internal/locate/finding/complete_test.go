package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/topology"
)

func TestALongListBesideAnotherFaultHasTheRestOfItsHitsWay(t *testing.T) {
	const elsewhere = "host-0-1-0-0>tor-0-1-0>agg-0-1-0>tor-0-1-1>host-0-1-1-0"
	for _, beside := range []bool{false, true} {
		d := newDesk(t)
		listed := d.place(sibling, "agg-0-0-1>tor-0-0-0", "tor-0-0-1>agg-0-0-1", "host-0-0-0-1>tor-0-0-0", "tor-0-0-1>host-0-0-1-1")
		f := d.finding(listed, d.hits(overUplink, 40, 1, 0))
		if beside {
			d.finding(d.place("tor-0-1-0>agg-0-1-0"), d.hits(elsewhere, 40, 1, 0))
		}
		got := d.suspects(f)
		for _, l := range []string{hostLink, uplink, downlink} {
			if slices.Contains(got, d.link(l)) != beside {
				t.Errorf("beside another fault: %t; %s is listed: %t", beside, l, !beside)
			}
		}
		if slices.ContainsFunc(listed.links, func(l topology.LinkID) bool { return !slices.Contains(got, l) }) {
			t.Errorf("%v lacks some of %v", got, listed.links)
		}
	}
}

func TestHarmIsNotLossWhileManyWarningsOfItsTimeAreNotFinal(t *testing.T) {
	for open, want := range map[int]bool{0: false, 1: false, 3: false, 4: true} {
		d := newDesk(t)
		f := d.open(api.Loss, d.place(uplink), at(0))
		f.aroundTest = d.hits(overUplink, 9, 1, 0)
		for _, h := range f.aroundTest[:open] {
			h.Seq = 0
		}
		if count(f.aroundTest, (*pool.Hit).Pending) != open || f.mayBeLate() != want {
			t.Errorf("with %d of 9 open, it may be late: %t", open, f.mayBeLate())
		}
	}
}
