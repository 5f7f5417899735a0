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
	mu      sync.Mutex
	last    map[string]api.Counters
	total   counts
	holding map[string]int // the scrapes in a row at which each running agent held reports

	lastUnanswered, unanswered uint64
}

// Forget leaves out what agents count until the next call of Agents, since another node may be reporting it.
func (p *Probes) Forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = nil
}

// Agents adds what the agents have counted since p first saw each. unanswered is api.Latency.UnansweredProbes.
func (s *Scrape) Agents(p *Probes, agents []api.AgentStatus, unanswered uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if unanswered < p.lastUnanswered { // it has begun again
		p.lastUnanswered = 0
	}
	p.unanswered, p.lastUnanswered = p.unanswered+unanswered-p.lastUnanswered, unanswered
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
	probes := s.Counter("dropsight_probes_total", "Probes that agents counted while this node led, by outcome. Senders count the unanswered, whose receivers may be dead or cut off.", "outcome")
	for i, outcome := range outcomes {
		probes(float64(p.total[i]), outcome)
	}
	probes(float64(p.unanswered), "unanswered")
	s.Gauge("dropsight_reports_spooled", "Reports that agents hold and the collectors have not acknowledged.")(float64(spooled))
	s.Gauge("dropsight_agents_delayed", "Running agents that held such reports at each of the last 8 scrapes.")(float64(p.delayed(agents)))
}

// delayed tells a backlog from reports that are on their way. In a large fleet there are always some of those.
func (p *Probes) delayed(agents []api.AgentStatus) (n int) {
	const inARow = 8
	holding := map[string]int{}
	for _, agent := range agents {
		if agent.Spooled == 0 || agent.State == "silent" || agent.State == "stopped" {
			continue
		}
		if holding[agent.Name] = p.holding[agent.Name] + 1; holding[agent.Name] >= inARow {
			n++
		}
	}
	p.holding = holding
	return n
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
