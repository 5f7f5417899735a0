package fleet

import (
	"errors"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/collector/verify"
	"dropsight/internal/topology"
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

func TestAnOlderTestNeverReplacesANewer(t *testing.T) {
	t.Parallel()
	type test struct {
		outcome api.Outcome
		age     time.Duration
	}
	unsettled := slices.Repeat([]test{{api.Untested, time.Second}}, 5) // as many as a cable's history has
	for name, c := range map[string]struct {
		saved []test
		want  api.Outcome
	}{
		"clean after harmed":    {[]test{{api.Harmed, time.Minute}, {api.Clean, time.Hour}}, api.Harmed},
		"harmed after clean":    {[]test{{api.Clean, time.Minute}, {api.Harmed, time.Hour}}, api.Clean},
		"harmed after untested": {[]test{{api.Untested, time.Minute}, {api.Harmed, time.Hour}}, api.Harmed},
		"after a wrong clock":   {[]test{{api.Clean, -time.Hour}, {api.Harmed, time.Minute}}, api.Harmed},
		"after many untested": {
			slices.Concat([]test{{api.Harmed, time.Minute}}, unsettled, []test{{api.Clean, time.Hour}}), api.Harmed,
		},
	} {
		m := startManager(t, threeHosts)
		o, err := m.currentOrders(t.Context())
		must(t, err)
		link := o.topology.API(0)
		findings := []api.Finding{{ID: "f", Kind: api.Loss, State: api.Closed, Link: &link, LastSeen: time.Unix(1e9, 0)}}
		must(t, m.Change(store.Change{Findings: findings}))
		for _, test := range c.saved {
			v := verify.Untested(link, "")
			v.Outcome, v.At = test.outcome, m.Wall().Add(-test.age)
			must(t, m.record(o, []api.Verification{v}, "kim", findings))
		}
		failed, err := m.FailedTests(t.Context(), time.Time{})
		must(t, err)
		f, err := m.Finding(t.Context(), "f")
		if must(t, err); f.Proof() != c.want || (len(failed) > 0) != (c.want == api.Harmed) {
			t.Errorf("%s: the finding is %s, and %d cables have failed", name, f.Proof(), len(failed))
		}
	}
}

func TestATestIsDatedWhenItEndsAndNeedsTheTopologyInUse(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	o, err := m.currentOrders(t.Context())
	must(t, err)
	go performTasks(t, m, o)
	began := m.Wall()
	results, err := m.testInTurn(t.Context(), o, []topology.LinkID{0}, nil, 0)
	if must(t, err); results[0].At.Before(began) {
		t.Errorf("it is dated %v", results[0].At)
	}
	must(t, m.amend(func(s *settings) { m.succeed(s, parse(t, termtest.TwoHosts)) }))
	if _, err := m.testInTurn(t.Context(), o, []topology.LinkID{0}, nil, 0); !errors.Is(err, errTopologyChanged) {
		t.Errorf("after a load, a test that waited gets %v", err)
	}
}
