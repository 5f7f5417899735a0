package collector

import (
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

// played is an agent that follows its orders.
type played struct {
	*cluster
	hb    api.Heartbeat
	holds api.Assignment
	last  *api.HeartbeatReply
}

func (c *cluster) play(name, version string) *played {
	return &played{cluster: c, hb: api.Heartbeat{Name: name, Run: 1, Version: version, Counters: api.Counters{Sent: 1}}}
}

func (p *played) checkIn() *api.Assignment {
	p.Helper()
	p.hb.Assignment = p.holds.Version
	if p.last = p.beat(p.hb); p.last.Assignment != nil {
		p.holds = *p.last.Assignment
	} else if amended := p.holds.Amended(p.last.Amendment); amended != nil {
		p.holds = *amended
	}
	if p.last.Roster != nil {
		p.hb.Roster = p.last.Roster.Version
	}
	return &p.holds
}

func (p *played) peers() bool { return len(p.holds.Sources[0].Shares) > 0 }

func (c *cluster) pause(request api.PauseRequest) (s api.PauseStatus) {
	c.Helper()
	c.must(c.operator.Do(c.Context(), http.MethodPost, api.PathPause, request, &s))
	return s
}

var addrA, addrB, addrC = netip.MustParseAddr("198.18.0.2"), netip.MustParseAddr("198.18.0.4"), netip.MustParseAddr("198.18.0.6")

func TestAPauseReachesEveryAgentAndOutlastsItsLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, threeHosts)
	a, b, old := c.play("a", "v2"), c.play("b", "v2"), c.play("c", "")
	all := func() {
		for _, p := range []*played{a, b, old, a, b, old} {
			p.checkIn()
		}
	}
	all()
	if s := c.pause(api.PauseRequest{By: "kim"}); s.Paused != 3 || s.Waiting.Count != 3 {
		t.Errorf("at once: %+v", s)
	}
	if !a.checkIn().Paused || a.last.Amendment == nil || !old.checkIn().Paused || old.peers() {
		t.Errorf("a got %+v, and an agent that knows no pauses %+v", a.last, old.holds)
	}
	c.failOver()
	all()
	if s := c.status(); !a.holds.Paused || s.Agents[0].State != "paused" || s.Pauses[0].By != "kim" || s.Versions["v2"] != 2 || s.Unwatched != 0 {
		t.Errorf("after a failover: %+v", s)
	}

	c.pause(api.PauseRequest{Resume: true, Devices: []string{"A", "c"}})
	all()
	if a.holds.Paused || !b.holds.Paused || !old.peers() || !slices.Equal(a.holds.Absent, []netip.Addr{addrB}) {
		t.Errorf("with only b paused, a holds %+v, and b %+v", a.holds, b.holds)
	}
	c.pause(api.PauseRequest{Resume: true})
	all()
	if s := c.pause(api.PauseRequest{Resume: true}); b.holds.Paused || !b.peers() || len(a.holds.Absent) != 0 || s.Waiting.Count+s.Paused != 0 {
		t.Errorf("at the end: %+v, and b holds %+v", s, b.holds)
	}
	for body, want := range map[string]int{`{"device":"a"}`: http.StatusBadRequest, `{"devices":["a","z"]}`: http.StatusNotFound} {
		if status, _, reply := c.request(creds.Operator, c.nodes[0], http.MethodPost, api.PathPause, []byte(body)); status != want || len(c.status().Pauses) > 0 {
			t.Errorf("%s: %d %s", body, status, reply)
		}
	}
}

func TestAPauseWakesAgentsAtEveryNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	woken := make(chan struct{}, len(c.nodes))
	for _, n := range c.nodes {
		agent := client.New([]string{n.Address}, c.credentials(creds.Agent))
		reply, err := agent.Heartbeat(t.Context(), &api.Heartbeat{Name: "a"})
		c.must(err)
		waker := agent.NewWaker()
		waker.Replied(reply)
		go waker.Run(t.Context(), func() { woken <- struct{}{} })
	}
	time.Sleep(100 * time.Millisecond)
	if len(woken) > 0 {
		t.Fatal("woken without news")
	}
	c.pause(api.PauseRequest{})
	c.eventually("all are woken", func() bool { return len(woken) == len(c.nodes) })
}

func TestAnAgentOutsideTheTopologyIsListed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	_, err := c.agent.Heartbeat(t.Context(), &api.Heartbeat{Hostname: "c", Addresses: []netip.Addr{addrC}})
	if s := c.status().Strangers; client.StatusOf(err) != http.StatusNotFound || len(s) != 1 || s[0].Hostname != "c" {
		t.Errorf("got %v, and the status lists %+v", err, s)
	}
}

func hitAt(agent string, n uint64, dst netip.Addr) []api.Report {
	return []api.Report{{ID: api.ReportID{Run: 1, N: n}, Agent: agent, Hits: []api.Hit{{Kind: api.Loss, Tuple: api.Tuple{Src: addrC, Dst: dst}}}}}
}

func TestAHostsCredentialsSpeakOnlyForItUntilRevoked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, threeHosts)
	leader, _ := c.leader()
	follower := c.nodes[(slices.Index(c.nodes, leader)+1)%3]
	issue := func() *client.Client {
		_, err := creds.Issue(c.dir, []string{"a"}, true)
		c.must(err)
		own, err := creds.Load(filepath.Join(c.dir, creds.HostsDir, "a.pem"))
		c.must(err)
		return client.New([]string{follower.Address}, own)
	}
	beat := func(from *client.Client, name string, run uint64) int {
		_, err := from.Heartbeat(t.Context(), &api.Heartbeat{Name: name, Run: run})
		return client.StatusOf(err)
	}
	upload := func(from *client.Client, reports []api.Report) int {
		return client.StatusOf(from.Upload(t.Context(), reports))
	}
	expect := func(what string, got, want int) {
		t.Helper()
		if got != want {
			t.Errorf("%s: status %d, want %d", what, got, want)
		}
	}
	own := issue()
	expect("the shared file first", beat(c.agent, "a", 7), 0)
	expect("its own name", beat(own, "a", 1), 0)
	expect("the shared file afterwards", beat(c.agent, "a", 7), http.StatusConflict)
	expect("another's name", beat(own, "b", 1), http.StatusForbidden)
	c.eventually("the shared file cannot report for it", func() bool { return upload(c.agent, hitAt("a", 9, addrA)) == http.StatusUnprocessableEntity })
	expect("its own report", upload(own, hitAt("a", 1, addrA)), 0)
	expect("one from before a renaming", upload(own, hitAt("was-a", 2, addrA)), 0)
	expect("another's report", upload(own, hitAt("b", 3, addrB)), http.StatusUnprocessableEntity)
	expect("another's five-tuple", upload(own, hitAt("a", 4, addrB)), http.StatusUnprocessableEntity)

	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathRevocations, api.RevokeRequest{Revocations: []api.Revocation{{Host: "A"}, {Shared: true}}}, nil))
	expect("a revoked heartbeat", beat(own, "a", 1), http.StatusForbidden)
	expect("a revoked report", upload(own, hitAt("a", 5, addrA)), http.StatusForbidden)
	expect("the revoked shared file", beat(c.agent, "b", 1), http.StatusForbidden)
	expect("the same report with new credentials", upload(issue(), hitAt("a", 5, addrA)), 0)
}

func TestRoundTripsAreServedByRack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	a := c.play("a", "v2")
	a.checkIn()
	a.hb.RoundTrips = []api.RoundTrips{{Micros: []uint32{100, 200, 900}, Answered: 3, Unanswered: 1}}
	a.checkIn()
	var l api.Latency
	c.must(c.viewer.Do(t.Context(), http.MethodGet, api.PathLatency+"?rack=TOR", nil, &l))
	if want := (api.RackLatency{P50MS: 0.2, P99MS: 0.9, Reached: 0.75, Samples: 3}); !slices.Equal(l.Pairs, []api.RackLatency{want}) {
		t.Errorf("got %+v", l)
	}
}

func TestAPauseTellsPeersOnlyWhatChanged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts+"d,host,eth0,198.18.0.8,tor,swp4\ntor,switch,swp4,198.18.0.9,,\n")
	a := c.play("a", "v2")
	c.pause(api.PauseRequest{Devices: []string{"b"}})
	c.eventually("a is probing", func() bool { a.checkIn(); return c.status().Agents[0].State == "probing" })
	c.pause(api.PauseRequest{Devices: []string{"c"}})
	if absent := a.checkIn().Absent; a.last.Amendment == nil || !slices.Equal(a.last.Amendment.Gone, []netip.Addr{addrC}) || len(absent) != 2 {
		t.Errorf("a got %+v, and skips %v", a.last, absent)
	}
}

func TestAPauseCountsOnlyTheAgentsThatItTold(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	a, b := c.play("a", "v2"), c.play("b", "v2")
	for _, p := range []*played{a, b, a, b} {
		p.checkIn()
	}
	b.hb.Goodbye = true
	b.checkIn()
	c.eventually("a has followed", func() bool { a.checkIn(); a.checkIn(); return c.pause(api.PauseRequest{}).Untold < 3 })
	var text strings.Builder
	c.must(render.Pauses(&text, new(c.pause(api.PauseRequest{}))))
	if got := text.String(); !strings.HasPrefix(got, "1 of 3 hosts paused.") || !strings.Contains(got, "not told until they start: b, c.") {
		t.Error(got)
	}
}

func TestANewRosterComesWithAnAssignmentThatFitsIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	a := c.play("a", "v2")
	c.pause(api.PauseRequest{Devices: []string{"c"}})
	c.eventually("a is probing", func() bool { a.checkIn(); return c.status().Agents[0].State == "probing" })
	c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(twoHosts), nil)) // changes the roster, and whom a skips
	if a.checkIn(); a.last.Roster == nil || a.holds.Roster != a.last.Roster.Version {
		t.Errorf("a holds %+v, after the reply %+v", a.holds, a.last)
	}
}
