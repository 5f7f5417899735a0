package main

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
)

func TestVerifyGoesOnThroughAFailureAndKeepsEachCablesWorstTest(t *testing.T) {
	fleet := clienttest.NewFleet(t)
	t.Setenv("DROPSIGHT_CREDENTIALS", fleet.Path(creds.Operator))
	var mu sync.Mutex
	calls, tests := 0, map[string]int{}
	// Each target is a cable, whose port gives the outcome of its first test. Later ones are clean.
	t.Setenv("DROPSIGHT_COLLECTORS", fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		var request api.BatchRequest
		if calls++; json.NewDecoder(r.Body).Decode(&request) != nil || calls == 2 {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		next := request.Targets[slices.IndexFunc(request.Targets, func(s string) bool { return !slices.Contains(request.Skip, s) })]
		device, outcome, _ := strings.Cut(next, ":")
		if tests[next]++; tests[next] > 1 {
			outcome = string(api.Clean)
		}
		d := api.LinkTest{Link: api.Link{FromDevice: device}, Outcome: api.Outcome(outcome), Sent: 10}
		v := api.Verification{Outcome: d.Outcome, Directions: []api.LinkTest{d}}
		_ = json.NewEncoder(w).Encode(api.Batch{Cables: request.Targets, Tested: []string{next}, Results: []api.Verification{v}})
	}))
	status, out := exitOf(t, "verify --json --for 3s a:clean b:harmed c:untested")
	var got []api.Verification
	if err := json.Unmarshal([]byte(out), &got); err != nil || status != 1 || len(got) != 3 {
		t.Fatalf("exit %d: %s", status, out)
	}
	for i, want := range []api.Outcome{api.Clean, api.Harmed, api.Untested} {
		if retested := got[i].Directions[0].Sent > 10; got[i].Outcome != want || retested == (want == api.Harmed) {
			t.Errorf("%+v", got[i])
		}
	}
	for args, want := range map[string]int{"d:clean e:clean": 0, "f:clean g:untested": 2, "h:clean --for soon": 2} {
		if got, _ := exitOf(t, "verify "+args); got != want {
			t.Errorf("verify %s: exit %d, want %d", args, got, want)
		}
	}
}

func TestVerifyAsksAgainIfItsLeaderStepsDownLateInATest(t *testing.T) {
	const longerThanASearch = 7 * time.Second
	fleet := clienttest.NewFleet(t)
	t.Setenv("DROPSIGHT_CREDENTIALS", fleet.Path(creds.Operator))
	var tests atomic.Int32
	t.Setenv("DROPSIGHT_COLLECTORS", fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		var request api.VerifyRequest
		if json.NewDecoder(r.Body).Decode(&request) == nil && tests.Add(1) == 1 {
			time.Sleep(longerThanASearch)
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode([]api.Verification{{Outcome: api.Clean}})
	}))
	if status, out := exitOf(t, "verify tor3:swp1"); status != 0 {
		t.Errorf("exit %d: %s", status, out)
	}
}
