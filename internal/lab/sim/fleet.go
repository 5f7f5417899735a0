// Package sim runs the real planner, tracer and locator on a simulated fabric, in virtual time.
//
// A large fleet sends a million trains a second, and nearly all arrive, so only the harmed ones are simulated.
// They are drawn from what running agents send, and routed by the fabric's own hashes and routes.
// The locator learns of all that only from heartbeats and reports. The same seed gives the same run.
package sim

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// Config describes a fleet. Every host must have one address and one ToR.
type Config struct {
	Topology *topology.Topology `json:"-"`
	Seed     uint64             `json:"-"`

	// These are as in plan.Options.
	Profile  string  `json:"profile"`
	Target   float64 `json:"target"`
	FollowUp int     `json:"follow_up"`
	// Threshold is the locator's. Zero is its default.
	Threshold float64 `json:"threshold"`

	// Tests has the agents take part in the leader's tests. Without it, the locator has only their routine probes and follow-ups.
	Tests bool `json:"tests"`

	// Settles has the agents heed the settled links. Without it they act as those of version 0.6 do.
	Settles bool `json:"settles,omitempty"`

	// Charge has the locator's calls take as long as they really do. That shows a leader that cannot keep up, and is off by default
	// since no run then repeats. Turn it on for figures of speed, on an idle machine. See journal/honest-simulation.md.
	Charge bool `json:"charge"`

	// Background is the mean loss on the longest paths.
	Background float64 `json:"background"`
	// Uneven is the standard deviation of the logarithm of the links' parts of it.
	Uneven float64 `json:"uneven"`
	// Imbalance is the most by which a link's weight in its ECMP groups is off 1.
	Imbalance float64 `json:"imbalance"`
	Trouble   Trouble `json:"trouble"`

	// StartOver is the time over which agents start. Without it, all probe from the beginning.
	StartOver time.Duration `json:"start_over,omitempty"`
	// Jitter is about what hosts add to the delay of a train. Without it, they add some microseconds.
	Jitter time.Duration `json:"jitter,omitempty"`
	// ByTier gives each tier and direction the same number of faults, as a lab's scenario does, and not each link.
	// The few links to and from spines, which carry the most probes, then have a third of them.
	ByTier bool `json:"by_tier,omitempty"`

	// Pauses is the chance that the locator leaves off a weighing at each place where it can, as a slow leader would.
	Pauses float64 `json:"-"`
	// Mute are switches that never answer traces.
	Mute []string `json:"-"`
	// HashTTL has switches hash the TTL, so that traces do not take the paths that probes do.
	HashTTL bool `json:"-"`
	// AwaitStopped has senders report lost visits to hosts that do not run, as real ones do. It takes time to simulate.
	AwaitStopped bool `json:"-"`
	// Believed is the topology that the locator is given, if it is not the true one. It must have the same hosts.
	Believed *topology.Topology `json:"-"`
}

func (c *Config) check() error {
	switch {
	case !(c.Background >= 0 && c.Background <= 0.01):
		return fmt.Errorf("background loss %g is not between 0 and 0.01", c.Background)
	case !(c.Uneven >= 0 && c.Uneven <= 3):
		return fmt.Errorf("unevenness %g is not between 0 and 3", c.Uneven)
	case !(c.Imbalance >= 0 && c.Imbalance <= 0.9):
		return fmt.Errorf("imbalance %g is not between 0 and 0.9", c.Imbalance)
	case c.StartOver < 0 || c.Jitter < 0:
		return errors.New("the time over which agents start, and the jitter, cannot be negative")
	case !(c.Threshold >= 0):
		return fmt.Errorf("the threshold is %g; it must be positive", c.Threshold)
	}
	for _, d := range c.Topology.Devices {
		if d.Host && (len(d.Addrs) != 1 || len(d.Out) != 1 || c.Topology.Devices[c.Topology.Links[d.Out[0]].To].Host) || len(d.Addrs) == 0 {
			return fmt.Errorf("%s: the simulation needs one address and one cable to a switch on each host, and an address on each switch", d.Name)
		}
	}
	return c.Trouble.check()
}

// Fleet is agents, a fabric and a collector.
type Fleet struct {
	// shard runs the events that concern all agents. In a simulated fleet it has those too.
	*shard
	collector

	injected []*Fault
	standing []*Fault                   // those of them that last throughout
	outages  map[topology.LinkID][]span // when routes avoided a link
	rerouted int                        // cables that Trouble has taken out for now

	plan *plan.Plan
	err  error
}

// span is a stretch of the time since the agents started.
type span struct{ from, until time.Duration }

func (s span) overlaps(t span) bool { return s.from <= t.until && t.from <= s.until }

// origin is when simulated agents start probing. Times in this package's API count from it.
const origin api.Instant = 1000e6

// New starts a fleet that knows nothing of its background loss yet.
func New(cfg Config) (*Fleet, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	w := &world{cfg: cfg, wallOrigin: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	w.shards = []*shard{w.newShard(origin, 0)}
	f := newFleet(w.shards[0])
	for _, a := range f.hosts {
		a.carrier = directLine{a, f}
	}
	if f.replan(0); f.err != nil {
		return nil, f.err
	}
	f.startCollector()
	f.start()
	return f, f.err
}

// newFleet builds the fabric and the agents of a shard's world.
func newFleet(main *shard) *Fleet {
	f, t := &Fleet{shard: main, outages: map[topology.LinkID][]span{}}, main.cfg.Topology
	f.agents, f.faults = make([]*agent, len(t.Devices)), make([][]*Fault, len(t.Links))
	f.network = newNetwork(f.cfg, f.random)
	f.background = newBackground(f.cfg, f.random)
	for id, d := range t.Devices {
		if d.Host {
			f.agents[id] = f.newAgent(topology.DeviceID(id), f.shards[len(f.hosts)%len(f.shards)])
			f.hosts = append(f.hosts, f.agents[id])
		}
	}
	return f
}

// start sets off agents that have their assignments, and the harm and trouble that go on throughout.
func (f *Fleet) start() {
	starts := f.cfg.Starts()
	for _, a := range f.hosts {
		if at := starts[a.id]; at > 0 {
			f.holdBack(a, at)
		}
		a.start()
	}
	for _, s := range f.shards {
		s.loseBackground()
	}
	f.makeTrouble()
}

// Plan is the one that the agents follow.
func (f *Fleet) Plan() *plan.Plan { return f.plan }

// Run lets time pass until the given time.
func (f *Fleet) Run(until time.Duration) error {
	f.runUntil(f.began.Add(until))
	return f.err
}

func (f *Fleet) replan(background float64) {
	p, err := plan.New(f.cfg.Topology, plan.Options{Profile: f.cfg.Profile, Background: background, Target: f.cfg.Target, FollowUp: f.cfg.FollowUp})
	if f.err = cmp.Or(f.err, err); err != nil {
		return
	}
	if f.traffic, f.err = f.newTraffic(p.Roster().Racks, p.Assignment); f.err != nil {
		return
	}
	f.plan = p
	for _, a := range f.hosts {
		a.assign(&f.traffic.racks[a.rack].assignment)
	}
}

// TrueTime converts a reading of the named host's clock.
func (f *Fleet) TrueTime(host string, wall time.Time) time.Duration {
	id, _ := f.cfg.Topology.Named(host)
	return wall.Sub(f.agents[id].wall(f.began))
}

// Path returns the links that a five-tuple crosses now.
func (f *Fleet) Path(t api.Tuple) []topology.LinkID {
	src, _ := f.network.Owner(t.Src)
	dst, _ := f.network.Owner(t.Dst)
	return f.network.route(nil, src, dst, flowOf(src, dst, t.SrcPort, t.DstPort))
}
