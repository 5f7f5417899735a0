package fleet

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

func TestAFailedTestStandsUntilItsCablePassesOne(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	o, err := m.currentOrders(t.Context())
	must(t, err)
	link := o.topology.API(0)
	opened := api.Finding{ID: "meanwhile", Kind: api.Loss, State: api.Open, Link: &link, LastSeen: time.Now()}
	must(t, m.Change(store.Change{Findings: []api.Finding{opened}}))
	for _, step := range []struct {
		link    api.Link
		outcome api.Outcome
		failed  int
	}{{link, api.Harmed, 1}, {link, api.Untested, 1}, {link.Reverse(), api.Clean, 0}} {
		directions := []api.LinkTest{{Link: step.link}, {Link: step.link.Reverse()}}
		must(t, m.record(o, []api.Verification{{Outcome: step.outcome, Directions: directions}}, "kim", nil))
		failed, err := m.FailedTests(t.Context(), time.Time{})
		if must(t, err); len(failed) != step.failed {
			t.Errorf("after a test that was %s: %+v", step.outcome, failed)
		}
	}
	f, err := m.Finding(t.Context(), opened.ID)
	if must(t, err); len(f.Verified) != 1 || f.Verified[0].Outcome != api.Harmed {
		t.Errorf("a finding that opened during the tests has %+v", f.Verified)
	}
}
