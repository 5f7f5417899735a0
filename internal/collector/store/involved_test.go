package store

import (
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/api"
)

func TestAHostFindsAFindingThatListsNoneOfItsFiveTuples(t *testing.T) {
	f := newFixture(t)
	harmed := api.NewAddrSet([]netip.Addr{netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.7.3")})
	f.change(Change{Format: Format6, Findings: []api.Finding{{ID: "a", Kind: api.Loss, State: api.Open, HarmedHosts: harmed}}})
	for host, want := range map[string][]string{"10.0.7.3": {"a"}, "10.0.7.4": nil} {
		for _, q := range []FindingQuery{{Involving: host}, {Search: host}} {
			if got := f.findings(q); !slices.Equal(got, want) {
				t.Errorf("%+v gives %v", q, got)
			}
		}
	}
}
