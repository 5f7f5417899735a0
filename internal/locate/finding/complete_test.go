package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/loop"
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

func TestATestOfFaintLossConfirmsNoPlaceThatWasProposedForHeavyLoss(t *testing.T) {
	for lost, same := range map[int]bool{1: true, 70: false} {
		d := newDesk(t)
		earlier := d.finding(d.place(uplink), d.hits(overUplink, 40, lost, 0))
		link := d.link(uplink)
		d.Prove(d.Losses, loop.Proof{
			Link: link, Links: []topology.LinkID{link}, Hits: d.hits(overUplink, 4, 1, 3), Until: at(5),
			Tuples: 6, Trains: 500, Short: 17, Probes: 56_000, Missing: 17,
		}, at(5))
		if d.stands(earlier) != same || (len(d.all) == 1) != same {
			t.Errorf("with %d lost of a train, it stands: %t, among %d findings", lost, d.stands(earlier), len(d.all))
		}
	}
}
