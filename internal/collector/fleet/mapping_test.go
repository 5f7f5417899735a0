package fleet

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/peer"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term/termtest"
)

func TestOnlyAgentsThatAnnounceItGetMappedTrains(t *testing.T) {
	t.Parallel()
	for _, format := range []int{store.Format6 - 1, store.Format6} {
		node, now := termtest.StartIn(t, format)
		topo := parse(t, threeHosts)
		offer, err := NewOffer(termtest.Address, topo, Options{Mapped: true})
		must(t, err)
		m := manage(t, &Node{Peers: peer.Client{Node: node, Address: termtest.Address, Log: now.Log}, Offer: offer}, now)
		a, _ := topo.Named("a")
		b, _ := topo.Named("b")
		mapping := func() *api.Mapping { return m.orders.Load().assignment(a, true).Mapping }
		m.checkIn(t, api.Heartbeat{Name: "a", Run: 1, Maps: true})
		m.checkIn(t, api.Heartbeat{Name: "b", Run: 1})
		termtest.Eventually(t, "both are present", func() bool { return m.orders.Load().Hosts["b"] == present })
		if format < store.Format6 {
			if mapping() != nil {
				t.Errorf("agents map in format %d", format)
			}
			continue
		}
		if !slices.Equal(mapping().Unable, topo.Probed(b)) {
			t.Errorf("%v are unable", mapping().Unable)
		}
		before := m.orders.Load().version(a, true)
		m.checkIn(t, api.Heartbeat{Name: "b", Run: 2, Previous: 1, Maps: true})
		termtest.Eventually(t, "the upgraded agent is mapped", func() bool {
			return len(mapping().Unable) == 0 && m.orders.Load().version(a, true) != before
		})
	}
}
