package fleet

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/pauses"
)

func TestAPutOfACutFileIsRefusedAndRealRemovalsAreNot(t *testing.T) {
	t.Parallel()
	rows := []string{"device,role,port,address,peer_device,peer_port\n", "tor,switch,lo,198.19.0.1,,\n"}
	for n := range 10 {
		rows = append(rows, fmt.Sprintf("web%d,host,eth0,198.18.%[1]d.2,tor,swp%[1]d\n", n))
	}
	m := startManager(t, strings.Join(rows, ""))
	for name, c := range map[string]struct {
		rows  []string
		taken bool
	}{
		"a cut":                  {rows[:7], false},
		"the same, marked whole": {append(rows[:7:7], "# dropsight end\n"), true},
		"without the last host":  {rows[:11], true},
		"without the first half": {slices.Concat(rows[:2], rows[7:]), true},
	} {
		m.load(t, strings.Join(rows, ""))
		if err := m.put(t, strings.Join(c.rows, "")); (err == nil) != c.taken {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func (m *Manager) put(t *testing.T, csv string) error {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, api.PathTopology, strings.NewReader(csv))
	return m.ServeLoadTopology(httptest.NewRecorder(), request)
}

func TestWhatAnOlderReleaseSavedByNameFollowsARenaming(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	claim, err := api.Marshal(identity.Claim{Run: 1, Secret: 7, Source: netip.MustParseAddr("192.0.2.1")})
	must(t, err)
	must(t, m.amendPauses(func(s *settings) { s.Pauses = pauses.Set{{Device: "a"}} }))
	must(t, m.saveNotes(map[string][]byte{
		revokedNote: []byte(`{"host b":{"host":"b","at":"2001-01-01T00:00:00Z"}}`), claimNote + "c": claim, idsNote: nil,
	}))
	m.load(t, strings.NewReplacer("a,host", "x,host", "b,host", "y,host", "c,host", "z,host").Replace(threeHosts))
	revoked, impostor := m.checkIn(t, api.Heartbeat{Name: "y", Run: 2}), m.checkIn(t, api.Heartbeat{Name: "z", Run: 3})
	o := m.orders.Load()
	if x, _ := o.named("x"); !o.paused[x] || revoked != http.StatusForbidden || impostor != http.StatusConflict {
		t.Errorf("the pauses are %+v, the revoked host gets %d, and an impostor %d", o.Pauses, revoked, impostor)
	}
}
