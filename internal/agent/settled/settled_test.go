package settled_test

import (
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/agent/settled"
	"dropsight/internal/api"
)

func TestOnlyNewsHurriesAHeartbeat(t *testing.T) {
	addr := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, 0, n}) }
	own, mate, far, faulty, healthy := addr(1), addr(2), addr(3), addr(10), addr(11)
	roster := &api.Roster{Racks: [][]netip.Addr{{own, mate}, {far}}}
	trunk := api.SettledTrunk{From: api.RackSet{}.With(1), To: api.RackSet{}.With(0), Via: []int{0}}
	told := &api.Settled{Version: 2, Trunks: []api.SettledTrunk{trunk}, Switches: [][]netip.Addr{{faulty}}}
	loss := func(from netip.Addr, hops ...netip.Addr) []api.Hit {
		return []api.Hit{{Tuple: api.Tuple{Src: from, Dst: own}, Path: &api.Path{Hops: hops}}}
	}
	for name, c := range map[string]struct {
		warnings []api.Hit
		urgent   bool
	}{
		"across the link":   {loss(far, faulty), false},
		"without a trace":   {loss(far), false},
		"beside the link":   {loss(far, healthy), true},
		"within the rack":   {loss(mate), true},
		"half of what fits": {slices.Repeat(loss(far, faulty), api.MaxWarnings/2), true},
	} {
		if got := settled.New(told, roster).Urgent(c.warnings); got != c.urgent {
			t.Errorf("%s: urgent is %v", name, got)
		}
		if !settled.New(nil, roster).Urgent(c.warnings) {
			t.Errorf("%s: it is not urgent, although nothing is settled", name)
		}
	}
}

func TestAnUntracedLossNeedsAWarningUnlessASettledLinkJoinsItsRacks(t *testing.T) {
	addr := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, 0, n}) }
	roster := &api.Roster{Racks: [][]netip.Addr{{addr(1)}, {addr(2)}, {addr(3)}}}
	trunk := api.SettledTrunk{From: api.RackSet{}.With(1), To: api.RackSet{}.With(0)}
	links := settled.New(&api.Settled{Version: 2, Trunks: []api.SettledTrunk{trunk}}, roster)
	for from, want := range map[byte]bool{2: true, 3: false} {
		h := api.Hit{Kind: api.Loss, Tuple: api.Tuple{Src: addr(from), Dst: addr(1)}, Sent: 100, Harmed: 1}
		if links.Accounts(h) != want {
			t.Errorf("a loss from %v: Accounts is %v", h.Tuple.Src, !want)
		}
	}
}

func TestOnlyAReportWithoutNewsMayWait(t *testing.T) {
	addr := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, 0, n}) }
	own, mate, faulty := addr(1), addr(2), addr(3)
	roster := &api.Roster{Racks: [][]netip.Addr{{own, mate}, {faulty}}}
	links := settled.New(&api.Settled{Version: 2, Senders: []netip.Addr{faulty}}, roster)
	loss := func(from netip.Addr, lost int) api.Hit {
		return api.Hit{Kind: api.Loss, Tuple: api.Tuple{Src: from, Dst: own}, Sent: 100, Harmed: lost}
	}
	for name, c := range map[string]struct {
		report api.Report
		waits  bool
	}{
		"a light loss across it": {api.Report{Hits: []api.Hit{loss(faulty, 3)}}, true},
		"a heavy one":            {api.Report{Hits: []api.Hit{loss(faulty, 60)}}, false},
		"another link's too":     {api.Report{Hits: []api.Hit{loss(faulty, 1), loss(mate, 1)}}, false},
		"a recall":               {api.Report{Recalls: []api.Recall{{}}}, false},
	} {
		if got := links.MayWait(&c.report); got != c.waits {
			t.Errorf("%s: MayWait is %v", name, got)
		}
	}
}
