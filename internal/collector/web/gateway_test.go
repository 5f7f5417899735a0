package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

func TestGatewayGuards(t *testing.T) {
	f := newFleet(t, 1, 1, 2, 2, 2, 0)
	g := f.serve(t, creds.Operator)
	if other := f.serve(t, creds.Operator); other.token == g.token || len(g.token) < 26 {
		t.Errorf("tokens %q and %q", g.token, other.token)
	}
	const mute = `{"device":"tor-0-0-0"}`
	for _, c := range []struct {
		name, method, url, token, body string
		want                           int
		forwarded                      bool
	}{
		{"the page holds no data", "GET", "http://127.0.0.1:8460/", "", "", 200, false},
		{"with the token", "GET", "http://127.0.0.1:8460/v1/overview", g.token, "", 200, true},
		{"through a tunnel", "GET", "http://localhost:9999/v1/overview", g.token, "", 200, true},
		{"IPv6", "GET", "http://[::1]/v1/overview", g.token, "", 200, true},
		{"a write", "POST", "http://127.0.0.1:8460/v1/silences", g.token, mute, 204, true},
		{"the collector's refusal", "GET", "http://127.0.0.1:8460/v1/findings/none", g.token, "", 404, true},
		{"no token", "GET", "http://127.0.0.1:8460/v1/overview", "", "", 401, false},
		{"an old token", "GET", "http://127.0.0.1:8460/v1/session", "OLD", "", 401, false},
		{"another site's form", "POST", "http://127.0.0.1:8460/v1/silences?token=" + g.token, "", mute, 401, false},
		{"another site's preflight", "OPTIONS", "http://127.0.0.1:8460/v1/silences", "", "", 405, false},
		{"a rebound name", "GET", "http://other.example:8460/v1/overview", g.token, "", 403, false},
		{"a name that looks local", "GET", "http://127.0.0.1.other.example:8460/", "", "", 403, false},
		{"a route that the page does not use", "GET", "http://127.0.0.1:8460/v1/backup", g.token, "", 404, false},
		{"not JSON", "POST", "http://127.0.0.1:8460/v1/silences", g.token, "device=x", 400, false},
		{"too large", "POST", "http://127.0.0.1:8460/v1/silences", g.token, `"` + strings.Repeat("x", maxForm) + `"`, 400, false},
	} {
		r, w, calls := httptest.NewRequest(c.method, c.url, strings.NewReader(c.body)), httptest.NewRecorder(), f.calls
		if c.token != "" {
			r.Header.Set("Authorization", "Bearer "+c.token)
		}
		g.handler().ServeHTTP(w, r)
		if w.Code != c.want || f.calls > calls != c.forwarded || w.Header().Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("%s: status %d after %d calls, with %v", c.name, w.Code, f.calls-calls, w.Header())
		}
	}
}

func TestListensOnLoopbackOnly(t *testing.T) {
	for _, address := range []string{":8460", "0.0.0.0:8460", "[::]:8460", "web17:8460"} {
		if _, err := Listen(address); err == nil || !strings.Contains(err.Error(), "ssh -L") {
			t.Errorf("%s: %v", address, err)
		}
	}
}

func TestPageCarriesThePolicy(t *testing.T) {
	w := httptest.NewRecorder()
	Page().ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil))
	if got := w.Header().Get("Content-Security-Policy"); w.Code != http.StatusOK || !strings.HasPrefix(got, "default-src 'none'") || strings.Contains(got, "unsafe") {
		t.Errorf("status %d, policy %q", w.Code, got)
	}
}

func TestOverviewKeepsLinkFaultsInAHostStorm(t *testing.T) {
	now := time.Now()
	open := []api.Finding{{ID: "link", State: api.Open, Kind: api.Loss, Link: &api.Link{FromDevice: "tor3"}, Tuples: make([]api.Tuple, 9)}}
	var status api.Status
	for i := range 5000 {
		open = append(open, api.Finding{ID: fmt.Sprint(i), State: api.Open, Kind: api.Host, From: api.Instant(1 + i)})
		status.Agents = append(status.Agents, api.AgentStatus{State: "silent"})
	}
	o := Summarize(status, open, nil, nil, []api.Mute{{Device: "tor3", Until: now.Add(time.Hour)}}, now)
	if last := o.Open[len(o.Open)-1]; len(o.Open) != listed+1 || last.ID != "link" || len(last.Tuples) != 1 || fmt.Sprint(o.Silenced) != "[link]" {
		t.Errorf("%d open, the last being %+v; silenced: %v", len(o.Open), last, o.Silenced)
	}
	if o.OpenKinds[api.Host] != 5000 || o.AgentStates["silent"] != 5000 || len(o.Status.Agents) != listed {
		t.Errorf("kinds %v, states %v, %d agents", o.OpenKinds, o.AgentStates, len(o.Status.Agents))
	}
}
