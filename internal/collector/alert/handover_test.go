package alert

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// Each collector has a proxy of its own, which is the only way to the pager. The first leader's drops everything.
func TestLeaderThatCannotReachThePagerHandsOver(t *testing.T) {
	t.Parallel()
	hook := newInbox[Event](t)
	var cut atomic.Int32
	cut.Store(-1)
	g := startCluster(t, func(int) []string { return []string{"--webhook", "http://pager.invalid/page"} }, func(node int) string {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if int(cut.Load()) != node {
				hook.Config.Handler.ServeHTTP(w, r)
				return
			}
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		}))
		t.Cleanup(proxy.Close)
		return "HTTP_PROXY=" + proxy.URL
	})
	status, err := g.operator.Status(t.Context())
	check(t, err)
	cut.Store(int32(slices.Index(g.addresses, status.Leader)))
	g.lose(0, 1)
	eventually(t, "the page", func() bool {
		return len(hook.matching(func(e Event) bool { return e.Change == Firing && e.Finding.Link != nil })) > 0
	})
}

func TestOnlyAPeerThatReachesMoreTakesOver(t *testing.T) {
	up := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(up.Close)
	a, err := New(Config{PageURL: "http://127.0.0.1:8460", Webhooks: []string{up.URL + "/hook", hangsUp(t)}})
	check(t, err)
	reached, lost := a.current.Load().receivers[0], a.current.Load().receivers[1]
	for name, test := range map[string]struct {
		theirs []string
		stuck  *receiver
		better bool
	}{
		"it reaches both":           {[]string{reached.key, lost.key}, lost, true},
		"the pager is down for all": {[]string{reached.key}, lost, false},
		"it would lose the other":   {[]string{lost.key}, lost, false},
		"the pager only refuses":    {[]string{reached.key, lost.key}, reached, false},
	} {
		peer := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(test.theirs) }))
		peers := Peers{func() []string { return []string{strings.TrimPrefix(peer.URL, "https://")} }, peer.Client().Transport}
		if got := a.betterPlaced(t.Context(), peers, []*receiver{test.stuck}); len(got) > 0 != test.better {
			t.Errorf("%s: %q", name, got)
		}
		peer.Close()
	}
}

// No node reaches both receivers, as when a hook listens on the leader's loopback.
func TestNodesThatEachReachOneReceiverTakeTurns(t *testing.T) {
	t.Parallel()
	up := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(up.Close)
	for waiting, handsOver := range []bool{true, false} { // at the hook, which this node reaches
		t.Run(fmt.Sprint(waiting), func(t *testing.T) {
			t.Parallel()
			a, err := New(Config{PageURL: "http://127.0.0.1:8460", Webhooks: []string{up.URL + "/hook", hangsUp(t)}})
			check(t, err)
			hook, pager := a.current.Load().receivers[0], a.current.Load().receivers[1]
			hook.waiting.Store(int64(waiting))
			pager.waiting.Store(1)
			peer := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode([]string{pager.key}) }))
			defer peer.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 2*compareEvery)
			defer cancel()
			handed := false
			a.GiveWay(ctx, Peers{func() []string { return []string{peer.Listener.Addr().String()} }, peer.Client().Transport},
				func(context.Context, string) error { handed = true; return nil })
			if handed != handsOver {
				t.Errorf("handed over: %t", handed)
			}
		})
	}
}

// This node reaches the first Alertmanager, and cannot repeat an alert to the second.
func TestLeaderThatCannotRepeatAnAlertHandsOver(t *testing.T) {
	t.Parallel()
	up := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(up.Close)
	const besideADeadOne = "while events wait for a third, which nobody reaches"
	for name, handsOver := range map[string]bool{"to a peer that reaches both": true, besideADeadOne: true, "not to one that would lose the first": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, err := New(Config{PageURL: "http://127.0.0.1:8460", Alertmanagers: []string{up.URL, hangsUp(t), hangsUp(t) + "/third"}})
			check(t, err)
			first, second := a.current.Load().receivers[0], a.current.Load().receivers[1]
			r := newRig(t)
			second.send, r.receiver = r.receiver.send, second
			r.failover()
			r.put("a")
			r.expect("a firing, a repeated")
			r.fail = func(Event) error { return errors.New("cut off") }
			r.expect("")
			if name == besideADeadOne { // the third is stuck by the second look, and the repeat fails only then
				a.current.Load().receivers[2].waiting.Store(1)
				failed := second.unrepeated.Swap(0)
				time.AfterFunc(3*stuckFor/2, func() { second.unrepeated.Store(failed) })
			}
			theirs := []string{second.key}
			if handsOver {
				theirs = append(theirs, first.key)
			}
			peer := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(theirs) }))
			defer peer.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 2*compareEvery)
			defer cancel()
			handed := false
			a.GiveWay(ctx, Peers{func() []string { return []string{peer.Listener.Addr().String()} }, peer.Client().Transport},
				func(context.Context, string) error { handed = true; return nil })
			if handed != handsOver {
				t.Errorf("handed over: %t", handed)
			}
		})
	}
}

// hangsUp returns the URL of a server that nobody reaches. A free port could be taken by another test's server.
func hangsUp(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(server.Close)
	return server.URL
}
