package lab

import (
	"context"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/parts"
	"dropsight/internal/lab/sandbox"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/version"
)

const (
	// notice is how long before time zero the judge announces it.
	notice = 250 * time.Millisecond
	// Processes' clocks are set again when the machine's has drifted by mostDrift from the lab's time. A run fails if
	// that time is in doubt by mostClockError, or the machine's clock steps by as much: the score allows 50 ms in all.
	mostDrift, mostClockError = 2 * time.Millisecond, 20 * time.Millisecond
)

// part is this machine's share of a lab on several. A nil part is the whole lab, and waits for nobody.
type part struct {
	*lab
	mesh    *parts.Mesh
	layout  parts.Layout
	joined  time.Time // the same moment in all parts
	truth   *truthFeed
	gateway *sandbox.Gateway
}

// join finds the other parts. The context that it returns ends when one of them does.
func (l *lab) join(ctx context.Context) (context.Context, error) {
	s := l.scenario
	l.sayf("This is part %d of %d. Waiting for the others.", l.Place.Index, len(l.Place.Peers))
	mesh, ctx, err := parts.Join(ctx, l.outside, l.Place, slices.Concat([]byte(version.String()), s.Text))
	if err != nil {
		return nil, err
	}
	l.part = &part{lab: l, mesh: mesh, layout: parts.NewLayout(s.Clos, s.Collectors, len(l.Place.Peers))}
	l.part.truth = &truthFeed{mesh: mesh}
	joined, err := parts.Announce(ctx, mesh, "joined", mesh.Clock.Now())
	l.part.joined = mesh.Clock.Local(joined)
	return ctx, err
}

// judges reports whether this part watches the collectors and scores the run.
func (p *part) judges() bool { return p == nil || p.mesh.Index == parts.Judge }

// plays reports whether a host's agent runs here.
func (p *part) plays(host string) bool {
	if p == nil {
		return true
	}
	d, _ := p.scenario.Clos.Named(host)
	return p.layout.Devices[d] == p.mesh.Index
}

// runs reports whether a member of the management network is here. The collectors come first, and then the agents.
func (p *part) runs(member int) bool { return p == nil || p.partOf(member) == p.mesh.Index }

// partOf returns a member's part, or this one if there is no such member.
func (p *part) partOf(member int) int {
	agents, agent := p.scenario.Clos.Agents, member-len(p.layout.Collectors)
	switch {
	case member < 0 || agent >= len(agents):
		return p.mesh.Index
	case agent < 0:
		return p.layout.Collectors[member]
	}
	return p.layout.Devices[agents[agent]]
}

func (p *part) remoteHost(member int) cluster.Host {
	return cluster.Host{
		Addr:   sandbox.ManagementAddr(member),
		Remote: func() (net.Conn, error) { return p.mesh.DialCollector(p.partOf(member), member) },
	}
}

func (p *part) share() *fabric.Share {
	m := p.mesh
	return &fabric.Share{Part: m.Index, Parts: len(m.Peers), Owners: p.layout.Devices, Tunnel: m.Fabric, Clock: m.Clock}
}

// shareCredentials gives every part the judge's. They are made for this run, and open nothing outside its sandboxes.
func (p *part) shareCredentials(ctx context.Context) error {
	if p == nil {
		return nil
	}
	for _, role := range []creds.Role{creds.Agent, creds.Collector, creds.Viewer} {
		content, err := os.ReadFile(credentialsFile(role))
		if err == nil {
			content, err = parts.Announce(ctx, p.mesh, role.File(), content)
		}
		if err == nil {
			err = os.WriteFile(credentialsFile(role), content, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// connect links what build has made to the other parts, and returns once they all have done so.
func (p *part) connect(ctx context.Context) error {
	if p == nil {
		return nil
	}
	// A sleeping forwarder keeps its place in Go's scheduler for a while, and the tunnels must not wait for one.
	runtime.GOMAXPROCS(2 * runtime.GOMAXPROCS(0))
	p.truth.start(ctx, p.record.harm)
	p.mesh.ServeCollectors(func(i int, conn net.Conn) {
		if nodes := p.collectors.Nodes; i < len(nodes) && p.runs(i) {
			splice(conn, func() (net.Conn, error) { return p.collectors.Dial(ctx, "tcp", nodes[i].Address) })
		}
	})
	behind := p.mesh.Clock.Behind()
	p.alignClocks(behind)
	go p.keepClocksAligned(ctx, behind)
	if err := p.openGateway(); err != nil {
		return err
	}
	p.sayf("This part has %d of the agents and %d of the collectors.", len(p.agents), len(p.collectors.Local()))
	return parts.Meet(ctx, p.mesh, "built")
}

// openGateway joins the parts' management networks into one.
func (p *part) openGateway() (err error) {
	tunnel := p.mesh.Management
	if p.gateway, err = p.management.OpenGateway(); err != nil {
		return err
	}
	tunnel.Receive(func(_ int, frame []byte) {
		if err := p.gateway.Deliver(frame); err != nil {
			tunnel.Drop(fmt.Sprintf("the gateway of part %d: %v", p.mesh.Index, err), 1)
		}
	})
	go func() {
		p.record.problem(p.gateway.Serve(func(member int, frame []byte) {
			if !p.runs(member) {
				tunnel.Send(p.partOf(member), frame)
			}
		}))
	}()
	return nil
}

// alignClocks makes this machine's processes show the lab's time, but for what the scenario does to their clocks.
func (p *part) alignClocks(behind time.Duration) {
	for _, a := range p.agents {
		a.clock.Align(behind)
	}
	for _, n := range p.collectors.Local() {
		n.Clock.Align(behind)
	}
}

func (p *part) keepClocksAligned(ctx context.Context, aligned time.Duration) {
	for clock.Sleep(ctx, time.Second) {
		behind := p.mesh.Clock.Behind()
		moved := aligned - behind
		if moved.Abs() >= mostClockError {
			p.record.problem(fmt.Errorf("the machine's clock stepped by %s during the run", moved))
		}
		if moved.Abs() >= mostDrift {
			p.alignClocks(behind)
			aligned = behind
		}
	}
}

// awaitZero returns at time zero, which is the same moment in all parts.
func (p *part) awaitZero(ctx context.Context) (time.Time, error) {
	if p == nil {
		return time.Now(), nil
	}
	if err := parts.Meet(ctx, p.mesh, "ready"); err != nil {
		return time.Time{}, err
	}
	zero, err := parts.Announce(ctx, p.mesh, "zero", p.mesh.Clock.Now().Add(notice))
	zero = p.mesh.Clock.Local(zero)
	clock.Sleep(ctx, time.Until(zero))
	return zero, err
}

// epoch returns when an action is due, which unlike its start is the same moment in all parts.
func (p *part) epoch(a *scenario.Action) time.Time {
	switch {
	case p == nil:
		return time.Time{}
	case a.BeforeStart:
		return p.joined
	}
	return p.record.zero().Add(a.At.Duration())
}

// onJudge has the judge call f, and the other parts wait until it has succeeded.
func (p *part) onJudge(ctx context.Context, topic string, f func() error) error {
	if p.judges() {
		if err := f(); err != nil || p == nil {
			return err
		}
	}
	_, err := parts.Announce(ctx, p.mesh, topic, true)
	return err
}

// gatherAll gives the judge the items of all parts.
func gatherAll[T any](ctx context.Context, p *part, topic string, own []T) ([]T, error) {
	if p == nil {
		return own, nil
	}
	others, err := parts.Gather(ctx, p.mesh, topic, own)
	return slices.Concat(append(others, own)...), err
}
