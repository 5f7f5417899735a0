package collector

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/creds"
)

// settledMachines returns machines once their claims are saved.
func (c *cluster) settledMachines() []*machine {
	machines := c.machines()
	for _, m := range machines {
		c.awaitRun(m.run)
	}
	return machines
}

func (c *cluster) awaitRun(run uint64) {
	c.eventually("the run has an owner", func() bool {
		_, l := c.leader()
		note, _ := l.Note(c.Context(), fmt.Sprint("collector/run/", run))
		return note != nil
	})
}

func TestTheHeirOfANameCannotUseUpTheIDsOfItsFormerHolder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	machines := c.settledMachines()
	c.load(swapped...)
	expectStates(t, machines, "b", "a", "c")
	retiring := reportsOf(2, 1)
	retiring[0].Replaces = []api.IDRange{{First: api.ReportID{Run: 1, N: 1}, Last: 100}}
	c.must(machines[1].Upload(t.Context(), retiring))
	if err := machines[1].Upload(t.Context(), reportsOf(1, 1)); err == nil {
		t.Error("the heir used an id of the other's run")
	}
	c.must(machines[0].Upload(t.Context(), []api.Report{{ID: api.ReportID{Run: 1, N: 2}, Agent: "b"}}))
	if saved := c.reports(); len(saved) != 2 || saved[1].Agent != "b" {
		t.Errorf("saved: %+v", saved)
	}
}

func TestAFollowerThatHasNotHeardOfARenamingSavesNothing(t *testing.T) {
	t.Parallel()
	var behind atomic.Pointer[testNode]
	c := startFiltered(t, func(to *testNode, batch []byte) bool {
		return to == behind.Load() && bytes.Contains(batch, []byte("collector/history"))
	})
	leader, _ := c.leader()
	follower := c.nodes[(slices.Index(c.nodes, leader)+1)%3]
	upload := func(id string) int {
		status, _, _ := c.request(creds.Agent, follower, http.MethodPost, api.PathReports, []byte(`{"reports":[{"agent":"a","id":"`+id+`"}]}`))
		return status
	}
	c.eventually("the follower takes a report", func() bool {
		return follower.running.node.Format() >= store.Format7 && upload("1-1") == http.StatusNoContent
	})
	behind.Store(follower)
	c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(strings.ReplaceAll(twoHosts, "a,host", "z,host")), nil))
	upload("1-2")
	behind.Store(nil)
	c.eventually("it takes the next", func() bool { return upload("1-2") == http.StatusNoContent })
	if saved := c.reports(); len(saved) != 2 || saved[1].Agent != "z" {
		t.Errorf("saved: %+v", saved)
	}
}

func TestAnAgentThatHasLostItsHostDeliversOnlyWhatItSawBefore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	moved := c.settledMachines()[0]
	_, l := c.leader()
	before := l.Timeline.Now()
	successor := &machine{c.issue("a"), c, addrA, "", 9}
	successor.SetSecret("another")
	expectStates(t, []*machine{successor}, "a")
	c.awaitRun(9)
	upload := func(n uint64, at api.Instant) error {
		reports := hitAt("a", 1, addrA)
		reports[0].ID, reports[0].At, reports[0].Hits[0].At = api.ReportID{Run: 1, N: n}, before, at
		return moved.Upload(t.Context(), reports)
	}
	c.must(upload(1, before))
	if upload(2, l.Timeline.Now()) == nil {
		t.Error("it speaks for the time of its successor")
	}
	if c.revokeOrLift("a", false); upload(3, before) == nil {
		t.Error("it speaks for a revoked host")
	}
}

func TestOnlyAdmittedHostsMoveTheTimelineThoughAllShareAnAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.settledMachines()
	c.revokeOrLift("c", false)
	n, l := c.leader()
	ahead := l.Timeline.Now().Add(time.Hour)
	transport := &http.Transport{TLSClientConfig: c.credentials(creds.Agent).ClientTLS()}
	defer transport.CloseIdleConnections()
	moves := func(secrets ...string) bool {
		for _, secret := range secrets {
			req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+n.Address+api.PathHeartbeat, nil)
			c.must(err)
			req.Header.Set(api.SecretHeader, secret)
			req.Header.Set(api.TimelineHeader, strconv.FormatInt(int64(ahead), 10))
			resp, err := transport.RoundTrip(req)
			c.must(err)
			resp.Body.Close()
		}
		return l.Timeline.Now() >= ahead
	}
	time.Sleep(3 * time.Second) // a new leader decides nothing sooner
	if moves(addrA.String(), addrC.String(), "a stranger", "another") {
		t.Fatal("one host, a revoked one and strangers moved it")
	}
	if !moves(addrA.String(), addrB.String()) {
		t.Error("two hosts of three did not move it")
	}
}

func TestLiftingTheHeirsRevocationLeavesThatOfTheNamesFormerHolder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	file := c.issue("c")
	c.revokeOrLift("c", false)
	c.load("a,host", "c,host", "c,host,eth0,"+addrC.String()+",tor,swp3\n", "")
	c.revokeOrLift("c", false)
	if c.revokeOrLift("c", true); works(t, file) {
		t.Error("the departed machine's file works")
	}
	expectStates(t, c.machines()[:1], "c")
	if c.revokeOrLift("c", true); !works(t, file) {
		t.Error("a second lift does not free it")
	}
}

func TestAFormerHolderHasItsOwnTimeAndIDsAndNoOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	moved := c.settledMachines()[0]
	_, l := c.leader()
	before := l.Timeline.Now()
	successor := &machine{c.issue("a"), c, addrA, "", 9}
	successor.SetSecret("another")
	expectStates(t, []*machine{successor}, "a")
	c.awaitRun(9)
	between := l.Timeline.Now()
	successor.run = 10
	expectStates(t, []*machine{successor}, "a")
	c.awaitRun(10)
	upload := func(run uint64, at api.Instant) error {
		theirs := []api.IDRange{{First: api.ReportID{Run: 10, N: 1}, Last: 100}}
		return moved.Upload(t.Context(), []api.Report{{ID: api.ReportID{Run: run, N: 1}, Agent: "a", At: at, Replaces: theirs}})
	}
	if upload(1, between) == nil {
		t.Error("its successor's restart gave it more time")
	}
	if upload(10, before) == nil {
		t.Error("it used an id of its successor")
	}
	if err := upload(77, before); err != nil {
		t.Errorf("a run that it began while cut off: %v", err)
	}
	c.must(successor.Upload(t.Context(), reportsOf(10, 2)))
	if saved := c.reports(); len(saved) != 3 {
		t.Errorf("saved: %+v", saved)
	}
}
