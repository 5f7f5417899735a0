package collector

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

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
