package fleet

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/store"
	"dropsight/internal/discover"
	"dropsight/internal/plan"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// Without an operator's file, the leader finds the cabling and loads it. See package discover.

const (
	// discoveredNote is there while the topology in use is one that was found, not given.
	discoveredNote = "collector/discovered"
	// traceWait is how long an agent waits for the switches' answers.
	traceWait = 500 * time.Millisecond
	// The first search is awaited for up to longestAwait, and only while agents have lately brought answers.
	longestAwait, answersWithin = time.Minute, 4 * time.Second
)

// discoveryState is what the search for the cabling shares with the rest of the leader.
type discoveryState struct {
	mu        sync.Mutex
	lastDoubt string
	names     reverseNames
	// awaited says that a new fleet's reports wait in the store for the first search to end.
	// Without a topology, the locator would page for a healthy fabric's background loss.
	awaited atomic.Bool
}

func (d *discoveryState) setDoubt(doubt string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lastDoubt = doubt
}

func (d *discoveryState) doubt() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return cmp.Or(d.lastDoubt, "the search begins once two agents run and every collector has been upgraded")
}

// discoverCabling keeps the topology in step with what traces show, until an operator loads one.
func (m *Manager) discoverCabling() {
	d := &discover.Discovery{}
	var planned api.Instant
	for pause := time.Duration(0); m.orders.Load().enrols() && clock.Sleep(m.Ctx, pause); {
		began, o := clock.Mono(), m.orders.Load()
		if o.enrols() && o.plan != nil && m.Format() >= store.Format8 { // an older leader would take it for a file
			if err := m.discoverOnce(d, o); err != nil && m.Ctx.Err() == nil {
				m.Log.Warn("cannot use the cabling that was found", "error", err)
			}
		}
		if o.plan != nil && m.discovery.awaited.Load() {
			planned = cmp.Or(planned, m.Timeline.Now())
			m.discovery.awaited.Store(m.worthAwaiting(d, planned))
		}
		pause = max(discover.RoundEvery-(clock.Mono()-began), discover.RoundEvery/10)
	}
}

// worthAwaiting reports whether the first search of a fleet that was first planned at some moment may soon succeed.
func (m *Manager) worthAwaiting(d *discover.Discovery, planned api.Instant) bool {
	now := m.Timeline.Now()
	answered := func(t discover.Trace) bool { return slices.ContainsFunc(t.Hops, netip.Addr.IsValid) }
	lively := slices.ContainsFunc(m.Observations().Since(now.Add(-answersWithin)).Traces, answered)
	return now.Sub(planned) < answersWithin || lively && d.Searching() && now.Sub(planned) < longestAwait
}

func (m *Manager) discoverOnce(d *discover.Discovery, o *orders) error {
	if d.Random == nil {
		d.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	}
	d.Ports, d.TraceRate = rotation.Ports{First: o.plan.Options.Port}, cmp.Or(o.Options.TraceRate, plan.DefaultTraceRate)
	fleet := discover.Fleet{
		Topology: o.topology, Running: m.registry.tracers(o, clock.Mono()),
		Observations: m.Observations(), DNS: m.discovery.names.latest(),
	}
	step, err := d.Step(fleet, m.Timeline.Now())
	m.discovery.setDoubt(d.Doubt)
	m.trace(o, &step)
	switch {
	case step.GiveUp && len(o.Pauses) == 0: // a switch's pause would end with the switch
		m.Log.Warn("too many hosts cannot be placed, so the fleet is probed without a topology", "reason", d.Doubt)
		return m.amend(m.forgetDiscovered)
	case step.Load != nil:
		return m.loadDiscovered(step.Load)
	}
	return err
}

// tracers returns the addresses of the hosts whose agents can take a task now.
func (r *registry) tracers(o *orders, now time.Duration) map[netip.Addr]bool {
	running := map[netip.Addr]bool{}
	r.each(o, func(name string, a *agent) {
		host, _ := o.named(name)
		if a != nil && !a.goodbye && a.holds != (holding{}) && !o.paused[host] && now-a.heard <= 3*o.interval {
			running[o.topology.Devices[host].Addrs[0]] = true
		}
	})
	return running
}

// trace has hosts trace five-tuples, and adds the answers to the observations.
func (m *Manager) trace(o *orders, step *discover.Step) {
	tasks := map[string]*api.Task{}
	for addr, wanted := range step.Tasks {
		host, _ := o.topology.Owner(addr)
		tasks[o.nameOf(host)] = &api.Task{Traces: wanted, TraceWait: traceWait, Quiet: step.Quiet}
	}
	for name, result := range m.registry.tasks.Run(m.Ctx, tasks, traceWait) {
		for i, path := range result.Paths {
			m.observed.Add(discover.TraceOf(tasks[name].Traces[i].Tuple, path, result.PortNames), m.Timeline.Now())
		}
	}
}

// loadDiscovered puts the cabling that was found in use, with any hosts that have checked in meanwhile.
func (m *Manager) loadDiscovered(found *topology.Topology) (err error) {
	failure := m.amend(func(s *settings) {
		if !s.enrols() {
			return
		}
		var newcomers []discover.Newcomer
		for _, host := range hostsOf(s.topology) {
			d := &s.topology.Devices[host]
			if _, has := found.Owner(d.Addrs[0]); !has {
				newcomers = append(newcomers, discover.Newcomer{Name: d.Name, Addr: d.Addrs[0]})
			}
		}
		if found, err = discover.WithNewcomers(found, newcomers); err == nil {
			if s.Flat && m.discovery.awaited.Load() {
				s.Mapped = m.Timeline.Now().Add(m.orders.Load().interval)
			}
			m.succeed(s, found)
			s.discovered = true
		}
	})
	if err = cmp.Or(err, failure); err == nil {
		hosts := len(hostsOf(found))
		m.Log.Info("traces have shown the cabling", "hosts", hosts, "switches", len(found.Devices)-hosts)
	}
	return err
}

func (m *Manager) forgetDiscovered(s *settings) {
	if !s.discovered {
		return
	}
	if t, err := flatTopology(s.topology, nil); err == nil {
		s.setTopology(t.AfterHostsOf(s.topology), true)
	}
}

// unplaced reports whether a host waits for its leaf to be found. The plan does without it.
func (s *settings) unplaced(host topology.DeviceID) bool {
	return s.discovered && !discover.Placed(s.topology, host)
}

func (m *Manager) discoveryNotices(o *orders) []string {
	if o.unmapped() {
		return []string{"there is no topology, so findings give five-tuples and hops but name no port. " +
			"Traces have not shown the cabling yet: " + m.discovery.doubt()}
	}
	if !o.discovered {
		return nil
	}
	var waiting []string
	for _, addr := range discover.UnplacedAmong(o.topology, m.registry.tracers(o, clock.Mono())) {
		host, _ := o.topology.Owner(addr)
		waiting = append(waiting, o.nameOf(host))
	}
	if len(waiting) == 0 {
		return nil
	}
	some := strings.Join(waiting[:min(len(waiting), 5)], ", ")
	const notice = "hosts that are not probed until traces show their leaf: %d, such as %s"
	return []string{fmt.Sprintf(notice, len(waiting), some)}
}
