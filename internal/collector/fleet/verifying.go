package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/contain"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/verify"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

const (
	// turnWait is how long a test of the collector's own waits for others to end. An operator's waits in the queue.
	turnWait, queueWait = 20 * time.Second, api.TestWait / 2
	// An operator's test goes on for orphanWait after its caller has gone, which is enough for most to be saved.
	orphanWait = 30 * time.Second
	// The test of a port joins its open findings, and the last that closed within relatedFor.
	relatedFor = 30 * 24 * time.Hour
)

// errTopologyChanged has the caller ask again. Under the old topology, traces could place probes on the wrong cable.
var errTopologyChanged = httpapi.Refuse(http.StatusServiceUnavailable,
	"the topology changed while the test waited for its turn: ask again")

// ServeVerify tests cables, and adds the results to their findings.
func (m *Manager) ServeVerify(w http.ResponseWriter, r *http.Request) error {
	var request api.VerifyRequest
	if err := httpapi.ReadExactly(w, r, &request); err != nil {
		return err
	}
	o, err := m.ordersForTests(r.Context(), request.By)
	if err != nil {
		return err
	}
	links, findings, err := m.targets(r.Context(), o, request)
	if err != nil {
		return err
	}
	results, err := m.testInTurn(r.Context(), o, links[:min(len(links), verify.MostCables)], findings, 0)
	if err != nil {
		return err
	}
	if len(links) > verify.MostCables {
		why := fmt.Sprintf("a test covers %d of the finding's %d cables; name the others by port", verify.MostCables, len(links))
		results = append(results, verify.Untested(o.topology.API(links[verify.MostCables]), why))
	}
	by := tester(request.By)
	if err := m.record(o, results, by, findings); err != nil {
		return err
	}
	if request.Finding != "" {
		if v, ok := verify.Unlisted(o.topology, &findings[0]); ok {
			v.At, v.By = results[0].At, by
			results = append(results, v)
		}
	}
	return httpapi.WriteJSON(w, results)
}

// tester returns the name under which an operator's test is saved. An empty one would stand for the collector.
func tester(by string) string { return cmp.Or(strings.TrimSpace(by), "operator") }

func (m *Manager) ordersForTests(ctx context.Context, by string) (*orders, error) {
	if err := checkRemarks(by, ""); err != nil {
		return nil, err
	}
	o, err := m.confirmedOrders(ctx)
	if err == nil && (o.unmapped() || o.plan == nil) {
		err = httpapi.Refuse(http.StatusConflict, "the collectors have no topology, so they cannot aim probes at a link")
	}
	return o, err
}

// targets returns a link of each cable that a request names, and the findings that the results join, the named one first.
func (m *Manager) targets(ctx context.Context, o *orders, r api.VerifyRequest) ([]topology.LinkID, []api.Finding, error) {
	switch {
	case r.Finding != "" && r.Device+r.Port == "":
		f, err := m.Finding(ctx, r.Finding)
		if err != nil {
			return nil, nil, err
		}
		links := verify.CablesOf(o.topology, f)
		if len(links) == 0 {
			return nil, nil, httpapi.Refuse(http.StatusConflict, "%s names no link of the topology: give DEVICE:PORT", f.ID)
		}
		findings := []api.Finding{*f}
		for _, link := range links[:min(len(links), verify.MostCables)] {
			others, err := m.findingsOn(ctx, o.topology, link)
			if err != nil {
				return nil, nil, err
			}
			findings = append(findings, slices.DeleteFunc(others, func(g api.Finding) bool {
				return slices.ContainsFunc(findings, func(known api.Finding) bool { return known.ID == g.ID })
			})...)
		}
		return links, findings, nil
	case r.Finding != "" || r.Device == "" || r.Port == "":
		return nil, nil, httpapi.BadRequest(`give either "device" and "port", or "finding"`)
	}
	link, err := o.linkAt(r.Device, r.Port)
	if err != nil {
		return nil, nil, err
	}
	findings, err := m.findingsOn(ctx, o.topology, link)
	return []topology.LinkID{link}, findings, err
}

// findingsOn returns the open findings that name a cable, and the last that closed.
func (m *Manager) findingsOn(ctx context.Context, t *topology.Topology, link topology.LinkID) ([]api.Finding, error) {
	const recent = 200
	findings, err := m.Findings(ctx, store.FindingQuery{
		Device: t.API(link).FromDevice, Topology: t, Since: m.Wall().Add(-relatedFor), Newest: true, Limit: recent,
	})
	closed := 0
	slices.SortStableFunc(findings, func(a, b api.Finding) int { return b.LastSeen.Compare(a.LastSeen) })
	return slices.DeleteFunc(findings, func(f api.Finding) bool {
		if f.State == api.Withdrawn || !verify.OnCable(t, &f, link) {
			return true
		}
		if f.State == api.Closed {
			closed++
		}
		return f.State == api.Closed && closed > 1
	}), err
}

// testCables is a test of the collector's own, which gives up if others keep it waiting.
func (m *Manager) testCables(o *orders, links []topology.LinkID, findings []api.Finding) ([]api.Verification, error) {
	waiting, cancel := context.WithTimeout(m.Ctx, turnWait)
	defer cancel()
	release, err := m.registry.turns.Take(waiting, cableIDs(o.topology, links))
	if err != nil {
		return nil, errors.New("other tests are running")
	}
	defer release()
	return m.testNow(m.Ctx, o, links, findings, 0)
}

// testInTurn is an operator's test, which waits for others for as long as its caller does.
func (m *Manager) testInTurn(
	caller context.Context, o *orders, links []topology.LinkID, findings []api.Finding, size int,
) ([]api.Verification, error) {
	waiting, cancel := context.WithTimeout(m.Ctx, queueWait)
	defer cancel()
	defer context.AfterFunc(caller, cancel)()
	release, err := m.registry.turns.Take(waiting, cableIDs(o.topology, links))
	if err != nil {
		return nil, httpapi.Refuse(http.StatusServiceUnavailable, "the test did not get its turn: %v", err)
	}
	defer release()
	testing, stop := context.WithCancel(m.Ctx)
	defer stop()
	defer context.AfterFunc(caller, func() {
		clock.Sleep(testing, orphanWait)
		stop()
	})()
	return m.testNow(testing, o, links, findings, size)
}

func cableIDs(t *topology.Topology, links []topology.LinkID) (cables []string) {
	for _, link := range links {
		cables = append(cables, string(min(t.StableLink(link), t.StableLink(t.Links[link].Reverse))))
	}
	return cables
}

// testNow tests some cables at once. It tries the five-tuples of the findings first.
func (m *Manager) testNow(
	ctx context.Context, o *orders, links []topology.LinkID, findings []api.Finding, size int,
) ([]api.Verification, error) {
	present := m.orders.Load() // hosts may have been paused meanwhile
	if present.topology != o.topology {
		return nil, errTopologyChanged
	}
	o = present
	m.awaitAgents(o)
	fleet, err := m.testers(o, len(links))
	if err != nil {
		return nil, err
	}
	fleet.Size = size
	var harmed []api.Tuple
	for _, f := range findings {
		harmed = append(harmed, f.Tuples...)
	}
	results := make([]api.Verification, len(links))
	var tests sync.WaitGroup
	for i, link := range links {
		if len(o.paused) == len(o.hosts) {
			results[i] = verify.Untested(o.topology.API(link), "the fleet is paused")
			continue
		}
		go func() { // the first call is slow, and the verdict needs it; the test meets any failure again
			_ = contain.Run(m.Ctx, "the search for twin links", func() { o.topology.Twins(link) })
		}()
		tests.Go(func() {
			results[i] = testCable(ctx, fleet, link, harmed)
			results[i].At = m.Wall() // it may be saved minutes later, when the others have ended
		})
	}
	if tests.Wait(); m.Ctx.Err() != nil {
		return nil, replica.ErrNotLeader
	} else if ctx.Err() != nil {
		return nil, httpapi.Refuse(http.StatusRequestTimeout, "the test was stopped, since its caller had gone")
	}
	for i := range results {
		longest := cmp.Or(results[i].Traffic, &api.ProbedTraffic{MaxBytes: fleet.MTU}).MaxBytes
		results[i].Traffic = api.Tested(fleet.Classes, longest, o.plan.Options.ECT...)
	}
	return results, nil
}

// testCable leaves a cable untested if its test panics.
func testCable(ctx context.Context, fleet *verify.Fleet, link topology.LinkID, harmed []api.Tuple) api.Verification {
	var v api.Verification
	test := func() { v = verify.Cable(ctx, fleet, link, harmed, rand.New(rand.NewPCG(rand.Uint64(), 0))) }
	if err := contain.Run(ctx, "a test of a cable", test); err != nil {
		return verify.Untested(fleet.Topology.API(link), err.Error())
	}
	return v
}

// awaitAgents gives a new leader's agents a moment to check in.
func (m *Manager) awaitAgents(o *orders) {
	const poll, most = 100 * time.Millisecond, 4 * time.Second
	for woken := false; clock.Mono() < m.registry.listeningSince()+most; woken = true {
		unheard := 0
		m.registry.each(o, func(name string, a *agent) {
			if a == nil && o.Hosts[name] == present {
				unheard++
			}
		})
		if unheard > 0 && !woken {
			m.wake()
		}
		if unheard == 0 || !clock.Sleep(m.Ctx, poll) {
			return
		}
	}
}

// spare returns the probes/s that a host may send for tests.
func (o *orders) spare(host topology.DeviceID) float64 {
	const usable = 0.88 // of the limit; the rest is for traces and messages
	limit := usable * o.plan.MaxProbes()
	return max(limit-o.plan.Sends(host), limit/20)
}

// testers returns the fleet as each of so many tests may use it.
func (m *Manager) testers(o *orders, tests int) (*verify.Fleet, error) {
	fleet := &verify.Fleet{
		Agents: &m.registry.tasks, Now: clock.Mono, Topology: o.topology, Ports: rotation.Ports{First: o.plan.Options.Port}, Surveys: m.registry.surveys.Latest(),
		Background: m.analysis.Latest().Background, Spare: map[topology.DeviceID]float64{}, Faulty: map[topology.LinkID]bool{},
		Suspected: map[topology.LinkID]bool{}, Congested: map[topology.LinkID]bool{}, Slow: map[topology.LinkID]bool{},
		Classes: o.plan.Options.Classes, MTU: o.plan.Options.MTU, SmallMTUs: m.smallMTUs(o), Visitors: m.registry.surveys.Visitors,
		Tests: tests, Room: &m.registry.turns.Room,
	}
	now, format := clock.Mono(), 0
	m.registry.each(o, func(name string, a *agent) {
		host, _ := o.named(name)
		state := m.registry.state(o, name, now)
		if a == nil || a.version == "" || a.holds.keys == "" || o.paused[host] || state != "probing" && state != "starting" || a.format < format {
			return
		}
		if a.format > format { // agents hear only their own
			format = a.format
			clear(fleet.Spare)
		}
		fleet.Spare[host] = o.spare(host) / float64(tests)
	})
	open, err := m.Findings(m.Ctx, store.FindingQuery{State: api.Open})
	for _, f := range open {
		fleet.Heed(&f)
	}
	return fleet, err
}
