package collector

import (
	"net/http"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

func TestARenamedLinkKeepsItsTestsAndStaysUnrepairedUntilOneIsClean(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	_, l := c.leader()
	c.probedPorts(l)
	inUse, err := l.manager.Topology(t.Context())
	c.must(err)
	f := api.Finding{ID: "f", Kind: api.Loss, State: api.Closed, Ending: api.Drained, Link: new(inUse.API(0))}
	f.LastSeen = time.Now().Add(-time.Hour)
	inUse.Identify(&f)
	c.pause(api.PauseRequest{}) // so that the test ends at once
	test := api.VerifyRequest{Device: f.Link.FromDevice, Port: f.Link.FromPort, By: "kim"}
	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathVerify, test, nil))
	c.must(l.Change(store.Change{Findings: []api.Finding{f}}))
	unrepaired := func() int {
		o, _, err := l.overview(t.Context())
		c.must(err)
		return o.UnrepairedCount
	}

	for _, oldnew := range [][]string{{"tor", "leaf"}, {"swp", "Ethernet"}, {"swp1", "swp2", "swp2", "swp1"}} {
		c.load(oldnew...)
		inUse, err = l.manager.Topology(t.Context())
		c.must(err)
		own, err := l.manager.TestsOf(t.Context(), inUse.API(0))
		c.must(err)
		b, _ := inUse.Named("b")
		others, err := l.manager.TestsOf(t.Context(), inUse.API(inUse.Devices[b].In[0]))
		if c.must(err); unrepaired() != 1 || len(own) != 1 || len(others) != 0 {
			t.Errorf("after %q: %d unrepaired; %d tests, and %d of another cable", oldnew, unrepaired(), len(own), len(others))
		}
	}

	clean := inUse.LabelTest(api.Verification{At: time.Now(), Outcome: api.Clean, Directions: make([]api.LinkTest, 2)}, 0)
	c.must(l.Change(store.Change{Verified: []store.Verified{{Finding: f.ID, Verification: clean}}}))
	proven := unrepaired() == 0
	if c.load("tor", "leaf"); !proven || unrepaired() != 0 {
		t.Errorf("a clean test proved the repair: %v; after another renaming, %d are unrepaired", proven, unrepaired())
	}
}
