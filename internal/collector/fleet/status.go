package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/contain"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

// restoreNotice is how long a restore is among the notices. It outlasts a weekend.
const restoreNotice = 72 * time.Hour

// Status returns the health of collectors and agents.
func (m *Manager) Status(ctx context.Context) (*api.Status, error) {
	o, err := m.confirmedOrders(ctx)
	if err != nil {
		return nil, err
	}
	found := m.analysed(o)
	s := &api.Status{
		Leader: m.Peers.Address, Agents: make([]api.AgentStatus, 0, len(o.hosts)), Profile: o.Options.Profile,
		Background: found.Background, Notices: slices.Concat(m.notices(o), found.Notices),
		Pauses: o.Pauses.Listed(o.topology), PausedHosts: len(o.paused), Versions: map[string]int{}, Strangers: m.registry.strangers.List(clock.Mono()),
	}
	s.AnalysisLag = found.Behind.Round(time.Millisecond).Seconds()
	if s.Stored, err = m.Stored(ctx); err != nil {
		return nil, err
	}
	if gaps := s.Stored.Gaps; len(gaps) > 0 && m.Wall().Sub(gaps[len(gaps)-1].To) < restoreNotice {
		s.Notices = append(s.Notices, "the collectors were restored from a backup. "+api.RestoreAdvice(gaps[len(gaps)-1].From))
	}
	if o.plan != nil {
		s.Profile, s.MaxMbit = o.plan.Options.Profile, o.plan.MaxMbit
		s.Unwatched, s.Notices = noteUnwatched(o, &found, s.Notices)
	}
	for _, member := range m.Raft.Members() {
		s.Collectors = append(s.Collectors, api.CollectorStatus{Address: member.Address, Role: member.Role(), Index: member.Index})
	}
	now, wall := clock.Mono(), m.Wall()
	m.registry.each(o, func(name string, a *agent) {
		status := api.AgentStatus{Name: name, State: m.registry.state(o, name, now)}
		if a != nil {
			status.LastSeen, status.Counters, status.Spooled, status.DiskFull = wall.Add(a.heard-now), a.counters, a.spooled, a.diskFull
			status.Version, status.Format, status.OwnCredentials = a.version, a.format, a.own
			status.CertificateExpires = m.registry.certificates.Expires(o.topology.StableNamed(name))
			if status.State != "silent" && status.State != "stopped" {
				s.Versions[cmp.Or(a.version, "unstated")]++
			}
		}
		s.Agents = append(s.Agents, status)
	})
	return s, nil
}

func (m *Manager) notices(o *orders) []string {
	notices := append(o.disagreements(m.Peers.Node.Members()), m.Peers.Node.Damaged()...)
	notices = append(notices, contain.Notices(m.Ctx)...)
	if m.Notices != nil {
		notices = append(notices, m.Notices()...)
	}
	notices = append(notices, m.registry.certificates.Warnings(o.topology, m.Wall())...)
	notices = append(notices, m.registry.overloadNotices(o, clock.Mono())...)
	notices = append(notices, seam.OutOfDate(o.differenceTexts())...)
	notices = append(notices, m.discoveryNotices(o)...)
	if waiting := m.laggards(o, clock.Mono()); len(waiting) > 0 {
		some := strings.Join(waiting[:min(len(waiting), 5)], ", ")
		notices = append(notices, fmt.Sprintf("the rotation of the probe key waits for %d agents, such as %s", len(waiting), some))
	}
	return notices
}

// Fabric returns the switch graph with how well each port is watched.
func (m *Manager) Fabric(ctx context.Context) (*api.Fabric, error) {
	o, err := m.confirmedOrders(ctx)
	if err != nil {
		return nil, err
	}
	f := &api.Fabric{Devices: []api.FabricDevice{}, Ports: []api.FabricPort{}}
	f.Racks, f.Loss = m.RackLoss()
	if o.plan == nil {
		return f, nil
	}
	found := m.analysed(o)
	f.Target = o.plan.Target
	for _, d := range o.topology.Devices {
		f.Devices = append(f.Devices, api.FabricDevice{Name: d.Name, Tier: d.Tier})
	}
	for id := range topology.LinkID(len(o.topology.Links)) {
		rate, unwatched := measure(o, &found, id)
		f.Ports = append(f.Ports, api.FabricPort{
			Link: o.topology.API(id), Rate: rate, PlannedRate: o.plan.Load(id), Unwatched: unwatched, Floor: o.plan.FloorAt(rate),
			Unmeasured: !unwatched && !measured(o, &found, id),
		})
		if len(found.Crossed) == len(o.topology.Links) && found.Crossed[id] != 0 {
			f.Ports[id].CrossedAgo = new(m.Timeline.Now().Sub(found.Crossed[id]).Seconds())
		}
	}
	return f, nil
}

// measure returns the probes/s that cross a link, and whether it is known that none do. o must have a plan.
func measure(o *orders, found *analysis.Overview, link topology.LinkID) (rate float64, unwatched bool) {
	const trickle = 0.01 // of the planned rate; a measured rate fades rather than ends
	switch {
	case len(o.paused) == len(o.hosts):
		return 0, true
	case len(found.Rates) != len(o.topology.Links):
		return 0, o.plan.Load(link) == 0 || useOf(o, found, link).Bypassed
	}
	return found.Rates[link], found.Rates[link] <= trickle*o.plan.Load(link) && measured(o, found, link)
}

// measured reports whether a link's rate says how it is watched now. It does not just after an election, a load or a pause.
func measured(o *orders, found *analysis.Overview, link topology.LinkID) bool {
	return len(found.Rates) == len(o.topology.Links) && !useOf(o, found, link).Awaited
}

func useOf(o *orders, found *analysis.Overview, link topology.LinkID) seam.Use {
	if len(found.Uses) != len(o.topology.Links) {
		return seam.Use{}
	}
	return found.Uses[link]
}

// analysed returns the latest overview, less what it says of the links of another topology.
func (m *Manager) analysed(o *orders) analysis.Overview {
	found := m.analysis.Latest()
	if o != nil && found.Topology != o.topology {
		found.Rates, found.Crossed, found.Uses, found.Lapses = nil, nil, nil, nil
	}
	return found
}

// noteUnwatched counts the links that carry no probes although the plan sends some, and adds a notice if there are any.
func noteUnwatched(o *orders, found *analysis.Overview, notices []string) (int, []string) {
	count, first := 0, topology.LinkID(0)
	for id := range topology.LinkID(len(o.topology.Links)) {
		if _, unwatched := measure(o, found, id); unwatched && o.plan.Load(id) > 0 && len(o.paused) < len(o.hosts) {
			if count++; count == 1 || o.topology.HostLink(first) && !o.topology.HostLink(id) {
				first = id
			}
		}
	}
	if count > 0 {
		notices = append(notices, fmt.Sprintf("unwatched links, which no probes cross: %d, such as %s", count, o.topology.API(first)))
	}
	return count, notices
}

// RackLoss returns the racks and the recent loss between them, as of about a second ago.
func (m *Manager) RackLoss() (racks []string, loss []api.RackLoss) {
	found := m.analysis.Latest()
	return append([]string{}, found.Racks...), append([]api.RackLoss{}, found.Loss...)
}
