package prober

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/api"
)

// A host has an address in racks 0 and 2. Racks 0 and 1 are one rail, and 2 and 3 another.
func TestThePlanKeepsToWhatTheHostCanSend(t *testing.T) {
	addr := func(rack, host int) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, byte(rack), byte(host)}) }
	var roster api.Roster
	var shares []api.Share
	for rack := range 4 {
		roster.Racks, shares = append(roster.Racks, []netip.Addr{addr(rack, 1), addr(rack, 2)}), append(shares, api.Share{Rack: rack, Rate: 10})
	}
	a := &api.Assignment{MTU: 1500, Sources: []api.Source{{Addr: addr(0, 1), Shares: shares}, {Addr: addr(2, 1), Shares: shares}}}
	for name, c := range map[string]struct {
		missing  []netip.Addr
		unrouted func(src, dst netip.Addr) bool
		want     string
	}{
		"rails routed apart":  {nil, func(src, dst netip.Addr) bool { return src.As4()[2]/2 != dst.As4()[2]/2 }, "[0:20 1:20] [2:20 3:20] "},
		"a rack is withdrawn": {nil, func(_, dst netip.Addr) bool { return dst.As4()[2] == 1 }, "[0:10 2:10 3:10] [0:10 2:10 3:10] "},
		"a peer is withdrawn": {nil, func(_, dst netip.Addr) bool { return dst == addr(1, 1) }, "[0:10 1:10 2:10 3:10] [0:10 1:10 2:10 3:10] "},
		"no routes":           {nil, func(_, _ netip.Addr) bool { return true }, "[] [] "},
		"an address is gone":  {[]netip.Addr{addr(2, 1)}, func(_, _ netip.Addr) bool { return false }, "[0:10 1:10 2:10 3:10] "},
	} {
		wrong := map[hostnet.Pair]error{}
		for src, all := range peers(&roster, a) {
			for _, dst := range all {
				if c.unrouted(src, dst) {
					wrong[hostnet.Pair{Src: src, Dst: dst}] = hostnet.ErrNoRoute
				}
			}
		}
		local, got := localPlan(&roster, a, &hostnet.Layout{Missing: c.missing}, wrong), ""
		for _, src := range local.Sources {
			var rates []string
			for _, share := range src.Shares {
				rates = append(rates, fmt.Sprintf("%d:%g", share.Rack, share.Rate))
			}
			got += fmt.Sprint(rates, " ")
		}
		if got != c.want || slices.Contains(peers(&roster, local)[addr(0, 1)], addr(2, 1)) {
			t.Errorf("%s: rates %s, want %s; peers %v", name, got, c.want, peers(&roster, local))
		}
	}
}
