package metrics

import (
	"sync"

	"dropsight/internal/api"
)

var outcomes = [...]string{"sent", "received", "corrupt", "duplicate", "stray", "lost", "late", "host_side", "unknown"}

type counts [len(outcomes)]uint64

func countsOf(c api.Counters) counts {
	return counts{c.Sent, c.Received, c.Corrupt, c.Duplicate, c.Stray, c.Lost, c.Late, c.HostSide, c.Unknown}
}

// Probes sums the agents' counters. A plain sum would fall whenever an agent restarts, and Prometheus would
// read that as the whole fleet's count happening again. The zero value is ready.
type Probes struct {
	mu    sync.Mutex
	last  map[string]api.Counters
	total counts
}

// Forget leaves out what agents count until the next call of Agents, since another node may be reporting it.
func (p *Probes) Forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = nil
}

// Agents adds what the agents have counted since p first saw each.
func (s *Scrape) Agents(p *Probes, agents []api.AgentStatus) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last, spooled := make(map[string]api.Counters, len(agents)), 0
	for _, agent := range agents {
		spooled += agent.Spooled
		before, known := p.last[agent.Name]
		if agent.Counters == (api.Counters{}) && !known {
			continue // no heartbeat yet: its first would look like a burst
		}
		if known {
			p.add(before, agent.Counters)
		}
		last[agent.Name] = agent.Counters
	}
	p.last = last
	probes := s.Counter("dropsight_probes_total", "Probes that agents counted while this node led, by outcome.", "outcome")
	for i, outcome := range outcomes {
		probes(float64(p.total[i]), outcome)
	}
	s.Gauge("dropsight_reports_spooled", "Reports that agents hold and the collectors have not acknowledged.")(float64(spooled))
}

func (p *Probes) add(before, now api.Counters) {
	was, is := countsOf(before), countsOf(now)
	if now.Sent < before.Sent { // a restart
		was = counts{}
	}
	for i := range is {
		p.total[i] += is[i] - min(is[i], was[i]) // late probes take back a loss
	}
}
