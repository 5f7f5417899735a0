package alert

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAlertsGoThroughAPeerThatCannotTakeTheLead(t *testing.T) {
	t.Parallel()
	var peerCalls atomic.Int32 // the pager answers only meanwhile
	var paged atomic.Bool
	pager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if peerCalls.Load() == 0 {
			panic(http.ErrAbortHandler)
		}
		_, password, _ := r.BasicAuth()
		paged.Store(r.RequestURI == "/page?to=me" && password == "secret" && r.Header.Get("Idempotency-Key") == "key" && r.ContentLength > 0)
	}))
	defer pager.Close()
	config := Config{PageURL: "http://127.0.0.1:8460", Webhooks: []string{strings.Replace(pager.URL, "//", "//me:secret@", 1) + "/page?to=me"}}
	a, err := New(config)
	check(t, err)
	hook := a.current.Load().receivers[0]
	peer := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == PathReach {
			_, _ = w.Write([]byte(`["` + hook.key + `"]`))
			return
		}
		peerCalls.Add(1)
		defer peerCalls.Add(-1)
		a.ServeDetour(w, r)
	}))
	defer peer.Close()

	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), detoursKey{}, &a.detours))
	var running sync.WaitGroup
	hook.waiting.Store(1)
	running.Go(func() {
		a.GiveWay(ctx, Peers{func() []string { return []string{peer.Listener.Addr().String()} }, peer.Client().Transport},
			func(context.Context, string) error { return errors.New("its disk is slow") })
	})
	defer running.Wait()
	defer cancel()
	eventually(t, "the page", func() bool { return hook.send(ctx, []Event{{Key: "key"}}) == nil && paged.Load() })

	peer.Close()
	err = hook.send(ctx, []Event{{}})
	if _, kept := a.detours.Load(hook.origin); kept || err == nil {
		t.Errorf("the way through a dead peer is kept: %v", err)
	}
}

func TestADetourLeadsOnlyToANodesOwnReceivers(t *testing.T) {
	t.Parallel()
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("another server was called") }))
	defer other.Close()
	a, err := New(Config{PageURL: "http://127.0.0.1:8460", Webhooks: []string{hangsUp(t)}})
	check(t, err)
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, PathDetour, nil)
	r.Header.Set(targetHeader, other.URL)
	if a.ServeDetour(w, r); w.Code != http.StatusBadGateway {
		t.Errorf("it answers %d", w.Code)
	}
}
