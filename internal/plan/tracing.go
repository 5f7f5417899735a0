package plan

import (
	"math"

	"dropsight/internal/topology"
)

const (
	// switchReplies is what common switches answer in a second, at most.
	switchReplies = 500
	// maxTraceRate is more than any agent needs, where switches have replies to spare.
	maxTraceRate = 50
	// surveysPerLink is how many surveys each link at the target can expect, which misses one link in 3,000.
	surveysPerLink = 8
	// unmappedBurst is six whole traces across four tiers.
	unmappedBurst = 6 * 7
)

// setTraceRate shares out the switches' replies among the agents, in proportion to their probes, as their hits are.
func (p *Plan) setTraceRate() {
	hops, top := 1.0, 0
	for _, f := range p.flows {
		hops = max(hops, float64(f.route.hops))
	}
	for l, load := range p.loads {
		if load > 0 {
			top = max(top, p.topo.Devices[p.topo.Links[l].To].Tier)
		}
	}
	p.traceRate = math.Inf(1)
	for id, d := range p.topo.Devices {
		if d.Host {
			continue
		}
		var through, turning float64
		for _, l := range d.In {
			through += p.loads[l]
			switch peer := p.topo.Devices[p.topo.Links[l].From].Tier; {
			case peer < d.Tier:
				turning += p.loads[l]
			case peer > d.Tier:
				turning -= p.loads[p.topo.Links[l].Reverse]
			}
		}
		// With hits all over the fabric, use half of the budget. A switch gets every
		// question about paths that turn at it, and its part of full traces of the others.
		turning = max(0, turning)
		if through > 0 {
			p.traceRate = min(p.traceRate, switchReplies/2/(turning+(through-turning)/hops))
		}
		// When the switch above it dies, every agent below traces through this one alone.
		if through > 0 && d.Tier < top {
			p.traceRate = min(p.traceRate, switchReplies*hops/p.sentBelow(topology.DeviceID(id), map[topology.DeviceID]bool{}))
		}
	}
}

// sentBelow adds up what the hosts under a device send.
func (p *Plan) sentBelow(d topology.DeviceID, seen map[topology.DeviceID]bool) (sum float64) {
	seen[d] = true
	if tier := p.topo.Devices[d].Tier; tier == 1 {
		for _, l := range p.topo.Devices[d].In {
			if p.topo.HostLink(l) {
				sum += p.loads[l]
			}
		}
		return sum
	}
	for _, l := range p.topo.Trunks(d) {
		if to := p.topo.Links[l].To; p.topo.Devices[to].Tier < p.topo.Devices[d].Tier && !seen[to] {
			sum += p.sentBelow(to, seen)
		}
	}
	return sum
}

// tracing returns the budget of a host that sends so many probes/s over paths of up to hops switches.
// Surveys follow the probes, so with the same number per probe everywhere, each link gets its share.
func (p *Plan) tracing(sends float64, hops int) (rate float64, burst, survey int) {
	if sends == 0 {
		return 0, 0, 0
	}
	rate = significant(min(p.traceRate*sends, maxTraceRate))
	if p.Options.Unmapped { // surveys clear links, and there are none
		return rate, max(unmappedBurst, int(rate)), 0
	}
	survey = max(surveysPerLink, int(math.Round(surveysPerLink*sends/p.Target)))
	return rate, max(survey*hops, int(rate)), survey
}
