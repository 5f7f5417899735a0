package virtual

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"dropsight/internal/agent"
	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/collector"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/creds"
	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/fast"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/topology"
)

// set is a scenario's machines: a lab.Set.
type set struct {
	*world
	scenario   *scenario.Scenario
	disks      string
	collectors *cluster.Cluster
	agents     []*machine
}

func (s *set) credentials(role creds.Role) (*creds.Credentials, error) {
	return creds.Load(filepath.Join(s.disks, "credentials", role.File()))
}

func (s *set) Build(harm func(fabric.Harm), crashed func(string, error)) (fabric.Fabric, *cluster.Cluster, error) {
	if err := creds.Init(filepath.Join(s.disks, "credentials")); err != nil {
		return nil, nil, err
	}
	viewer, err := s.credentials(creds.Viewer)
	if err != nil {
		return nil, nil, err
	}
	config, c := s.scenario.FabricConfig(), s.scenario.Clos
	config.Harm = harm
	var nodes []*cluster.Node
	for i := range s.scenario.Collectors {
		m := s.add(fmt.Sprintf("collector-%d", i), s.disks, s.runCollector)
		if s.inBand {
			m.nic.device, m.addr = c.Services[i], c.Devices[c.Services[i]].Addrs[0]
		}
		nodes = append(nodes, &cluster.Node{Name: m.name, Address: netip.AddrPortFrom(m.addr, cluster.Port).String()})
	}
	s.collectors = cluster.Attach(nodes, &http.Transport{TLSClientConfig: viewer.ClientTLS(), DialContext: dialer{world: s.world, timeout: time.Second}.dial})

	for _, d := range c.Agents {
		m := s.add(c.Devices[d].Name, s.disks, s.runAgent)
		m.nic = nic{device: d, addrs: c.Devices[d].Addrs, phase: s.draw(time.Second, m.name, "phase")}
		if s.inBand {
			m.addr = m.nic.addrs[0]
		}
		s.devices[d], s.agents, config.Hosts = m, append(s.agents, m), append(config.Hosts, fabric.Host{Name: m.name})
	}
	direct, err := fast.NewDirect(config, s.seed, s.deliver)
	if err != nil {
		return nil, nil, err
	}
	s.send, s.crashed = direct.Send, crashed
	return direct, s.collectors, nil
}

func (s *set) runCollector(ctx context.Context, p *process) error {
	t, topologyErr := topology.Parse(s.scenario.TopologyFile)
	credentials, err := s.credentials(creds.Collector)
	if err := errors.Join(topologyErr, err); err != nil {
		return err
	}
	listener, sc := p.listen(cluster.Port), s.scenario
	return collector.Run(ctx, collector.Config{
		Address: listener.Addr().String(), Peers: s.collectors.Addresses(), Dir: p.dir, Credentials: credentials,
		Log: slog.Default(), Dial: dialer{world: s.world, from: p, timeout: time.Second}.dial,
		Topology: t, Retention: collector.DefaultRetention(),
		Options: fleet.Options{
			Profile: sc.Profile, MTU: sc.Topology.MTU, Classes: sc.Classes, Port: api.DefaultPort, Tick: fabric.Millis(sc.TickMS), Train: sc.Train,
		},
	}, listener)
}

func (s *set) runAgent(ctx context.Context, p *process) error {
	credentials, err := s.credentials(creds.Agent)
	if err != nil {
		return err
	}
	collectors := client.New(s.collectors.Addresses(), credentials)
	collectors.DialWith(dialer{world: s.world, from: p, timeout: 2500 * time.Millisecond, unacked: 4 * time.Second}.dial)
	return agent.Run(ctx, p.dir, collectors, &host{process: p})
}

func (s *set) Start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var err error
	start := func(m *machine) {
		time.Sleep(3 * time.Millisecond)
		err = errors.Join(err, m.start())
	}
	for _, n := range s.collectors.Nodes {
		start(s.machines[n.Name])
	}
	if _, err := s.collectors.Status(ctx); err != nil {
		return err
	}
	for _, m := range s.agents {
		start(m)
	}
	for waiting := true; waiting && err == nil; clock.Sleep(ctx, 100*time.Millisecond) {
		var status api.Status
		status, err = s.collectors.Status(ctx)
		waiting = slices.ContainsFunc(status.Agents, func(a api.AgentStatus) bool {
			log, _ := s.AgentLog(a.Name)
			return !log.Absent && a.State != "probing"
		})
	}
	for _, n := range s.collectors.Nodes {
		m := s.machines[n.Name]
		m.locked(func() { err = errors.Join(err, os.CopyFS(m.savedDir(), os.DirFS(m.dataDir()))) })
	}
	return err
}

// savedDir holds the disk as it was at time zero.
func (m *machine) savedDir() string { return filepath.Join(m.disk, "saved") }

// emptyDir never exists.
func (m *machine) emptyDir() string { return filepath.Join(m.disk, "empty") }
