package fleet

import (
	"sync"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term/termtest"
)

func TestAClaimIsSavedThoughItsFirstCommitFails(t *testing.T) {
	t.Parallel()
	first := startManager(t, twoHosts)
	must(t, first.awaitOrders())
	m := NewManager(first.Node, first.Term, &analysis.Analysis{Term: first.Term})
	m.orders.Store(first.orders.Load())
	var saving sync.WaitGroup
	t.Cleanup(saving.Wait)
	saving.Go(func() {
		tries := 0
		m.saveClaimsBy(func(c store.Change) error {
			if tries++; tries == 1 {
				return replica.ErrNotLeader
			}
			return m.Change(c)
		})
	})
	o := m.orders.Load()
	host, _ := o.named("a")
	_, err := m.claim(o, host, &identity.Caller{}, &api.Heartbeat{Name: "a", Run: 7})
	must(t, err)
	termtest.Eventually(t, "the claim is saved", func() bool {
		return identity.ParseClaim(m.savedNote(hostNote(claimNote, api.FirstID("a")))).Run == 7
	})
}
