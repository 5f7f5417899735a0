package veto_test

import (
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/locate/veto"
)

func TestASwitchWhoseAnswersCrossItsDeadLinkStaysASuspect(t *testing.T) {
	const agg, back = "agg-0-0-1", "tor-0-0-1>agg-0-0-1"
	for _, answers := range []bool{false, true} {
		r := newRig(t)
		r.surveys(25, "!"+back, "!"+downlink)
		r.claim = r.claimOf(downlink, 1)
		r.claim.Whole = true
		r.hits(40, lostWhole(2), downlink)
		r.trace(21, agg, "!"+downlink)
		p := r.Path(r.Draw(back), at(21))
		if !answers {
			p.Trace.Hops[1] = netip.Addr{}
		}
		r.Book.Add(p)
		r.stays(agg, answers)
	}
}

func TestHarmOnTheWayBackIsNotHeldAgainstACablesSwitch(t *testing.T) {
	const agg, back, bySize = "agg-0-0-1", "agg-0-0-1>tor-0-0-0", 0.06
	for other, stays := range map[string]bool{back: false, downlink: true} {
		r := newRig(t)
		r.surveys(25)
		r.claim.Whole, r.claim.Rate = true, bySize
		r.hits(40, lostWhole(3), uplink)
		peer := r.claimOf(other, bySize)
		for i := range 40 {
			peer.Hits = append(peer.Hits, r.hit(r.Draw(other, "!"+uplink), at(20+float64(i)/20), lostWhole(3)))
		}
		peer.Whole, r.claim.Nearby = true, slices.Concat(r.claim.Nearby, peer.Hits)
		r.larger = []veto.Claim{peer}
		r.stays(agg, stays)
	}
}
