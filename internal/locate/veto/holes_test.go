package veto_test

import (
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/pool"
)

func lostAlone(h *pool.Hit) { h.Harmed, h.Lone = h.Sent, true }

// Only three hosts send to the one behind the hole.
func TestAHoleOnAHostsLinkKeepsItsSwitchOnlyIfOthersLoseInProportion(t *testing.T) {
	for others, stays := range map[int]bool{0: false, 4: false, 60: true} {
		r := newRigOn(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 2})
		r.surveys(25)
		const toHost = "tor-0-0-1>host-0-0-1-0"
		r.claim = r.claimOf(toHost, 0.1)
		r.claim.Whole = true
		r.hits(100, lostAlone, toHost)
		for range others {
			r.claim.Nearby = append(r.claim.Nearby, r.hit(r.Draw(downlink, "!"+toHost), at(21), lostAlone))
		}
		r.stays("tor-0-0-1", stays)
	}
}

// No survey leaves the rack, so only the hits' own traces speak for the sibling. They are made together, just before the loss ends.
func TestLateTracesOfAHoleThatGoesOnCountUnlessRoutesMoved(t *testing.T) {
	for _, settled := range []bool{true, false} {
		r := newRig(t)
		r.surveys(25, "!tor-0-0-0")
		r.claim.Whole, r.claim.Rate, r.claim.Settled = true, 0.1, settled
		r.hits(40, func(h *pool.Hit) { lostAlone(h); h.Path.At = at(21.97) }, uplink)
		r.stays(sibling, !settled)
	}
}
