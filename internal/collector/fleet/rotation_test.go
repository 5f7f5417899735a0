package fleet

import (
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/creds"
)

func TestARotationSkipsAHostForJustAsLongAsItIsShutOut(t *testing.T) {
	t.Parallel()
	own := creds.Holder{Names: []string{"a"}, Fingerprint: strings.Repeat("ab", 32), Original: strings.Repeat("cd", 32)}
	for name, c := range map[string]struct {
		holder     creds.Holder
		revocation api.Revocation
	}{
		"host":          {own, api.Revocation{Host: "a"}},
		"file":          {own, api.Revocation{Certificate: own.Fingerprint}},
		"original file": {own, api.Revocation{Certificate: own.Original}},
		"shared file":   {creds.Holder{}, api.Revocation{Shared: true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startManager(t, threeHosts)
			must(t, m.awaitOrders())
			for host, holder := range map[string]creds.Holder{"a": c.holder, "b": {Names: []string{"b"}}} {
				body, err := api.Marshal(api.Heartbeat{Name: host, Run: uint64(host[0])})
				must(t, err)
				m.Answer(t.Context(), &Beat{Body: body, At: m.Timeline.Now(), Holder: holder})
			}
			expect := func(lift bool, waitsFor ...string) {
				request := api.RevokeRequest{Revocations: []api.Revocation{c.revocation}, Lift: lift}
				_, err := m.revoke(t.Context(), m.orders.Load(), request)
				must(t, err)
				termtest.Eventually(t, "it waits for "+strings.Join(waitsFor, " and "), func() bool {
					return slices.Equal(m.laggards(m.orders.Load(), clock.Mono()+time.Hour), waitsFor)
				})
			}
			expect(false, "b")
			expect(true, "a", "b")
		})
	}
}
