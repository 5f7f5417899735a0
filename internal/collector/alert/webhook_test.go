package alert

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestHungReceiverBlocksNoOther(t *testing.T) {
	reached, gaveUp := make(chan struct{}, 16), make(chan struct{}, 16)
	hung := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		reached <- struct{}{}
		<-r.Context().Done()
		gaveUp <- struct{}{}
	}))
	t.Cleanup(hung.Close)
	live, store := newInbox[Event](t), newMemory()
	lead(t, Config{Webhooks: []string{hung.URL, live.URL, live.URL}}, store)
	store.put("a")
	<-reached
	store.put("b", paused)
	var events []Event
	eventually(t, "both events", func() bool { events = live.matching(func(Event) bool { return true }); return len(events) == 2 })
	if len(gaveUp) > 0 {
		t.Error("the hung request had timed out by then")
	}
	slices.SortFunc(events, func(a, b Event) int { return strings.Compare(a.Key, b.Key) })
	if a := events[0]; a.Change != Firing || a.Severity != api.Critical || *a.Finding.Link != uplink("swp1") || a.URL != "http://127.0.0.1:8460/#/findings/a" {
		t.Errorf("got %+v", a)
	}
	if b := events[1]; b.Severity != api.Warning || b.Summary != "web17: paused (no link is blamed)" {
		t.Errorf("got %+v", b)
	}
}

// The webhook never answers for the first finding, and is slow to refuse the next ten.
func TestSlowRefusalBlocksNoOther(t *testing.T) {
	t.Parallel()
	taken, gaveUp := make(chan string, 16), make(chan struct{}, 16)
	picky := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		switch id, _, _ := strings.Cut(r.Header.Get("Idempotency-Key"), "/"); {
		case id == "hangs":
			<-r.Context().Done()
			gaveUp <- struct{}{}
		case strings.HasPrefix(id, "refused"):
			time.Sleep(2 * roundEvery)
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			taken <- id
		}
	}))
	t.Cleanup(picky.Close)
	store := newMemory()
	lead(t, Config{Webhooks: []string{picky.URL}}, store)
	store.put("hangs")
	for i := range 10 {
		store.put(fmt.Sprint("refused", i))
	}
	for _, id := range []string{"a", "b", "c"} {
		store.put(id)
		select {
		case <-taken:
		case <-gaveUp:
			t.Fatal(id, "waited for the request that hangs")
		}
	}
}

func TestWebhookRequest(t *testing.T) {
	var key, password string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/moved" {
			http.Redirect(w, r, "/", http.StatusFound)
		}
		key = r.Header.Get("Idempotency-Key")
		_, password, _ = r.BasicAuth()
	}))
	address, events := strings.Replace(server.URL, "//", "//me:secret@", 1), []Event{{Key: "a/1/0/firing"}}
	if err := (webhook{address}).send(t.Context(), events); err != nil || key != events[0].Key || password != "secret" {
		t.Errorf("error %v, key %q, password %q", err, key, password)
	}
	if (webhook{address + "/moved"}).send(t.Context(), events) == nil {
		t.Error("a redirect counted as delivery")
	}
	server.Close()
	if err := (webhook{address + "/secret"}).send(t.Context(), events); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("with the server gone: %v", err)
	}
}

func TestBadConfig(t *testing.T) {
	for want, c := range map[string]Config{
		"URL of alertmanager-1": {Alertmanagers: []string{"am:9093"}},
		"URL of webhook-2":      {Webhooks: []string{"http://a.example/", "ftp://b.example/secret"}},
		"not NAME=VALUE":        {Labels: []string{"a b=c"}},
		"cannot go with":        {Off: true, Webhooks: []string{"http://a.example/"}},
		"set by dropsight":      {Labels: []string{"severity=low"}},
	} {
		c.PageURL = "http://127.0.0.1:8460"
		if _, err := New(c); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
