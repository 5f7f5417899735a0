package collector

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/alert"
	"dropsight/internal/collector/store"
)

func TestOverviewCountsEveryFaultThatNobodyHasSeenTo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	_, l := c.leader()
	var findings []api.Finding
	add := func(n int, f api.Finding) {
		for range n {
			f.ID, f.State = fmt.Sprint("f", len(findings)), api.Closed
			findings = append(findings, f)
		}
	}
	add(3, api.Finding{Kind: api.Loss, LastSeen: time.Now().Add(-2 * api.MissedFor)})
	add(1, api.Finding{Kind: api.Unknown, Cause: api.Unlocated, Severity: api.Critical, LastSeen: time.Now()})
	add(2, api.Finding{Kind: api.Congestion, Severity: api.Warning, LastSeen: time.Now()})
	add(250, api.Finding{Kind: api.Loss, LastSeen: time.Now()})
	c.must(l.Change(store.Change{Findings: findings}))
	for _, f := range findings[len(findings)-12:] {
		c.must(c.operator.Acknowledge(t.Context(), f.ID, api.Acknowledgement{By: "kim"}))
	}
	o, _, err := l.overview(t.Context())
	if c.must(err); o.MissedCount != 1+250-12 || len(o.Missed) != 200 || len(o.Ended) != 10 {
		t.Errorf("%d missed, of which %d are listed, and %d others", o.MissedCount, len(o.Missed), len(o.Ended))
	}
}

func TestOverviewKeepsADrainedLinkUntilItTestsClean(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	_, l := c.leader()
	ports := c.probedPorts(l)
	link, seen := ports[0].Link, time.Now().Add(-30*24*time.Hour)
	unrepaired := func(change store.Change) int {
		c.must(l.Change(change))
		o, _, err := l.overview(t.Context())
		c.must(err)
		return o.UnrepairedCount
	}
	if n := unrepaired(store.Change{Findings: []api.Finding{{ID: "f", Kind: api.Loss, State: api.Closed, Ending: api.Drained, Link: &link, LastSeen: seen}}}); n != 1 {
		t.Errorf("%d unrepaired links after a drain", n)
	}
	clean := api.Verification{At: time.Now(), Outcome: api.Clean, Directions: []api.LinkTest{{Link: link}}}
	if n := unrepaired(store.Change{Verified: []store.Verified{{Finding: "f", Verification: clean}}}); n != 0 {
		t.Errorf("%d unrepaired links after a clean test", n)
	}
}

func TestATestOfALinkWithoutFindingsIsKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, twoHosts)
	alerts, err := alert.New(alert.Config{PageURL: "http://127.0.0.1:8460"})
	c.must(err)
	c.nodes[0].extend = OnCall(alerts)
	c.start(c.nodes...)
	_, l := c.leader()
	link := c.probedPorts(l)[0].Link
	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathPause, api.PauseRequest{By: "kim"}, nil)) // so that the test ends at once
	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathVerify, api.VerifyRequest{Device: link.FromDevice, Port: link.FromPort, By: "kim"}, nil))
	var coverage api.Coverage
	c.must(c.viewer.Do(t.Context(), http.MethodGet, api.PathCoverage+"?device="+link.ToDevice+"&port="+link.ToPort, nil, &coverage))
	if len(coverage.Tests) != 1 || coverage.Tests[0].By != "kim" {
		t.Errorf("the cable's other end has the tests %+v", coverage.Tests)
	}
}

// probedPorts waits for the plan.
func (c *cluster) probedPorts(l *Leader) (ports []api.FabricPort) {
	c.eventually("a plan", func() bool {
		fabric, err := l.manager.Fabric(c.Context())
		c.must(err)
		ports = fabric.Ports
		return len(ports) > 0
	})
	return ports
}
