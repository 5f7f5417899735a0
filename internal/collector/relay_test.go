package collector

import (
	"encoding/json"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
	"dropsight/internal/creds"
)

func TestEveryNodeGivesAgentsTheLeadersAnswers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	for round, csv := range []string{twoHosts, threeHosts, twoHosts} {
		c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(csv), nil))
		for i, n := range c.nodes {
			agent := client.New([]string{n.Address}, c.credentials(creds.Agent))
			defer agent.Close()
			reply, timing, err := agent.TimedHeartbeat(t.Context(), &api.Heartbeat{Name: "a"})
			c.must(err)
			_, l := c.leader()
			if want := l.manager.Scope().Plan.Roster(); !reflect.DeepEqual(reply.Roster, &want) || reply.Assignment.Roster != want.Version {
				t.Errorf("node %d gave %+v, want the roster %+v", i, reply, want)
			}
			if timing.Node != l.cfg.Address {
				t.Errorf("node %d says that the timeline is %s's, not %s's", i, timing.Node, l.cfg.Address)
			}
			if _, err := agent.Heartbeat(t.Context(), &api.Heartbeat{Name: "z"}); client.StatusOf(err) != http.StatusNotFound {
				t.Errorf("node %d told a stranger %v", i, err)
			}
			// A client would also try the leader if this node were slow.
			count, before := 3*round+i+1, n.running.Stats().Reports
			upload, err := json.Marshal(api.Upload{Reports: reportsOf(1, count)})
			c.must(err)
			status, _, body := c.request(creds.Agent, n, http.MethodPost, api.PathReports, upload)
			if listed, acked := len(c.reports()), n.running.Stats().Reports-before; status/100 != 2 || listed != count || acked != uint64(count) {
				t.Errorf("node %d answered %d %s: of %d reports, it counts %d, and %d are listed", i, status, body, count, acked, listed)
			}
			// The history checker aims its faults by this header.
			repeat := []byte(`{"reports":[{"id":"1-1"}]}`)
			if _, header, _ := c.request(creds.Agent, n, http.MethodPost, api.PathReports, repeat); header.Get(api.LeaderHeader) != l.cfg.Address {
				t.Errorf("node %d says that %q committed an upload, not %s", i, header.Get(api.LeaderHeader), l.cfg.Address)
			}
			if status, _, body := c.request(creds.Agent, n, http.MethodPost, api.PathHeartbeat, []byte(`{"name":"a"}`)); !strings.Contains(body, `"racks"`) {
				t.Errorf("node %d answered JSON with %d %s", i, status, body)
			}
		}
	}
}

func TestAFollowerThatCannotRelayRefersAgentsToTheLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, twoHosts)
	for _, n := range c.nodes {
		n.extend = func(running *Collector) { // a route with a host goes before one without
			running.Handle("POST 127.0.0.1/v1/relay/", creds.Collector, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }))
		}
	}
	c.start(c.nodes...)
	for _, n := range c.nodes {
		for path, body := range map[string]string{api.PathHeartbeat: `{"name":"a"}`, api.PathReports: `{"reports":[{"id":"1-1"}]}`} {
			// The leader's 500 leaves open whether the reports were saved.
			want := map[string]int{api.PathHeartbeat: http.StatusServiceUnavailable, api.PathReports: http.StatusInternalServerError}[path]
			c.eventually("the node serves or refers an agent", func() bool {
				leader, _ := c.leader()
				status, header, _ := c.request(creds.Agent, n, http.MethodPost, path, []byte(body))
				return (n == leader && status/100 == 2 || n != leader && status == want) && header.Get(api.LeaderHeader) == leader.Address
			})
		}
	}
}

func TestANodeWithoutAMajorityAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	c.stop(c.nodes[1:]...)
	upload := func(id string) (int, http.Header, string) {
		return c.request(creds.Agent, c.nodes[0], http.MethodPost, api.PathReports, []byte(`{"reports":[{"id":"`+id+`"}]}`))
	}
	// If it still took itself for the leader, this one is in its log, and may yet be committed.
	first, _, body := upload("1-1")
	if first != http.StatusServiceUnavailable && first != http.StatusInternalServerError {
		t.Errorf("%d %s", first, body)
	}
	if status, _, body := upload("1-2"); status != http.StatusServiceUnavailable {
		t.Errorf("%d %s", status, body)
	}
	c.start(c.nodes[1:]...)
	c.leader()
	for _, saved := range c.reports() {
		if saved.ID.N == 2 || first == http.StatusServiceUnavailable {
			t.Errorf("%s got 503, and is saved", saved.ID)
		}
	}
}

func TestHeartbeatsThatWereHeldUpChangeNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	c.beat(api.Heartbeat{Name: "a", Run: 1})
	_, l := c.leader()
	body, err := api.Marshal(api.Heartbeat{Name: "a", Run: 1, Goodbye: true})
	c.must(err)
	if a := l.manager.Answer(t.Context(), &fleet.Beat{Body: body, At: l.Timeline.Now().Add(-2 * time.Second)}); a.Status != http.StatusTooManyRequests || c.status().Agents[0].State == "stopped" {
		t.Errorf("an old goodbye got %+v", a)
	}
}

func TestAFullNodeServesAgentsOneRequestAtATime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, twoHosts)
	c.nodes[0].extend = func(running *Collector) { running.conns = httpapi.NewConnsFor(64) }
	c.start(c.nodes...)
	c.leader()
	for range 32 {
		c.dialAsAgent(creds.Agent)
	}
	line := c.dialAsAgent(creds.Agent)
	body, err := api.Marshal(api.Upload{Reports: reportsOf(1, 1)})
	c.must(err)
	if status, reply, err := line.ask("POST /v1/reports", "", string(body)); status != http.StatusNoContent {
		t.Errorf("%d %s %v", status, reply, err)
	}
	if status, _, err := line.ask("POST /v1/reports", "", string(body)); err == nil {
		t.Errorf("the connection was kept, and gave %d", status)
	}
	c.must(c.agent.Upload(t.Context(), reportsOf(1, 2)))
}

func TestTheLeaderSendsAgentsOnlyToFollowersThatCanShareThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	c.eventually("the leader advises a follower", func() bool {
		n, _ := c.leader()
		_, header, _ := c.request(creds.Agent, n, http.MethodPost, api.PathHeartbeat, []byte(`{"name":"a"}`))
		return header.Get(api.MoveHeader) != "" && header.Get(api.MoveHeader) != n.Address
	})
	well := replica.Member{Voter: true, Reachable: true, Current: true}
	group := []replica.Member{{Leader: true}, well, {Voter: true}, well}
	if len(followersFor(group, 200, 100)) != 2 || followersFor(group, 210, 100) != nil || followersFor(group[:3], 10, 100) != nil {
		t.Error("want the two followers that are well, unless the fleet is too large for them or one is missing")
	}
}
