// Package sim runs the real planner, ledger, tracer and locator on a simulated fabric, in virtual time.
//
// A large fleet sends millions of trains a second, and nearly all arrive. So only the harmed ones are
// simulated: they are drawn at the rates that the plan and the faults imply, and each goes through a ledger
// with its neighbours. Switches have a hash and reply limits of their own. The same seed gives the same run.
package sim

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// Config describes a fleet. Every host must have one address and one ToR.
type Config struct {
	Topology *topology.Topology
	Profile  string
	Seed     uint64
	// Background is the loss on the longest paths. Each link loses an equal part.
	Background float64
	// Mute are switches that never answer traces.
	Mute []string
	// Believed is the topology that the locator is given, if it is not the true one. It must have the same hosts.
	Believed *topology.Topology
}

// Fleet is agents, a fabric and a collector.
type Fleet struct {
	// Saved is every version of every finding, in order.
	Saved []Version

	cfg       Config
	random    *rand.Rand
	now       api.Instant
	events    events
	scheduled uint64
	network   *network
	traffic   *traffic
	agents    []*agent // by device
	faults    []*Fault // those that are on

	interval time.Duration // between an agent's heartbeats
	locator  *locate.Locator
	seq      uint64
	log      []*api.SavedReport // the latest, for the next leader
	err      error
}

// Version is a finding as it was saved at some time.
type Version struct {
	api.Finding
	At time.Duration
}

const (
	// origin is when agents start probing. Times in this package's API count from it.
	origin    api.Instant = 1000e6
	stepEvery             = 50 * time.Millisecond
	// commitTime covers an agent's spool and a round of replication.
	commitTime = 10 * time.Millisecond
)

var wallOrigin = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// New starts a fleet that knows nothing of its background loss yet.
func New(cfg Config) (*Fleet, error) {
	if cfg.Background < 0 || cfg.Background > 0.01 {
		return nil, fmt.Errorf("background loss %g is not between 0 and 0.01", cfg.Background)
	}
	for _, d := range cfg.Topology.Devices {
		if d.Host && (len(d.Addrs) != 1 || len(d.Out) != 1) || len(d.Addrs) == 0 {
			return nil, fmt.Errorf("%s: the simulation needs one address and one cable on each host, and an address on each switch", d.Name)
		}
	}
	f := &Fleet{cfg: cfg, random: rand.New(rand.NewPCG(cfg.Seed, 0)), now: origin}
	f.network = newNetwork(cfg, f.random)
	f.agents = make([]*agent, len(cfg.Topology.Devices))
	hosts := 0
	for id, d := range cfg.Topology.Devices {
		if d.Host {
			hosts++
			f.agents[id] = f.newAgent(topology.DeviceID(id))
		}
	}
	if f.replan(0); f.err != nil {
		return nil, f.err
	}
	f.interval = heartbeatInterval(hosts)
	f.Failover()
	for _, a := range f.agents {
		if a != nil {
			a.start()
		}
	}
	f.every(stepEvery, f.step)
	f.every(time.Second, f.followBackground)
	f.loseBackground()
	return f, nil
}

// Now is the time since the agents started.
func (f *Fleet) Now() time.Duration { return f.now.Sub(origin) }

// Locator is the leader's.
func (f *Fleet) Locator() *locate.Locator { return f.locator }

// Plan is the one that the agents follow.
func (f *Fleet) Plan() *plan.Plan { return f.traffic.plan }

// Run lets time pass until the given time.
func (f *Fleet) Run(until time.Duration) error {
	for f.err == nil && f.events[0].at <= origin.Add(until) {
		e := heap.Pop(&f.events).(event)
		f.now = e.at
		e.do()
	}
	f.now = origin.Add(until)
	return f.err
}

// At schedules do.
func (f *Fleet) At(t time.Duration, do func()) { f.after(t-f.Now(), do) }

func (f *Fleet) after(d time.Duration, do func()) {
	f.scheduled++
	heap.Push(&f.events, event{f.now.Add(max(d, 0)), f.scheduled, do})
}

func (f *Fleet) every(d time.Duration, do func()) {
	f.after(d, func() {
		do()
		f.every(d, do)
	})
}

// exponential draws the wait for an event that happens perSecond times a second.
func (f *Fleet) exponential(perSecond float64) time.Duration {
	return time.Duration(min(f.random.ExpFloat64()/perSecond, 1e6) * float64(time.Second))
}

type event struct {
	at    api.Instant
	order uint64 // among those of the same instant
	do    func()
}

type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(v any)   { *e = append(*e, v.(event)) }

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
