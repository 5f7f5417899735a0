package fleet

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/verify"
)

func TestAFindingsCableThatTheTopologyLacksIsUntested(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	o, err := m.currentOrders(t.Context())
	must(t, err)
	go performTasks(t, m, o)
	link, renamed := o.topology.API(0), o.topology.API(0)
	renamed.ToDevice = "former"
	must(t, m.Change(store.Change{Findings: []api.Finding{
		{ID: "f", Kind: api.Loss, State: api.Closed, Suspects: []api.Link{link, renamed, renamed.Reverse()}, LastSeen: time.Now()},
	}}))
	w := httptest.NewRecorder()
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.PathVerify, strings.NewReader(`{"finding": "f"}`))
	r.Header.Set("Content-Type", "application/json")
	must(t, m.ServeVerify(w, r))
	var results []api.Verification
	must(t, json.Unmarshal(w.Body.Bytes(), &results))
	untested := func(v api.Verification) bool { return v.Outcome == api.Untested && v.Directions[0].Link == renamed }
	if len(results) != 2 || !slices.ContainsFunc(results, untested) {
		t.Errorf("got %+v", results)
	}
}

func TestATestThatPanicsLeavesItsCableUntested(t *testing.T) {
	t.Parallel()
	topo := parse(t, threeHosts)
	if v := testCable(t.Context(), &verify.Fleet{Topology: topo}, 0, nil); v.Outcome != api.Untested { // it has no clock
		t.Errorf("got %+v", v)
	}
}
