package ledger_test

import (
	"testing"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/api"
)

func TestTheBackgroundLeavesInvitationsForAFault(t *testing.T) {
	orders, now := &api.Assignment{Inbound: 80_000, FollowUp: 2000}, api.Instant(1e9)
	invitations := ledger.NewInvitations()
	invitations.Assign(orders, now)
	invited := func(hitsPerSecond, seconds int) (n int) {
		for range hitsPerSecond * seconds {
			if now = now.Add(time.Second / time.Duration(hitsPerSecond)); invitations.Allow(now) {
				n++
			}
		}
		return n
	}
	invited(10, 60) // a background of 1e-4
	if n := invited(60, 2); n != 120 {
		t.Errorf("%d of a floor fault's 120 hits were followed up", n)
	}
	if probes := invited(1000, 100) * orders.FollowUp / 100; float64(probes) > 0.7*orders.Inbound {
		t.Errorf("a heavy fault drew %d probes/s", probes)
	}
}
