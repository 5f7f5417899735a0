package lab

import (
	"context"
	"hash/fnv"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/sandbox"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/lab/score"
)

// apply puts an event into effect, and notes in it when that was and which collectors it hit.
func (l *lab) apply(ctx context.Context, e *score.Event) (cluster.Undo, error) {
	switch e.Target() {
	case scenario.Ports:
		var err error
		if e.Start, err = l.fabric.Start(e.Fault()); err != nil {
			return nil, err
		}
		return func() error { return l.fabric.Stop(e.ID) }, nil
	case scenario.Agents:
		e.Start = time.Now()
		return cluster.Each(e.Hosts, func(host string) (cluster.Undo, error) { return l.applyToAgent(&e.Action, l.agents[host]) })
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	nodes, err := l.collectors.Select(ctx, e.Node)
	if err != nil {
		return nil, err
	}
	for _, n := range nodes {
		e.Nodes = append(e.Nodes, n.Name)
	}
	e.Start = time.Now()
	return cluster.Each(nodes, func(n *cluster.Node) (cluster.Undo, error) { return l.applyToCollector(&e.Action, n) })
}

func (l *lab) applyToAgent(e *scenario.Action, a *agent) (cluster.Undo, error) {
	switch e.Do {
	case "agent_kill", "agent_join":
		return a.stop(unix.SIGKILL, e.EmptyDisk)
	case "agent_stop":
		return a.stop(unix.SIGTERM, e.EmptyDisk)
	case "agent_pause":
		resume := a.Pause()
		return func() error { resume(); return nil }, nil
	case "overload":
		return a.overload(e.PPS, e.Share)
	case "shaper":
		return a.shaper.hold(func() (cluster.Undo, error) { return a.shape(e.Mbit) })
	case "firewall":
		return a.Netns.Drop(sandbox.Filter{
			In: e.Direction != "out", Out: e.Direction != "in", Share: e.Share,
			UDPPorts: [2]uint16{api.DefaultPort, api.DefaultPort + api.PortSpan - 1},
		})
	case "partition":
		if e.Lose == "acks" {
			return a.acks.hold(func() (cluster.Undo, error) { return l.loseAcks(a) })
		}
		return a.Netns.Drop(sandbox.Filter{In: true, Out: true, Peers: l.collectors.Addrs()})
	}
	return l.adjustClock(e, a.name, a.clock), nil
}

func (l *lab) applyToCollector(e *scenario.Action, n *cluster.Node) (cluster.Undo, error) {
	switch e.Do {
	case "collector_kill":
		return n.Kill()
	case "collector_pause":
		return n.Pause()
	case "collector_wipe":
		return n.Wipe()
	case "collector_rollback":
		return n.Rollback()
	case "collector_corrupt":
		return n.Corrupt()
	case "collector_disk_full":
		return n.FillDisk()
	case "collector_power_loss":
		return n.PowerLoss()
	case "collector_partition":
		return l.collectors.Partition(n, cluster.Cut{
			In: e.Direction != "out", Out: e.Direction != "in", Collectors: e.From != "agents", Agents: e.From != "collectors",
		})
	}
	return l.adjustClock(e, n.Name, n.Clock), nil
}

// adjustClock applies a skew or a jump.
func (l *lab) adjustClock(e *scenario.Action, name string, c *sandbox.Clock) cluster.Undo {
	adjust := func(step time.Duration, ppm float64) {
		l.record.update(func(run *score.Run) {
			offset, drift := c.Adjust(step, ppm)
			run.Clocks[name] = append(run.Clocks[name], score.ClockSetting{From: time.Now(), Offset: offset, DriftPPM: drift})
		})
	}
	stream := fnv.New64a()
	stream.Write([]byte(e.ID + name))
	spread := e.SpreadS * scenario.Seconds(rand.New(rand.NewPCG(l.scenario.Seed, stream.Sum64())).Float64()-0.5)
	step := (e.OffsetS + spread + e.ByS).Duration()
	adjust(step, e.DriftPPM)
	return func() error {
		adjust(-step, -e.DriftPPM)
		return nil
	}
}
