package alert

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// guarded puts a proxy in front of Alertmanager. It passes on a request for which answer gives no status.
func guarded(t *testing.T, am *realAlertmanager, answer func(*http.Request) int) string {
	target, err := url.Parse(am.url)
	check(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status := answer(r); status != 0 {
			w.WriteHeader(status)
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestASilenceThatCouldNotBeEndedMutesNoLaterPage(t *testing.T) {
	t.Parallel()
	am, store := startAlertmanager(t), newMemory()
	var refused atomic.Bool
	lead(t, Config{Alertmanagers: []string{guarded(t, am, func(r *http.Request) int {
		if r.Method == http.MethodDelete && refused.CompareAndSwap(false, true) {
			return http.StatusInternalServerError
		}
		return 0
	})}}, store)
	store.put("a")
	am.notified("a", "firing")
	store.put("a", taken)
	am.waitFor("a", "acknowledged", state("suppressed"))
	store.put("a", closed)
	eventually(t, "the refusal", refused.Load)
	store.put("a", reopened)
	eventually(t, "a second page", func() bool { return len(am.notified("a", "firing")) == 2 })
}

// Alertmanager brings an ended silence back if it crashes, and a restore forgets one that dropsight made.
func TestOnlyOurOwnStraySilenceIsEnded(t *testing.T) {
	t.Parallel()
	am, store := startAlertmanager(t), newMemory()
	lead(t, Config{Alertmanagers: []string{am.url}}, store)
	for _, by := range []string{"ines", author} {
		store.put(by)
		am.notified(by, "firing")
		stray := silence{Matchers: []matcher{{Name: "finding", Value: by}}, StartsAt: time.Now(), EndsAt: time.Now().Add(lease), CreatedBy: by, Comment: "x"}
		_, err := call(t.Context(), receiverClient, http.MethodPost, am.url+"/api/v2/silences", nil, stray, nil)
		check(t, err)
	}
	am.waitFor(author, "active again", state("active"))
	am.waitFor("ines", "left alone", state("suppressed"))
}

func TestPagesNeedOnlyPosts(t *testing.T) {
	t.Parallel()
	am := startAlertmanager(t)
	for id, read := range map[string]func(*http.Request){"refused": func(*http.Request) {}, "hanging": func(r *http.Request) { <-r.Context().Done() }} {
		base, err := url.Parse(guarded(t, am, func(r *http.Request) int {
			if r.Method == http.MethodPost {
				return 0
			}
			read(r)
			return http.StatusServiceUnavailable
		}))
		check(t, err)
		r := newRig(t)
		r.put(id)
		r.put("quiet")
		check(t, r.round())
		page, acknowledged := r.heard[0], r.heard[1]
		page.wasQuiet, acknowledged.Change, acknowledged.Quiet = true, Acknowledged, true
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		d := delivery{err: alertmanagerReceiver(base).send(ctx, []Event{acknowledged, page})}
		if cancel(); !d.took(page) || d.took(acknowledged) {
			t.Fatalf("%s reads: the page must count as taken, and the acknowledgement not: %v", id, d.err)
		}
		am.notified(id, "firing")
	}
}

// The proxy stands in for a limit on silences, over which Alertmanager answers 400.
func TestARejectedSilenceGetsANotice(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	address := guarded(t, startAlertmanager(t), func(r *http.Request) int {
		if full.Load() && r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/silences") {
			return http.StatusBadRequest
		}
		return 0
	})
	a, err := New(Config{PageURL: "http://127.0.0.1:8460", Alertmanagers: []string{address}})
	check(t, err)
	r := newRig(t)
	r.receiver = a.current.Load().receivers[0]
	r.failover()
	for want, id := range []string{"within", "beyond"} {
		r.put(id)
		r.rounds(1)
		r.put(id, taken)
		r.rounds(1)
		if notices := strings.Join(a.Notices(), "\n"); strings.Count(notices, "rejects dropsight's silences") != want {
			t.Errorf("%s the limit, the notices are %q", id, notices)
		}
		full.Store(true)
	}
}
