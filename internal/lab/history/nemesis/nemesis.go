// Package nemesis runs real collectors in the lab's sandbox, and does seeded random harm to them while a recorder loads them.
package nemesis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"dropsight/internal/creds"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/history"
	"dropsight/internal/lab/history/recorder"
	"dropsight/internal/lab/sandbox"
)

// clockSpread is how far apart the nodes' wall clocks start.
const clockSpread = 30 * time.Second

// fabric has 36 hosts, and 288 links between switches for troubles.
var fabric = clos.Spec{Hosts: [][][]int{{{4, 4, 4}, {4, 4, 4}, {4, 4, 4}}}, ECMP: 8, AggUplinks: 3}

var errInterrupted = errors.New("interrupted")

// Options describe a run.
type Options struct {
	Nodes, Faults int
	Kinds         []string // of faults; empty for all
	Operations    bool     // an operator changes members, restores and moves cables too
	From          string   // an older binary, which the nodes run until they are upgraded one by one
	Rate          float64  // reports a second
	Seed          uint64
	Out           *os.Root // for the topology and the nodes' logs; nil to keep none
	Progress      io.Writer
}

// retention is short enough to act in a run of a few minutes: by size after a minute or so, and then by age.
func (o Options) retention() history.Retention {
	return history.Retention{Age: 100 * time.Second, Bytes: (4 + int(o.Rate)/50) << 20}
}

// Run plays the faults and returns what the clients saw. It stops early if the nodes do not recover.
// It must be called inside a sandbox: see sandbox.Launch.
func Run(ctx context.Context, o Options) (*history.History, error) {
	rounds, err := plan(o)
	if err != nil {
		return nil, err
	}
	p, err := start(ctx, o, rounds)
	if err != nil {
		return nil, err
	}
	var played []history.Round
	var upgraded time.Duration
	for i, r := range rounds {
		round, err := p.play(ctx, r)
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(o.Progress, "Round %d of %d: %v\n", i+1, len(rounds), round.Faults)
		if r.faults[0].kind == upgrade {
			upgraded = round.End
		}
		if played = append(played, round); round.Well == 0 {
			break
		}
	}
	h := p.recorder.Stop(ctx)
	if h.Rounds, h.Retention, h.Upgraded = played, o.retention(), upgraded; ctx.Err() != nil {
		return nil, errInterrupted
	}
	return h, nil
}

func start(ctx context.Context, o Options, rounds []round) (p *player, err error) {
	p = &player{}
	if _, err := sandbox.Enter(); err != nil {
		return p, err
	}
	credentials := filepath.Join(sandbox.Scratch, "credentials")
	if err := creds.Init(credentials); err != nil {
		return p, err
	}
	load := recorder.Config{Credentials: credentials, Rate: o.Rate, Seed: o.Seed}
	hosts, err := newHosts(o.Nodes + 1)
	if err != nil {
		return p, err
	}
	if p.cluster, err = newCluster(o, rounds, hosts[1:], filepath.Join(credentials, creds.Collector.File())); err != nil {
		return p, err
	}
	if err := p.cluster.Nodes[0].Disk.CanLosePower(); err != nil && deals(rounds, func(f fault) bool { return f.power }) {
		return p, fmt.Errorf("%w; choose other faults with --kinds", err)
	}
	if err := p.cluster.Start(); err != nil {
		return p, err
	}
	load.Nodes, load.AgentDial, load.ViewerDial = p.cluster.Addresses(), hosts[0].Netns.Dial, p.cluster.Dial
	if p.recorder, err = recorder.Start(ctx, load); err != nil {
		return p, err
	}
	if err := p.save(); err != nil || p.well(ctx) {
		return p, err
	}
	return p, errors.New("the collectors are not well before the first fault")
}

func deals(rounds []round, such func(fault) bool) bool {
	return slices.ContainsFunc(rounds, func(r round) bool { return slices.ContainsFunc(r.faults, such) })
}

func newHosts(n int) ([]cluster.Host, error) {
	network, err := sandbox.NewManagement()
	hosts := make([]cluster.Host, n)
	for i := 0; i < n && err == nil; i++ {
		if hosts[i].Netns, err = sandbox.NewNetns(); err == nil {
			hosts[i].Addr, err = network.Join(hosts[i].Netns)
		}
	}
	return hosts, err
}

func newCluster(o Options, rounds []round, hosts []cluster.Host, credentials string) (*cluster.Cluster, error) {
	topology := filepath.Join(sandbox.Scratch, "topology.csv")
	c, err := clos.New(fabric)
	if err != nil {
		return nil, err
	}
	if o.Out == nil {
		if o.Out, err = os.OpenRoot(sandbox.Scratch); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(os.WriteFile(topology, c.CSV(), 0o600), o.Out.WriteFile("topology.csv", c.CSV(), 0o644)); err != nil {
		return nil, err
	}
	nodes, err := cluster.New(cluster.Config{
		Binary: cmp.Or(o.From, sandbox.Self), Dir: sandbox.Scratch, Logs: o.Out, Hosts: hosts, Seed: o.Seed,
		Topology: topology, Credentials: credentials, SlowDisks: deals(rounds, func(f fault) bool { return f.slows }),
		Flags:   []string{"--report-age", o.retention().Age.String(), "--report-mib", fmt.Sprint(o.retention().Bytes >> 20)},
		Crashed: func(node string, err error) { fmt.Fprintf(o.Progress, "%s ended by itself: %v\n", node, err) },
	})
	if err != nil {
		return nil, err
	}
	for i, n := range nodes.Nodes {
		n.Clock.Adjust(clockSpread*time.Duration(i)/time.Duration(max(1, o.Nodes-1)), 0)
	}
	return nodes, nil
}
