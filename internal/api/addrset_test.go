package api_test

import (
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/api"
)

func TestAnAddrSetHasItsAddressesInAFewBytesEach(t *testing.T) {
	addrs := []netip.Addr{netip.MustParseAddr("fd00:1::ffff:ffff:ffff:1"), netip.MustParseAddr("fd00:2::1")}
	for i := range 4000 {
		addrs = append(addrs, netip.AddrFrom4([4]byte{10, byte(i / 20), 0, byte(2 * (i % 20))}))
	}
	set := api.NewAddrSet(addrs)
	slices.SortFunc(addrs, netip.Addr.Compare)
	if !slices.Equal(slices.Collect(set.All), addrs) || len(set) > 3*len(addrs) {
		t.Errorf("it has %d addresses in %d bytes", len(slices.Collect(set.All)), len(set))
	}
	if !set.HasAny(addrs[7]) || set.HasAny(addrs[7].Next()) {
		t.Errorf("it does not tell %s from the next address", addrs[7])
	}
}
