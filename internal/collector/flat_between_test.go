package collector

import (
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestBetweenSaysThatThereIsNoTopology(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "")
	c.eventually("the reason is no_topology", func() bool {
		for name, addr := range map[string]netip.Addr{"a": addrA, "b": addrB} {
			c.beat(api.Heartbeat{Hostname: name, Addresses: []netip.Addr{addr}})
		}
		time.Sleep(200 * time.Millisecond)
		var answer api.Between
		return c.viewer.Do(t.Context(), http.MethodGet, api.PathBetween+"?a=a&b=b", nil, &answer) == nil &&
			slices.ContainsFunc(answer.Unwatched, func(u api.Unwatched) bool { return u.Reason == "no_topology" })
	})
}
