package virtual

import (
	"context"
	"errors"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/lab"
	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/fabric/packet"
	"dropsight/internal/lab/scenario"
)

func (s *set) AgentLog(name string) (log lab.AgentLog, _ error) {
	if m := s.machines[name]; m != nil {
		s.locked(func() { log = m.log })
	}
	return log, nil
}

func (s *set) AdjustClock(name string, step time.Duration, ppm float64) (time.Duration, float64) {
	return s.machines[name].adjustClock(step, ppm)
}

func (s *set) HarmAgent(e *scenario.Action, name string) (cluster.Undo, error) {
	m := s.machines[name]
	switch e.Do {
	case "agent_kill", "agent_join", "agent_stop":
		if e.EmptyDisk {
			return m.start, m.stop(e.Do == "agent_stop", m.emptyDir())
		}
		return m.start, m.stop(e.Do == "agent_stop", "")
	case "agent_pause":
		return undoing(m.pause()), nil
	case "overload":
		return m.overload(e.PPS, e.Share), nil
	case "shaper":
		return m.hold(&m.nic.shapedTo, e.Mbit*1e6/8), nil
	case "firewall":
		if e.Direction == "in" { // the ring comes before it
			return undoing(func() {}), nil
		}
		return m.hold(&m.nic.refused, e.Share), nil
	case "partition":
		if e.Lose == "acks" {
			m.locked(func() { m.unanswered++ })
			return undoing(func() { m.locked(func() { m.unanswered-- }) }), nil
		}
		return s.partition(func(from, _ *machine) bool { return from == m }), nil
	}
	return nil, errors.ErrUnsupported
}

func (s *set) HarmCollector(e *scenario.Action, n *cluster.Node) (cluster.Undo, error) {
	m := s.machines[n.Name]
	switch e.Do {
	case "collector_kill":
		return m.start, m.stop(false, "")
	case "collector_wipe":
		return m.start, m.stop(false, m.emptyDir())
	case "collector_rollback":
		return m.start, m.stop(false, m.savedDir())
	case "collector_power_loss": // its writes count as synced, since they take no time
		heal := s.partition(func(from, _ *machine) bool { return from == m })
		return func() error { return errors.Join(heal(), m.start()) }, m.stop(false, "")
	case "collector_pause":
		return undoing(m.pause()), nil
	case "collector_partition":
		return s.partition(func(from, to *machine) bool {
			if to.nic.addrs != nil {
				return from == m && e.From != "collectors"
			}
			return from == m && e.From != "agents"
		}), nil
	}
	return nil, errors.ErrUnsupported
}

func undoing(f func()) cluster.Undo { return func() error { f(); return nil } }

// hold sets one of the machine's settings, until the undo clears it.
func (m *machine) hold(setting *float64, value float64) cluster.Undo {
	m.locked(func() { *setting = value })
	return undoing(func() { m.locked(func() { *setting = 0 }) })
}

// overload floods the agent's ring, and starves it for that share of the time.
func (m *machine) overload(pps, share float64) cluster.Undo {
	const every = 5 * time.Millisecond
	var ringBytes int
	m.locked(func() {
		if m.nic.ring != nil {
			ringBytes = m.nic.ring.blocks * blockSize
		}
	})
	size, starved := lab.SizeOverload(ringBytes, pps)
	own := m.nic.addrs[0]
	junk := packet.NewUDP(api.Tuple{Src: own, Dst: own, SrcPort: 40000, DstPort: api.DefaultPort + 1}, 0, make([]byte, size), 0)
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() { lab.Starve(ctx, m.pause, starved, share) })
	wg.Go(func() {
		for clock.Sleep(ctx, every) {
			for range int(pps * every.Seconds()) {
				m.deliver(m.nic.device, junk.Frame)
			}
		}
	})
	return undoing(func() { cancel(); wg.Wait() })
}
