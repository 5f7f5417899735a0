package lab

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/sandbox"
	"dropsight/internal/lab/scenario"
)

const (
	agentsDiskSize = 16 << 30 // sparse, and shared by all
	// More than mostOnDisk agents keep their data in memory. They would queue for the one journal, as real hosts do not.
	mostOnDisk = 200
)

// agent is one host of the fabric.
type agent struct {
	*sandbox.Service
	name  string
	addr  netip.Addr // on the fabric
	data  string
	clock *sandbox.Clock

	mu      sync.Mutex
	absent  int // how many events keep it down
	emptied int // the length of its log when its disk was last emptied

	acks, shaper, flood shared
}

func (l *lab) mountAgents(n int) error {
	if n > mostOnDisk {
		return os.Mkdir(inside("agents"), 0o700)
	}
	disk, err := sandbox.NewDisk(inside("agents"), agentsDiskSize)
	if err == nil && disk.Unreal != nil {
		l.sayf("Disks are in memory, since real ones need root, loop devices and mkfs.ext4 (%v).", disk.Unreal)
	}
	return err
}

func (l *lab) buildAgents(hosts []cluster.Host) (err error) {
	if err := l.mountAgents(len(l.ownHosts())); err != nil {
		return err
	}
	c, rng := l.scenario.Clos, rand.New(rand.NewPCG(l.scenario.Seed, 1<<32+uint64(l.Place.Index)))
	l.agents = map[string]*agent{}
	for i, d := range c.Agents {
		name := c.Devices[d].Name
		if !l.part.plays(name) {
			continue
		}
		a := &agent{name: name, addr: c.Devices[d].Addrs[0], data: inside("agents", name)}
		if a.clock, err = sandbox.NewClock(inside(name+".clock"), rng); err != nil {
			return err
		}
		log, err := sandbox.CreateLog(l.logs, name)
		if err != nil {
			return err
		}
		a.Service = &sandbox.Service{
			Binary: sandbox.Self, Netns: hosts[i].Netns, Caps: []uintptr{unix.CAP_NET_RAW}, Nice: sandbox.AgentNice, Log: log,
			Args: []string{
				"agent", "--collectors", strings.Join(l.collectors.Addresses(), ","),
				"--data", a.data, "--credentials", credentialsFile(creds.Agent),
			},
			Env:     []string{a.clock.Env},
			Crashed: func(err error) { l.record.crashed(name, err) },
		}
		l.agents[name] = a
	}
	return nil
}

// ownHosts lists the hosts whose agents run on this machine.
func (l *lab) ownHosts() (names []string) {
	for _, d := range l.scenario.Clos.Agents {
		if name := l.scenario.Clos.Devices[d].Name; l.part.plays(name) {
			names = append(names, name)
		}
	}
	return names
}

// startAgents returns once the collectors say that all are probing, but for those that join later.
func (l *lab) startAgents(ctx context.Context) error {
	limit := time.Minute + time.Duration(len(l.scenario.Clos.Agents))*100*time.Millisecond
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("not within %s", limit))
	defer cancel()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	defer l.record.onCrash(abort)()

	if err := l.part.onJudge(ctx, "collectors are up", func() error {
		_, err := l.collectors.Status(ctx)
		return err
	}); err != nil {
		return err
	}
	began := time.Now()
	if err := inParallel(slices.Collect(maps.Values(l.agents)), func(i int, a *agent) error {
		clock.Sleep(ctx, l.startAfter(i)-time.Since(began))
		return a.Start()
	}); err != nil {
		return err
	}
	due := slices.DeleteFunc(l.ownHosts(), func(name string) bool { return l.agents[name].isAbsent() })
	due, err := gatherAll(ctx, l.part, "agents are started", due)
	if err != nil {
		return err
	}
	return l.part.onJudge(ctx, "agents are probing", func() error { return l.awaitProbing(ctx, due) })
}

func (l *lab) awaitProbing(ctx context.Context, hosts []string) error {
	slices.Sort(hosts)
	for told := time.Now(); ; {
		status, err := l.collectors.Status(ctx)
		if err != nil {
			return err
		}
		behind := slices.DeleteFunc(status.Agents, func(s api.AgentStatus) bool {
			_, due := slices.BinarySearch(hosts, s.Name)
			return !due || s.State == "probing"
		})
		if len(behind) == 0 {
			return nil
		}
		if time.Since(told) > 5*time.Second {
			told = time.Now()
			l.sayf("%d agents are not probing yet.", len(behind))
		}
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%d agents did not start probing, such as %s, which is %s: %w", len(behind), behind[0].Name, behind[0].State, context.Cause(ctx))
		}
	}
}

// abandonAgents must come before the lab's exit. The kernel would end them only after it has removed every
// device, and on a starved machine they keep it from the lock that it needs for that, for many minutes.
func (l *lab) abandonAgents() {
	for _, a := range l.agents {
		a.Abandon()
	}
}

// startAfter returns when agent i starts. Starting costs far more than running, and must not starve
// the agents that are probing already, so the busier they keep a core, the longer the gaps.
func (l *lab) startAfter(i int) time.Duration {
	const unit, longest = 0.024, 24 // seconds
	load := float64(len(l.agents)) / float64(runtime.NumCPU())
	if l.scenario.Profile == "precise" {
		load *= 2
	}
	share := float64(i) / float64(len(l.agents))
	return scenario.Seconds(min(unit*load*load, longest) * share * share).Duration()
}

func (a *agent) isAbsent() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.absent > 0
}

// stop ends the agent with a signal until undo is called.
func (a *agent) stop(signal unix.Signal, emptyDisk bool) (cluster.Undo, error) {
	a.Stop(signal)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.absent++
	undo := func() error {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.absent--
		return a.Start()
	}
	if !emptyDisk {
		return undo, nil
	}
	log, err := a.ReadLog()
	a.emptied = len(log)
	return undo, errors.Join(err, os.RemoveAll(a.data))
}

// shape freezes the agent while the shaper comes and goes. A device that is changing
// its qdisc drops what is sent, and counts it as it counts the lab's own overflows.
func (a *agent) shape(mbit float64) (cluster.Undo, error) {
	defer a.Pause()()
	undo, err := a.Netns.Shape(mbit)
	if err != nil {
		return nil, err
	}
	return func() error {
		defer a.Pause()()
		return undo()
	}, nil
}

// shared is a fault that overlapping events hold together. The last to let go ends it.
type shared struct {
	mu      sync.Mutex
	holders int
	undo    cluster.Undo
}

func (s *shared) hold(begin func() (cluster.Undo, error)) (release cluster.Undo, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.holders == 0 {
		if s.undo, err = begin(); err != nil {
			return nil, err
		}
	}
	s.holders++
	return func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.holders--; s.holders > 0 {
			return nil
		}
		return s.undo()
	}, nil
}
