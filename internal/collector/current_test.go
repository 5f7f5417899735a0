package collector

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/replica"
	"dropsight/internal/creds"
)

// startFiltered starts three nodes, which drop the batches of Raft messages that drop picks.
func startFiltered(t *testing.T, drop func(to *testNode, batch []byte) bool) *cluster {
	c := newCluster(t, 3, twoHosts)
	for _, n := range c.nodes {
		n.extend = func(running *Collector) { // a route with a host goes before one without
			running.Handle("POST 127.0.0.1"+replica.PathPrefix+"messages", creds.Collector, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if batch, err := io.ReadAll(r.Body); err == nil && !drop(n, batch) {
					r.Body = io.NopCloser(bytes.NewReader(batch))
					running.node.ServeHTTP(w, r)
				}
			}))
		}
	}
	c.start(c.nodes...)
	return c
}

func TestAFollowerThatHasNotHeardOfARevocationSavesNothing(t *testing.T) {
	t.Parallel()
	var behind atomic.Pointer[testNode]
	c := startFiltered(t, func(to *testNode, batch []byte) bool {
		return to == behind.Load() && bytes.Contains(batch, []byte("collector/revoked"))
	})
	leader, _ := c.leader()
	follower := c.nodes[(slices.Index(c.nodes, leader)+1)%3]
	upload := func(id string) int {
		status, _, _ := c.request(creds.Agent, follower, http.MethodPost, api.PathReports, []byte(`{"reports":[{"id":"`+id+`"}]}`))
		return status
	}
	c.eventually("the follower takes a report", func() bool { return upload("1-1") == http.StatusNoContent })
	behind.Store(follower)
	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathRevocations, api.RevokeRequest{Revocations: []api.Revocation{{Shared: true}}}, nil))
	if status := upload("1-2"); status != http.StatusServiceUnavailable || len(c.reports()) != 1 {
		t.Errorf("a revoked agent got %d, and %d reports are saved", status, len(c.reports()))
	}
	behind.Store(nil)
	c.eventually("it refuses the agent itself", func() bool { return upload("1-2") == http.StatusForbidden })
}

// To itself, a leader that has just been cut off looks as one does that wakes from a hang in which its clock stood still.
func TestALeaderThatMayHaveBeenReplacedGivesNoOrders(t *testing.T) {
	t.Parallel()
	var cut atomic.Pointer[testNode]
	c := startFiltered(t, func(to *testNode, _ []byte) bool { return to == cut.Load() })
	body, err := api.Marshal(api.Heartbeat{Name: "a", Run: 1})
	c.must(err)
	n, l := c.leader()
	cut.Store(n)
	if a := l.manager.Answer(t.Context(), &fleet.Beat{Body: body, At: l.Timeline.Now()}); a.Status != http.StatusServiceUnavailable || a.Reply != nil {
		t.Errorf("it answered with status %d and %d bytes of orders", a.Status, len(a.Reply))
	}
}

func TestANodeThatIsCutOffRefusesNobodyByItsOldState(t *testing.T) {
	t.Parallel()
	var cut atomic.Pointer[testNode]
	c := startFiltered(t, func(to *testNode, _ []byte) bool { return to == cut.Load() })
	leader, _ := c.leader()
	follower := c.nodes[(slices.Index(c.nodes, leader)+1)%3]
	upload := func() int {
		status, _, _ := c.request(creds.Agent, follower, http.MethodPost, api.PathReports, []byte(`{"reports":[{"id":"1-1","agent":"a"}]}`))
		return status
	}
	c.revokeOrLift("a", false)
	c.eventually("the follower refuses the host", func() bool { return upload() == http.StatusForbidden })
	cut.Store(follower)
	if status, _, body := c.request(creds.Operator, leader, http.MethodPost, api.PathRevocations, []byte(`{"revocations":[{"host":"a"}],"lift":true}`)); status != http.StatusOK {
		t.Fatal(status, body)
	}
	if status := upload(); status != http.StatusServiceUnavailable {
		t.Errorf("after the lift it gives %d", status)
	}
}
