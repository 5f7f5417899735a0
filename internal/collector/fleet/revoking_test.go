package fleet

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
	"dropsight/internal/creds"
)

func TestANewLeaderGoesByTheRevocationsInItsLog(t *testing.T) {
	t.Parallel()
	first := startManager(t, twoHosts)
	before, err := first.RevocationsTag()
	must(t, err)
	first.directories.mu.Lock()
	first.directories.good += time.Hour // however slow this test runs
	first.directories.mu.Unlock()
	must(t, first.SetNote(revokedNote, []byte(`{"shared":{"shared":true}}`))) // the last entry of an earlier leader
	m := manage(t, first.Node, first.Term)
	if err := m.SaveReports(store.Pack(nil), []string{before}); httpapi.StatusOf(err) != http.StatusPreconditionFailed {
		t.Errorf("a batch that was checked before the revocation: %v", err)
	}
}

func TestAnAgentWhoseCertificateHasExpiredCanStillBeStopped(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	expect := func(host string, want int) {
		t.Helper()
		body, err := api.Marshal(api.Heartbeat{Name: host})
		must(t, err)
		holder := creds.Holder{Names: []string{host}, Issued: time.Unix(1, 0), Expires: time.Unix(2, 0), Invalid: "it has expired"}
		if a := m.Answer(t.Context(), &Beat{Body: body, At: m.Timeline.Now(), Holder: holder}); a.Status != want {
			t.Errorf("%s got %d %s, want %d", host, a.Status, a.Message, want)
		}
	}
	m.load(t, twoHosts)
	must(t, m.ServeRevoke(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(`{"revocations":[{"host":"a"}]}`))))
	expect("a", http.StatusForbidden)
	expect("b", http.StatusUnauthorized)
	expect("c", http.StatusForbidden)
}

func TestARevokedHostTakesNoNameFromItsOwnAddress(t *testing.T) {
	t.Parallel()
	m := startManager(t, twoHosts)
	must(t, m.awaitOrders())
	revokeA := strings.NewReader(`{"revocations":[{"host":"a"}]}`)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", revokeA)
	must(t, m.ServeRevoke(httptest.NewRecorder(), request))
	claimB := func(source netip.Addr, secret uint64) int {
		body, err := api.Marshal(api.Heartbeat{Name: "b", Run: secret})
		must(t, err)
		beat := &Beat{Body: body, At: m.Timeline.Now(), Source: source, Holder: creds.Holder{Secret: secret}}
		return m.Answer(t.Context(), beat).Status
	}
	o := m.orders.Load()
	a, _ := o.named("a")
	revoked, honest := claimB(o.topology.Devices[a].Addrs[0], 1), claimB(netip.MustParseAddr("203.0.113.1"), 2)
	if revoked != http.StatusConflict || honest != 0 {
		t.Errorf("the revoked machine gets %d, and the host itself %d", revoked, honest)
	}
}
