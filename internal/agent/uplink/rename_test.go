package uplink

import (
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/must"
)

func TestAnAgentGivesUpItsNameOnlyIfItsAddressIsAnotherHosts(t *testing.T) {
	c := newCollector(t)
	assigned, peers := netip.MustParseAddr("198.18.0.2"), netip.MustParseAddr("198.18.0.4")
	for own, leaves := range map[netip.Addr]bool{assigned: false, netip.MustParseAddr("192.0.2.1"): false, peers: true} {
		c.set(func() { c.beats = nil })
		u := must.Get(Open(t.TempDir(), c.client))
		u.Addresses = func() ([]netip.Addr, error) { return []netip.Addr{own}, nil }
		u.orders.Store(&Orders{
			"web17", &api.Roster{Racks: [][]netip.Addr{{assigned, peers}}}, &api.Assignment{Sources: []api.Source{{Addr: assigned}}},
		})
		h := newHeart(u)
		h.name = "web17"
		h.leaveIfAnotherHost(t.Context())
		asks := len(h.message().Addresses) > 0
		c.set(func() {
			if said := len(c.beats) > 0 && c.lastBeat().Goodbye; said != leaves || asks != leaves {
				t.Errorf("with %v it said goodbye: %v, and asks by address: %v", own, said, asks)
			}
		})
		u.spool.Close()
	}
}

func TestAnAgentWhoseNameIsAnothersAsksByAddress(t *testing.T) {
	c := newCollector(t)
	c.set(func() { c.nameTaken = true })
	u := must.Get(Open(t.TempDir(), c.client))
	defer u.spool.Close()
	u.Addresses = func() ([]netip.Addr, error) { return []netip.Addr{netip.MustParseAddr("198.18.0.2")}, nil }
	h := newHeart(u)
	h.name = "web17"
	if _, err := h.beat(t.Context()); err == nil || len(h.message().Addresses) == 0 {
		t.Errorf("after %v it still asks by name", err)
	}
}
