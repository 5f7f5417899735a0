package collector

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/records"
	"dropsight/internal/collector/store"
	"dropsight/internal/creds"
)

func TestRepeatedUploadsAreKeptOnceAcrossFailovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	var agents sync.WaitGroup
	for i := range 8 {
		agents.Go(func() {
			all := reportsOf(uint64(i/2), 200)
			for n := 0; n < len(all); n += 2 {
				for c.agent.Upload(t.Context(), all[max(n-3, 0):n+2]) != nil && t.Context().Err() == nil {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	c.failOver()
	c.failOver()
	agents.Wait()
	seen := map[api.ReportID]bool{}
	for i, r := range c.reports() {
		if seen[r.ID] || r.Seq != uint64(i+1) {
			t.Fatalf("report %v is listed again, or out of turn as %d", r.ID, r.Seq)
		}
		seen[r.ID] = true
	}
	if len(seen) != 800 {
		t.Errorf("%d reports are listed, want 800", len(seen))
	}
}

func TestANewLeaderCarriesOnPlanTimelineAndFindings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	first := c.beat(api.Heartbeat{Run: 1, Addresses: []netip.Addr{netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("198.18.0.2")}})
	if first.Name != "a" || first.Roster == nil || first.Assignment == nil || len(first.Assignment.Keys) != 1 {
		t.Fatalf("the first reply is %+v", first)
	}
	trouble := reportsOf(1, 2)
	trouble[0].Host = []api.HostEvent{{Cause: api.Paused, At: first.Now.Add(-time.Second), Until: first.Now}}
	c.must(c.agent.Upload(t.Context(), trouble[:1]))
	c.eventually("the pause is a finding", func() bool { return len(c.findings()) == 1 })
	id := c.findings()[0].ID
	c.must(c.operator.Acknowledge(t.Context(), id, api.Acknowledgement{By: "kim"}))

	// This report may be located by either leader.
	trouble[1].Agent, trouble[1].Host = "b", trouble[0].Host
	c.must(c.agent.Upload(t.Context(), trouble[1:]))
	c.failOver()
	again := c.beat(api.Heartbeat{Run: 1, Name: "a", Roster: first.Roster.Version, Assignment: first.Assignment.Version})
	if again.Roster != nil || again.Assignment != nil || again.Now <= first.Now {
		t.Errorf("after the failover the reply is %+v", again)
	}
	pauses := func(host string) (found []api.Finding) {
		for _, f := range c.findings() {
			if f.Host == host && f.Cause == api.Paused {
				found = append(found, f)
			}
		}
		return found
	}
	c.eventually("the second pause is a finding", func() bool { return len(pauses("b")) == 1 })
	if got := pauses("a"); len(got) != 1 || got[0].ID != id || got[0].Acknowledged == nil {
		t.Errorf("the first finding became %+v", got)
	}
}

func TestRolesAreEnforcedOnEveryNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	peers := "POST /v1/raft/messages,POST /v1/raft/snapshot,POST /v1/raft/standing,POST /v1/offer,GET /v1/time,POST /v1/relay/reports,POST /v1/relay/heartbeats"
	operators := peers + ",PUT /v1/topology,POST /v1/silences,POST /v1/findings/x/ack,PUT /v1/members/h:1,DELETE /v1/members/h:1," +
		"POST /v1/key,GET /v1/backup,GET /debug/pprof/heap"
	for role, routes := range map[creds.Role]string{
		creds.Agent:    operators + ",GET /v1/findings,GET /v1/findings/x,GET /v1/reports,GET /v1/status,GET /v1/fabric,GET /v1/topology,GET /v1/silences",
		creds.Viewer:   operators + ",POST /v1/reports,POST /v1/heartbeat",
		creds.Operator: peers + ",POST /v1/reports",
	} {
		for route := range strings.SplitSeq(routes, ",") {
			method, path, _ := strings.Cut(route, " ")
			for _, n := range c.nodes {
				if status, _, body := c.request(role, n, method, path, nil); status != http.StatusForbidden {
					t.Errorf("%s, %s: %d %s", role, route, status, body)
				}
			}
		}
	}
}

func TestFollowersAskForViewers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	for _, n := range c.nodes {
		c.eventually("the node serves a viewer", func() bool {
			status, _, body := c.request(creds.Viewer, n, http.MethodGet, api.PathFindings, nil)
			return status == http.StatusOK && body == "[]\n"
		})
	}
}

func TestBadRequestsAreRefusedAndSaveNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	for _, bad := range []struct {
		role        creds.Role
		route, body string
		status      int
		says        string
	}{
		{creds.Agent, "POST /v1/reports", strings.Repeat(" ", api.MaxUpload+1), 413, "limit"},
		{creds.Agent, "POST /v1/reports", `{"reports":[`, 400, "malformed"},
		{creds.Agent, "POST /v1/reports", `{"id":"1-1"}`, 400, "reports"},
		{creds.Agent, "POST /v1/reports", `{"reports":[{"id":"1-1"},{"agent":"a"}]}`, 400, "needs an id"},
		{creds.Agent, "POST /v1/reports", `{"reports":[{"id":"1-1","wall":"2026-01-01T00:00:00+24:00"}]}`, 400, "RFC 3339"},
		{creds.Agent, "POST /v1/heartbeat", `{"name":"tor"}`, 404, "no host named"},
		{creds.Agent, "POST /v1/heartbeat", `{"addresses":["198.18.0.3"]}`, 404, "198.18.0.3"},
		{creds.Agent, "POST /v1/heartbeat", `{"addresses":["198.18.0.2","198.18.0.4"]}`, 404, "several hosts: a, b"},
		{creds.Collector, "POST /v1/relay/reports", "\x03\x08abc", 400, "not framed"},
		{creds.Viewer, "GET /v1/findings?kind=los", "", 400, "not one of"},
		{creds.Viewer, "GET /v1/findings?devise=tor", "", 400, "unknown parameter"},
		{creds.Viewer, "GET /v1/findings?since=yesterday", "", 400, "RFC 3339"},
		{creds.Viewer, "GET /v1/reports?limit=10001", "", 400, "at most"},
		{creds.Viewer, "GET /v1/reports?finding=x", "", 404, "no such finding"},
		{creds.Viewer, "GET /v1/nothing", "", 404, "no route"},
		{creds.Operator, "POST /v1/findings/x/ack", `{"by":"kim"}`, 404, "no such finding"},
		{creds.Operator, "POST /v1/silences", `{"device":"tar","until":"2999-01-01T00:00:00Z"}`, 404, "no device"},
		{creds.Operator, "PUT /v1/topology", twoHosts + "c,host,eth0,198.18.0.2,tor,swp3\n", 400, "line"},
		{creds.Operator, "PUT /v1/members/nowhere", "", 400, "HOST:PORT"},
		{creds.Operator, "DELETE /v1/members/" + c.nodes[0].Address, "", 409, "no majority"},
	} {
		method, path, _ := strings.Cut(bad.route, " ")
		status, _, body := c.request(bad.role, c.nodes[0], method, path, []byte(bad.body))
		var refusal api.Error
		if json.Unmarshal([]byte(body), &refusal) != nil || status != bad.status || !strings.Contains(refusal.Message, bad.says) {
			t.Errorf("%s %.60s: %d %s", bad.route, bad.body, status, body)
		}
	}
	if got := c.reports(); len(got) != 0 {
		t.Errorf("saved: %v", got)
	}
}

func TestListsSayWhereTheyGoOnAndWaitForChanges(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	n, l := c.leader()
	findings := make([]api.Finding, records.DefaultPage+5)
	for i := range findings {
		findings[i] = api.Finding{ID: fmt.Sprint("f", i), State: api.Closed, Kind: api.Host}
	}
	c.must(l.Change(store.Change{Findings: findings}))
	var listed []api.Finding
	for path := api.PathFindings; path != ""; {
		_, header, body := c.request(creds.Viewer, n, http.MethodGet, path, nil)
		var page []api.Finding
		c.must(json.Unmarshal([]byte(body), &page))
		listed = append(listed, page...)
		path, _, _ = strings.Cut(strings.TrimPrefix(header.Get("Link"), "<"), ">")
	}
	if len(listed) != len(findings) || listed[0].ID != findings[len(findings)-1].ID || len(c.findings()) != len(findings) {
		t.Fatalf("%d findings are listed, starting with %s", len(listed), listed[0].ID)
	}

	acked := make(chan error)
	time.AfterFunc(100*time.Millisecond, func() { acked <- c.operator.Acknowledge(t.Context(), "f3", api.Acknowledgement{By: "kim"}) })
	changes, err := c.viewer.Changes(t.Context(), client.Filter{}, listed[0].Revision, 30*time.Second)
	if c.must(<-acked); err != nil || len(changes) != 1 || changes[0].ID != "f3" {
		t.Errorf("the wait ended with %v, %v", changes, err)
	}
}

func TestRetentionRunsAndARepeatStaysOut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, twoHosts)
	c.nodes[0].Retention.ReportAge = time.Millisecond
	c.start(c.nodes...)
	c.must(c.agent.Upload(t.Context(), reportsOf(1, 10)))
	c.eventually("the reports have gone", func() bool { return len(c.reports()) == 0 })
	c.must(c.agent.Upload(t.Context(), reportsOf(1, 11)))
	_, l := c.leader()
	if totals, err := l.Totals(t.Context()); err != nil || totals.Seq != 11 {
		t.Errorf("%d reports were ever saved, want 11 (%v)", totals.Seq, err)
	}
}

func TestABackupRestoresReportsAndTheKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	key := c.beat(api.Heartbeat{Name: "a"}).Assignment.Keys[0]
	c.must(c.agent.Upload(t.Context(), reportsOf(1, 50)))
	backup, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	c.must(err)
	defer backup.Close()
	c.must(c.operator.Do(t.Context(), http.MethodGet, api.PathBackup, nil, backup))
	c.stop(c.nodes...)
	for _, n := range c.nodes {
		n.Dir = t.TempDir()
	}
	_, err = backup.Seek(0, 0)
	c.must(err)
	c.restore(c.nodes[2].Dir, backup)
	c.start(c.nodes...)
	c.must(c.agent.Upload(t.Context(), reportsOf(1, 51)))
	if got := c.reports(); len(got) != 51 || c.beat(api.Heartbeat{Name: "a"}).Assignment.Keys[0] != key {
		t.Errorf("%d reports are listed, or the key has changed", len(got))
	}
}
