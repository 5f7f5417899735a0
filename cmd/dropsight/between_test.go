package main

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
)

func TestBetweenExitsAsVerifyDoesAndWaitsForARecentSpan(t *testing.T) {
	fleet := clienttest.NewFleet(t)
	t.Setenv("DROPSIGHT_CREDENTIALS", fleet.Path(creds.Viewer))
	// The second host's name is the outcome to give. For "recent" it is that only once the span has an end.
	t.Setenv("DROPSIGHT_COLLECTORS", fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		q := r.URL.Query()
		answer := api.Between{A: q.Get("a"), Outcome: api.Outcome(q.Get("b")), Until: time.Now()}
		switch {
		case answer.A == "nobody":
			w.WriteHeader(http.StatusNotFound)
		case answer.A == "recent" && !q.Has("until"):
			answer.Outcome, answer.Pending = api.CannotSay, true
		case answer.Outcome == api.CannotSay:
			answer.Unwatched = []api.Unwatched{{What: "tor:1 -> agg:1", Others: 2, Why: "drained"}}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	for args, want := range map[string]struct {
		exit int
		says string
	}{
		"a clean --since 14:02": {0, "clean"}, "a harmed": {1, "harmed"}, "a unknown": {2, "tor:1 -> agg:1 and 2 other links"}, "recent clean": {0, "clean"},
		"a unknown --json": {2, `"outcome": "unknown"`}, "nobody clean": {2, ""}, "a": {2, ""}, "a clean --since soon": {2, ""}, "a clean --soon": {2, ""},
	} {
		if exit, out := exitOf(t, "between "+args); exit != want.exit || !strings.Contains(out, want.says) {
			t.Errorf("between %s: exit %d, want %d: %s", args, exit, want.exit, out)
		}
	}
}

func TestBetweenKeepsTheEndOfASpanThatHasNotEnded(t *testing.T) {
	fleet := clienttest.NewFleet(t)
	t.Setenv("DROPSIGHT_CREDENTIALS", fleet.Path(creds.Viewer))
	var asked atomic.Int32
	t.Setenv("DROPSIGHT_COLLECTORS", fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		answer := api.Between{Outcome: api.Clean, Until: time.Now()}
		if until, _ := time.Parse(time.RFC3339, r.URL.Query().Get("until")); until.After(answer.Until) {
			answer.Outcome, answer.Pending = api.CannotSay, asked.Add(1) == 1
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	if exit, out := exitOf(t, "between a b --until "+time.Now().Add(time.Hour).Format(time.RFC3339)); exit != exitUntested {
		t.Errorf("exit %d: %s", exit, out)
	}
}

func TestABadSettingIsNoVerdict(t *testing.T) {
	t.Setenv("DROPSIGHT_JSON", "yes")
	for _, args := range []string{"between a b", "verify tor:swp1"} {
		if exit, _ := exitOf(t, args); exit != exitUntested {
			t.Errorf("%s: exit %d", args, exit)
		}
	}
}
