package alert

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/clock"
)

// The proxy stands in for a limit on alerts, over which Alertmanager drops one and answers 200.
func TestAnAlertThatAlertmanagerDropsIsSentAgain(t *testing.T) {
	t.Parallel()
	am, store := startAlertmanager(t), newMemory()
	target, err := url.Parse(am.url)
	check(t, err)
	var posts atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost || posts.Add(1) > 5 {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	lead(t, Config{Alertmanagers: []string{proxy.URL}}, store)
	store.put("brief", closed)
	am.notified("brief", "firing")
}

// Each collector has a proxy of its own, which stands in for its address. The pager forbids the first leader's.
func TestLeaderThatThePagerTurnsAwayHandsOver(t *testing.T) {
	t.Parallel()
	hook := newInbox[Event](t)
	var forbidden atomic.Int32
	forbidden.Store(-1)
	flags := func(int) []string { return []string{"--webhook", "http://pager.invalid/page"} }
	g := startCluster(t, flags, func(node int) string {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if int(forbidden.Load()) == node && r.Method == http.MethodPost {
				w.WriteHeader(http.StatusForbidden)
				return
			}
			hook.Config.Handler.ServeHTTP(w, r)
		}))
		t.Cleanup(proxy.Close)
		return "HTTP_PROXY=" + proxy.URL
	})
	status, err := g.operator.Status(t.Context())
	check(t, err)
	forbidden.Store(int32(slices.Index(g.addresses, status.Leader)))
	g.lose(0, 1)
	eventually(t, "the page", func() bool {
		return len(hook.matching(func(e Event) bool { return e.Change == Firing && e.Finding.Link != nil })) > 0
	})
}

// Otherwise the lead would go round for as long as a receiver turns all nodes away.
func TestANodeThatWasTurnedAwayIsNoBetterPlaced(t *testing.T) {
	var status atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(int(status.Load()))
	}))
	defer server.Close()
	a, err := New(Config{PageURL: "http://127.0.0.1:8460", Webhooks: []string{server.URL}})
	check(t, err)
	r := newRig(t)
	r.receiver = a.current.Load().receivers[0]
	r.failover()
	r.put("a")
	for _, code := range []int32{http.StatusBadRequest, http.StatusUnauthorized, http.StatusOK} {
		status.Store(code)
		r.expect("")
		if reached := len(a.reached(t.Context())) > 0; reached != (code != http.StatusUnauthorized) {
			t.Errorf("after %d the receiver counts as reached: %t", code, reached)
		}
	}
}

func TestAnAlertThatAProxyRelabelsCountsAsTaken(t *testing.T) {
	t.Parallel()
	am := startAlertmanager(t)
	for _, word := range []string{"critical", linkFault, "finding"} {
		base, err := url.Parse(guarded(t, am, func(r *http.Request) int {
			body, _ := io.ReadAll(r.Body)
			body = bytes.ReplaceAll(body, []byte(`"`+word+`"`), []byte(`"ours"`))
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			return 0
		}))
		check(t, err)
		r := newRig(t)
		r.put("without-" + word)
		r.rounds(1)
		r.heard[0].Change = repeated // A page would give a busy machine only a second for each read.
		if err := alertmanagerReceiver(base).send(t.Context(), r.heard); err != nil {
			t.Errorf("with %q rewritten: %v", word, err)
		}
	}
}

func TestADenialCountsOnlyWithinItsOutage(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	config := Config{PageURL: "http://127.0.0.1:8460", Webhooks: []string{server.URL}}
	leader, err := New(config)
	check(t, err)
	other, err := New(config)
	check(t, err)
	other.current.Load().receivers[0].deniedAt.Store(new(clock.Mono() - 20*time.Second))
	peer := httptest.NewTLSServer(http.HandlerFunc(other.ServeReach))
	defer peer.Close()
	peers := Peers{func() []string { return []string{peer.Listener.Addr().String()} }, peer.Client().Transport}

	r, pager := newRig(t), leader.current.Load().receivers[0]
	pager.send, r.receiver = r.receiver.send, pager
	r.fail = func(Event) error { return errDenied }
	r.put("a")
	r.failover()
	r.rounds(20)
	r.failover()
	r.rounds(1)
	if better := leader.betterPlaced(t.Context(), peers, []*receiver{pager}); len(better) > 0 {
		t.Error("a node that was turned away in this outage gets another turn")
	}
	r.fail = func(Event) error { return nil }
	r.expect("a firing")
	r.fail = func(Event) error { return errDenied }
	r.put("b")
	r.rounds(2)
	if better := leader.betterPlaced(t.Context(), peers, []*receiver{pager}); len(better) == 0 {
		t.Error("a node that was turned away in an earlier outage gets no turn")
	}
}
