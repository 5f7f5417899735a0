package collector

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/replica"
	"dropsight/internal/topology"
)

// Status returns the health of collectors and agents.
func (l *Leader) Status(ctx context.Context) (*api.Status, error) {
	o, err := l.confirmedOrders(ctx)
	if err != nil {
		return nil, err
	}
	found := l.analysis.latest()
	s := &api.Status{
		Leader: l.cfg.Address, Agents: make([]api.AgentStatus, 0, len(o.hosts)), Profile: o.Options.Profile,
		Background: found.background, Notices: slices.Concat(l.notices(o), found.notices),
	}
	if s.Stored, err = l.stored(ctx); err != nil {
		return nil, err
	}
	if o.plan != nil {
		s.Profile = o.plan.Options.Profile
	}
	for _, m := range l.raft.Members() {
		s.Collectors = append(s.Collectors, api.CollectorStatus{Address: m.Address, Role: roleOf(m), Index: m.Index})
	}
	now, wall := clock.Mono(), clock.Wall()
	l.fleet.each(o, func(name string, a *agent) {
		status := api.AgentStatus{Name: name, State: l.fleet.state(o, name, now)}
		if a != nil {
			status.LastSeen, status.Counters, status.Spooled, status.DiskFull = wall.Add(a.heard-now), a.counters, a.spooled, a.diskFull
		}
		s.Agents = append(s.Agents, status)
	})
	return s, nil
}

func roleOf(m replica.Member) string {
	switch {
	case m.Leader:
		return "leader"
	case !m.Reachable:
		return "unreachable"
	case m.Voter && m.Current:
		return "follower"
	}
	return "catching-up"
}

func (l *Leader) notices(o *orders) []string {
	notices := o.disagreements(l.node.Members())
	if l.alertNotices != nil {
		notices = append(notices, l.alertNotices()...)
	}
	if o.enrols() {
		notices = append(notices, "there is no topology, so findings give five-tuples and hops but name no port")
	}
	if waiting := l.fleet.laggards(o, clock.Mono()); len(waiting) > 0 {
		some := strings.Join(waiting[:min(len(waiting), 5)], ", ")
		notices = append(notices, fmt.Sprintf("the rotation of the probe key waits for %d agents, such as %s", len(waiting), some))
	}
	return notices
}

// Fabric returns the switch graph with how well each port is watched.
func (l *Leader) Fabric(ctx context.Context) (*api.Fabric, error) {
	o, err := l.confirmedOrders(ctx)
	if err != nil {
		return nil, err
	}
	f := &api.Fabric{Devices: []api.FabricDevice{}, Ports: []api.FabricPort{}}
	f.Racks, f.Loss = l.RackLoss()
	if o.plan == nil {
		return f, nil
	}
	f.Target = o.plan.Target
	for _, d := range o.topology.Devices {
		f.Devices = append(f.Devices, api.FabricDevice{Name: d.Name, Tier: d.Tier})
	}
	for id := range topology.LinkID(len(o.topology.Links)) {
		f.Ports = append(f.Ports, api.FabricPort{Link: o.topology.API(id), Rate: o.plan.Load(id), Floor: o.plan.Floor(id)})
	}
	return f, nil
}

// RackLoss returns the racks and the recent loss between them, as of about a second ago.
func (l *Leader) RackLoss() (racks []string, loss []api.RackLoss) {
	found := l.analysis.latest()
	return append([]string{}, found.racks...), append([]api.RackLoss{}, found.loss...)
}
