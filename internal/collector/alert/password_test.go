package alert

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"dropsight/internal/clock"
)

func TestAPageGoesThroughTheOnlyNodeThatHasTheNewPassword(t *testing.T) {
	t.Parallel()
	pager := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != "new" {
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer pager.Close()
	node := func(password string) *Alerter {
		at := func(user, path string) string { return strings.Replace(pager.URL, "//", "//"+user+"@", 1) + path }
		a, err := New(Config{PageURL: pager.URL, Webhooks: []string{at("me:other", "/chat"), at("me:"+password, "/page")}})
		check(t, err)
		return a
	}
	leader := node("old")
	slow := httptest.NewTLSServer(http.HandlerFunc(node("new").ServeDetour))
	defer slow.Close()

	ctx, hook := context.WithValue(t.Context(), detoursKey{}, &leader.detours), leader.current.Load().receivers[1]
	if err := hook.send(ctx, []Event{{}}); !errors.Is(err, errDenied) {
		t.Fatalf("the old password gives %v", err)
	}
	hook.deniedAt.Store(new(clock.Mono()))
	leader.sendThrough(ctx, Peers{Transport: slow.Client().Transport}, slow.Listener.Addr().String(), []*receiver{hook})
	check(t, hook.send(ctx, []Event{{}}))
}
