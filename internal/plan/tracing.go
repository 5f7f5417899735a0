package plan

import (
	"math"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// DefaultTraceRate is what common switches answer in a second, at most.
const DefaultTraceRate = 500

const (
	leastTraceRate, mostTraceRate = 1, 1_000_000
	// Traces of hits may take hitShare of a switch's replies, and surveys surveyShare.
	hitShare, surveyShare = 0.5, 0.3
	// askerReplies is half of what a Linux router answers any one host in a second. Surveys leave the rest for hits.
	askerReplies = 0.5
	// agentShare of a switch's replies is the most that one agent asks for its hits.
	agentShare = 0.1
	// surveysPerLink is how many surveys of one round each link at the target can expect, which misses one link in 3,000.
	surveysPerLink = 8
	// Without a topology, an agent may ask at once for six whole traces across four tiers.
	mostHops, unmappedBurst = 7, 6 * mostHops
)

// tracing is what a host may do, per probe that it sends.
type tracing struct {
	replies float64 // to traces of hits
	surveys float64
}

// setTracing shares out the switches' replies among the agents, in proportion to their probes, as their hits are.
func (p *Plan) setTracing() {
	hops, top, switchReplies := 1.0, 0, p.Options.TraceRate
	for _, f := range p.flows {
		hops = max(hops, float64(f.route.hops))
	}
	for l, load := range p.loads {
		if load > 0 {
			top = max(top, p.topo.Devices[p.topo.Links[l].To].Tier)
		}
	}
	p.tracing = tracing{replies: math.Inf(1), surveys: 1 / p.Target}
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
		// A switch gets every question about hits on paths that turn at it, and its part of full traces of the others.
		turning = max(0, turning)
		if through > 0 {
			p.tracing.replies = min(p.tracing.replies, hitShare*switchReplies/(turning+(through-turning)/hops))
			p.tracing.surveys = min(p.tracing.surveys, surveyShare*switchReplies/through)
		}
		// When the switch above it dies, every agent below traces through this one alone.
		if through > 0 && d.Tier < top {
			p.tracing.replies = min(p.tracing.replies, switchReplies*hops/p.sentBelow(topology.DeviceID(id), map[topology.DeviceID]bool{}))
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

// assignTracing sets the budget of a host that sends so many probes/s over paths of up to hops switches.
// widest is as in route. Surveys follow the probes, so with the same number per probe everywhere, each link gets its share.
func (p *Plan) assignTracing(a *api.Assignment, sends float64, hops int, widest float64) {
	if sends == 0 {
		return
	}
	forHits := min(p.tracing.replies*sends, agentShare*p.Options.TraceRate)
	if p.Options.Unmapped { // surveys measure links, and there are none
		a.TraceRate, a.TraceBurst = significant(forHits), p.burst(unmappedBurst, mostHops, forHits)
		return
	}
	a.SurveyRate = significant(min(p.tracing.surveys*sends, askerReplies/widest))
	a.Survey = max(surveysPerLink, int(math.Round(surveysPerLink*sends/p.Target)))
	a.TraceRate = significant(forHits + a.SurveyRate*float64(hops))
	a.TraceBurst = p.burst(a.Survey*hops, hops, a.TraceRate)
}

// burst returns the replies that an agent may ask for at once. Slow switches get less than is wanted,
// but three whole traces always fit, since agents keep part of the burst back for faint losses.
func (p *Plan) burst(wanted, hops int, rate float64) int {
	return max(int(float64(wanted)*min(1, p.Options.TraceRate/DefaultTraceRate)), 3*hops, int(rate))
}

// surveySeconds is Summary.SurveySeconds.
func (p *Plan) surveySeconds() float64 { return 1 / (p.tracing.surveys * p.Target) }
