package lab

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/sandbox"
	"dropsight/internal/lab/scenario"
)

// processes is the real lab's Stage: each agent and collector is a process in a network namespace.
type processes struct{ *lab }

func (l processes) HarmAgent(e *scenario.Action, host string) (cluster.Undo, error) {
	a := l.agents[host]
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
	return nil, errors.ErrUnsupported
}

func (l processes) HarmCollector(e *scenario.Action, n *cluster.Node) (cluster.Undo, error) {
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
	return nil, errors.ErrUnsupported
}

func (l processes) AdjustClock(name string, step time.Duration, ppm float64) (time.Duration, float64) {
	if a := l.agents[name]; a != nil {
		return a.clock.Adjust(step, ppm)
	}
	nodes := l.collectors.Nodes
	return nodes[slices.IndexFunc(nodes, func(n *cluster.Node) bool { return n.Name == name })].Clock.Adjust(step, ppm)
}

func (l processes) AgentLog(host string) (AgentLog, error) {
	a := l.agents[host]
	text, err := a.ReadLog()
	a.mu.Lock()
	defer a.mu.Unlock()
	return AgentLog{Text: text, Emptied: a.emptied, Absent: a.absent > 0}, err
}
