package fleet

import (
	"math"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// performTasks has every host check in, and answer its tasks as on a fabric that loses nothing.
func performTasks(t *testing.T, m *Manager, o *orders) {
	sent, results := map[api.Tuple]api.BurstCount{}, map[topology.DeviceID][]api.TaskResult{}
	for ; t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
		for _, host := range o.hosts {
			body, _ := api.Marshal(api.Heartbeat{Name: o.nameOf(host), Version: "v2", Assignment: o.version(host, true).String(), Results: results[host]})
			var reply api.HeartbeatReply
			_ = api.Unmarshal(m.Answer(t.Context(), &Beat{Body: body, At: m.Timeline.Now()}).Reply, &reply) // a refusal has no tasks
			results[host] = nil
			for _, task := range reply.Tasks {
				r := api.TaskResult{ID: task.ID, Vouched: true, Paths: make([]api.Path, len(task.Traces))}
				for _, b := range task.Send {
					sent[b.Tuple] = api.BurstCount{Probes: b.Probes, Trains: 1}
					r.Sent = append(r.Sent, sent[b.Tuple])
				}
				for _, tuple := range task.Count {
					r.Counted = append(r.Counted, sent[tuple])
				}
				results[host] = append(results[host], r)
			}
		}
	}
}

func TestADrainedLinkIsTestedOnceWhenItCarriesProbesAgain(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	o, err := m.currentOrders(t.Context())
	must(t, err)
	go performTasks(t, m, o)
	termtest.Eventually(t, "the agents are there", func() bool { return m.registry.heard("c") })

	link, seen := o.topology.API(0), time.Now().Add(-time.Hour)
	meanwhile := api.Verification{At: seen.Add(time.Minute), By: "kim", Outcome: api.Untested, Directions: []api.LinkTest{{Link: link}}}
	must(t, m.Change(store.Change{Findings: []api.Finding{
		{ID: "drained", Kind: api.Loss, State: api.Closed, Ending: api.Drained, Link: &link, LastSeen: seen},
		{ID: "mended", Kind: api.Loss, State: api.Closed, Ending: api.UnderTraffic, Link: &link, LastSeen: seen},
	}}))
	must(t, m.Change(store.Change{Verified: []store.Verified{{Finding: "drained", Verification: meanwhile}}}))

	// Each watch starts with nothing but the store, as after a failover.
	testsAfter := func(rate float64) (drained, mended []api.Verification) {
		found := analysis.Overview{Coverage: seam.Coverage{Rates: make([]float64, len(o.topology.Links))}}
		found.Rates[0] = rate
		w := newDrainWatch()
		m.followDrains(w)
		m.testReturned(w, o, &found)
		a, err := m.Finding(t.Context(), "drained")
		must(t, err)
		b, err := m.Finding(t.Context(), "mended")
		must(t, err)
		return a.Verified[1:], b.Verified
	}
	if tests, _ := testsAfter(0); len(tests) > 0 {
		t.Errorf("while it is drained: %+v", tests)
	}
	for range 2 {
		if tests, others := testsAfter(o.plan.Load(0)); len(tests) != 1 || tests[0].Outcome != api.Clean || tests[0].By != "" || len(others) > 0 {
			t.Errorf("once it is back: %+v, and another finding has %+v", tests, others)
		}
	}

	// The harm of another comes back before any rate has shown its link's return.
	back := api.Finding{ID: "back", Kind: api.Loss, State: api.Closed, Ending: api.Drained, Link: &link, LastSeen: seen}
	w := newDrainWatch()
	for range 2 {
		must(t, m.Change(store.Change{Findings: []api.Finding{back}}))
		m.followDrains(w)
		back.State, back.Ending, back.LastSeen = api.Open, "", time.Now()
	}
	m.testReturned(w, o, &analysis.Overview{})
	if f, err := m.Finding(t.Context(), "back"); err != nil || len(f.Verified) != 1 {
		t.Errorf("once reopened: %+v, %v", f, err)
	}

	// A later version of another no longer says that it was drained.
	revised := api.Finding{ID: "revised", Kind: api.Loss, State: api.Closed, Ending: api.Drained, Link: &link, LastSeen: seen}
	for range 2 {
		must(t, m.Change(store.Change{Findings: []api.Finding{revised}}))
		m.followDrains(w)
		revised.Ending = api.UnderTraffic
	}
	w.findings["revised"].due = math.MaxInt64 // after tests that found it still drained
	m.testReturned(w, o, &analysis.Overview{Coverage: seam.Coverage{Rates: make([]float64, len(o.topology.Links))}})
	m.testReturned(w, o, &analysis.Overview{Coverage: seam.Coverage{Rates: slices.Repeat([]float64{o.plan.Load(0)}, len(o.topology.Links))}})
	if f, err := m.Finding(t.Context(), "revised"); err != nil || len(f.Verified) != 1 {
		t.Errorf("once revised: %+v, %v", f, err)
	}

	// The link of the last is drained only after it has closed.
	found := analysis.Overview{Coverage: seam.Coverage{Rates: make([]float64, len(o.topology.Links))}}
	m.followDrains(w)
	for range unwatchedLooks {
		m.testReturned(w, o, &found)
	}
	found.Rates[0] = o.plan.Load(0)
	m.testReturned(w, o, &found)
	if f, err := m.Finding(t.Context(), "mended"); err != nil || len(f.Verified) != 1 {
		t.Errorf("after a later drain: %+v, %v", f, err)
	}
}

func TestADrainIsTestedAfterAnEarlierTestAndAFailover(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	o, err := m.currentOrders(t.Context())
	must(t, err)
	go performTasks(t, m, o)
	termtest.Eventually(t, "the agents are there", func() bool { return m.registry.heard("c") })
	link, seen := o.topology.API(0), time.Now().Add(-time.Hour)
	must(t, m.Change(store.Change{Findings: []api.Finding{{ID: "f", Kind: api.Loss, State: api.Closed, Ending: api.UnderTraffic, Link: &link, LastSeen: seen}}}))
	before := api.Verification{At: seen.Add(time.Minute), By: "kim", Outcome: api.Clean, Directions: []api.LinkTest{{Link: link}}}
	must(t, m.Change(store.Change{Verified: []store.Verified{{Finding: "f", Verification: before}}}))

	for _, rate := range []float64{0, o.plan.Load(0), o.plan.Load(0)} { // each under another leader
		w := newDrainWatch()
		for range 2 * unwatchedLooks {
			m.followDrains(w)
			m.testReturned(w, o, &analysis.Overview{Coverage: seam.Coverage{Rates: slices.Repeat([]float64{rate}, len(o.topology.Links))}})
		}
	}
	if f, err := m.Finding(t.Context(), "f"); err != nil || len(f.Verified) != 2 || f.Verified[1].By != "" {
		t.Errorf("got %+v, %v", f, err)
	}
}

// A leg's rate is an even part of its host's, whether or not it is drained.
func TestADrainedLegIsTestedWhenItReturns(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	o, err := m.currentOrders(t.Context())
	must(t, err)
	go performTasks(t, m, o)
	termtest.Eventually(t, "the agents are there", func() bool { return m.registry.heard("c") })
	link, seen := o.topology.API(0), time.Now().Add(-time.Hour)
	must(t, m.Change(store.Change{Findings: []api.Finding{
		{ID: "drained", Kind: api.Loss, State: api.Closed, Ending: api.Drained, Link: &link, LastSeen: seen},
		{ID: "drained later", Kind: api.Loss, State: api.Closed, Link: &link, LastSeen: seen},
	}}))
	w, links := newDrainWatch(), len(o.topology.Links)
	testsAfter := func(use seam.Use) (tests [2]int) {
		for range 2 * unwatchedLooks {
			m.followDrains(w)
			m.testReturned(w, o, &analysis.Overview{Coverage: seam.Coverage{Rates: slices.Repeat([]float64{o.plan.Load(0)}, links), Uses: slices.Repeat([]seam.Use{use}, links)}})
		}
		for i, id := range [...]string{"drained", "drained later"} {
			f, err := m.Finding(t.Context(), id)
			must(t, err)
			tests[i] = len(f.Verified)
		}
		return tests
	}
	if during, after := testsAfter(seam.Use{Bypassed: true}), testsAfter(seam.Use{}); during != [2]int{} || after != [2]int{1, 1} {
		t.Errorf("tests during the drain: %v; once it is back: %v", during, after)
	}
}

func TestANewLeaderWaitsForAgentsBeforeATest(t *testing.T) {
	t.Parallel()
	first := startManager(t, threeHosts)
	termtest.Eventually(t, "the agents are present", func() bool {
		for _, name := range []string{"a", "b", "c"} {
			first.checkIn(t, api.Heartbeat{Name: name})
		}
		return len(first.orders.Load().Hosts) == 3
	})
	m := manage(t, first.Node, first.Term)
	o, err := m.currentOrders(t.Context())
	must(t, err)
	time.AfterFunc(100*time.Millisecond, func() { performTasks(t, m, o) })
	if results, err := m.testCables(o, []topology.LinkID{0}, nil); err != nil || results[0].Outcome != api.Clean {
		t.Errorf("got %+v, %v", results, err)
	}
}

func TestSilentAgentsAreNoDrain(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	termtest.Eventually(t, "the agents are present", func() bool {
		for _, name := range []string{"a", "b", "c"} {
			m.checkIn(t, api.Heartbeat{Name: name})
		}
		return len(m.orders.Load().Hosts) == 3
	})
	o := m.orders.Load()
	termtest.Eventually(t, "they fall silent", func() bool { return len(m.notProbing(o)) == 3 })
	link, links := o.topology.API(0), len(o.topology.Links)
	must(t, m.Change(store.Change{Findings: []api.Finding{{ID: "f", Kind: api.Loss, State: api.Closed, Link: &link, LastSeen: time.Now()}}}))
	for _, routedAround := range []bool{false, true} {
		w := newDrainWatch()
		for range 2 * unwatchedLooks {
			m.followDrains(w)
			m.testReturned(w, o, &analysis.Overview{Coverage: seam.Coverage{Rates: make([]float64, links), Uses: slices.Repeat([]seam.Use{{Bypassed: routedAround}}, links)}})
		}
		if w.findings["f"].left() != routedAround {
			t.Errorf("want it to count as drained: %t", routedAround)
		}
	}
}

func TestResumingIsNoUndrain(t *testing.T) {
	t.Parallel()
	o, err := startManager(t, threeHosts).currentOrders(t.Context())
	must(t, err)
	idle, link := &analysis.Overview{Coverage: seam.Coverage{Rates: make([]float64, len(o.topology.Links))}}, o.topology.Devices[o.hosts[0]].Out[0]
	paused := *o
	paused.paused = map[topology.DeviceID]bool{}
	for _, host := range o.hosts {
		paused.paused[host] = true
	}
	var d drained
	for _, o := range [...]*orders{&paused, o} { // the rates lag behind the resume
		for range 15 {
			if d.look(o, idle, []topology.LinkID{link}); d.unwatched >= unwatchedLooks {
				t.Fatal("routes seem to have left the link")
			}
		}
	}
}

func TestAFindingsTestJoinsItsCablesOtherFindings(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	o, err := m.currentOrders(t.Context())
	must(t, err)
	link := o.topology.API(0)
	must(t, m.Change(store.Change{Findings: []api.Finding{
		{ID: "loss", Kind: api.Loss, State: api.Open, Link: &link, LastSeen: time.Now()},
		{ID: "flips", Kind: api.Corruption, State: api.Open, Link: new(link.Reverse()), LastSeen: time.Now()},
	}}))
	if _, findings, err := m.targets(t.Context(), o, api.VerifyRequest{Finding: "loss"}); err != nil || len(findings) != 2 {
		t.Errorf("got %+v, %v", findings, err)
	}
}
