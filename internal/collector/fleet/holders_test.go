package fleet

import (
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/creds"
)

func TestHostsFromOneImageAreAdmittedEachAsItself(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	must(t, m.awaitOrders())
	for i, name := range []string{"a", "b", "c"} {
		caller := identity.Caller{Holder: creds.Holder{Secret: 7}, Source: netip.AddrFrom4([4]byte{192, 0, 2, byte(i)})}
		o := m.orders.Load()
		host, _ := o.named(name)
		_, err := m.claim(o, host, &caller, &api.Heartbeat{Name: name, Run: uint64(i + 1)})
		must(t, err)
		termtest.Eventually(t, "it counts as "+name, func() bool {
			id, _ := m.AdmittedAs(&caller)
			return id == api.FirstID(name)
		})
	}
}
