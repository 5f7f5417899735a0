package plan

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"dropsight/internal/api"
)

const (
	// mappedShare is the small wheel's part of the probes.
	mappedShare = 0.8
	// An address maps usualTuples. In a small rack, where it sends several ports' worth of probes, it maps
	// tuplesPerPort for each, so that every uplink has as many.
	usualTuples, tuplesPerPort, mostTuples = 32, 20, 160
	// A Linux router answers a host once a second. Where few switches share the answering, an address maps only
	// tuplesPerSwitch for each, unless that would leave a port with under leastPerPort.
	tuplesPerSwitch, leastPerPort = 4, 12
	// Trains are shortened until each five-tuple has leastTrains a second, but not below shortestTrain.
	leastTrains, shortestTrain = 6, 16

	// Routine traces take routineShare of a switch's replies.
	// With api.UrgentTraces and those of every hop, that is 60%.
	routineShare = 0.4
	// Paths of coreHops or more leave their cluster. The small wheel sends at most corePorts ports' worth over each of
	// the core's links, since every such path needs answers from those few switches.
	coreHops, corePorts = 7, 3
)

// tierLoad is the most probes/s that any switch of a tier carries, the most that turn at one,
// and the least on a link into one from below.
type tierLoad struct{ through, turning, leastLink float64 }

func (p *Plan) setTierLoads() {
	p.tiers = map[int]tierLoad{}
	for _, d := range p.topo.Devices {
		if d.Host {
			continue
		}
		tier := p.tiers[d.Tier]
		through, turning := p.switchLoad(&d)
		tier.through, tier.turning = max(tier.through, through), max(tier.turning, turning)
		for _, l := range d.In {
			if load := p.loads[l]; load > 0 && p.topo.Devices[p.topo.Links[l].From].Tier < d.Tier {
				tier.leastLink = min(cmp.Or(tier.leastLink, load), load)
			}
		}
		p.tiers[d.Tier] = tier
	}
	// Where paths that only pass through a tier need its answers, all that it carries shares them.
	for _, f := range p.flows {
		for _, number := range askedTiers(f.route.hops, f.route.keyHops|f.route.bundled) {
			if tier := p.tiers[number]; number != turningTier(f.route.hops) {
				tier.turning = tier.through
				p.tiers[number] = tier
			}
		}
	}
}

func turningTier(hops int) int { return (hops + 1) / 2 }

// askedTiers returns the tiers that the traces of a path ask.
func askedTiers(hops int, keys uint16) []int {
	tiers := []int{turningTier(hops)}
	for ; keys != 0; keys &= keys - 1 {
		i := bits.TrailingZeros16(keys)
		tiers = append(tiers, min(i+1, hops-i))
	}
	return tiers
}

// assignMapping gives a group's hosts the small wheel, in place of surveys and follow-ups.
func (p *Plan) assignMapping(a *api.Assignment, g *group) {
	sends := p.Sends(g.live[0])
	a.Survey, a.SurveyRate, a.FollowUp = 0, 0, 0
	a.Mapping = &api.Mapping{Train: a.Train}
	if p.Options.Unmapped { // there are no links to map, but harmed five-tuples are still traced
		a.Mapping.Distances = []api.Distance{{Weight: 1, Traces: significant(a.TraceRate / mostHops)}}
		return
	}
	if sends == 0 {
		return
	}
	perAddress := sends / float64(len(a.Sources))
	ports := perAddress / p.Target
	tuples := min(max(usualTuples*min(ports, 1), tuplesPerPort*ports), tuplesPerSwitch/p.mostAsked(g))
	tuples = math.Round(min(max(tuples, leastPerPort*max(ports, 1)), mostTuples))
	train := int(mappedShare*perAddress/tuples/leastTrains/meanTrain) / trainStep * trainStep
	a.Mapping = &api.Mapping{
		Tuples: int(tuples), Share: mappedShare, Distances: p.distances(a, g),
		Train: cmp.Or(p.Options.Train, min(max(train, shortestTrain), longTrain)),
	}
}

// mostAsked returns the largest share of an address's five-tuples whose traces need one switch.
// Switches past the turn of a path differ with its destination, and are left out.
func (p *Plan) mostAsked(g *group) (most float64) {
	for _, from := range g.racks {
		byHop, sum := map[int]float64{}, 0.0
		for _, to := range p.racks {
			f := p.flowBetween(from, to)
			if f == nil {
				continue
			}
			rate := p.pairRate(from, to) * float64(g.peersIn(to.group))
			sum += rate
			for hop := range turningTier(f.route.hops) {
				if f.route.keyHops&(1<<hop) != 0 {
					byHop[hop] += rate * f.route.widestAt[hop]
				}
			}
		}
		for _, rate := range byHop {
			most = max(most, rate/max(sum, 1))
		}
	}
	return most
}

// distances shares out each tier's replies in proportion to the probes whose traces it has to answer.
func (p *Plan) distances(a *api.Assignment, g *group) (out []api.Distance) {
	rates, keys := map[int]float64{}, map[int]uint16{}
	for _, source := range a.Sources {
		for _, s := range source.Shares {
			rates[s.Hops] += s.Rate * float64(g.peersIn(p.racks[s.Rack].group))
			keys[s.Hops] |= s.KeyHops | s.Bundled
		}
	}
	for _, hops := range slices.Sorted(maps.Keys(rates)) {
		asked := 1.0
		for _, tier := range askedTiers(hops, keys[hops]) {
			asked = max(asked, p.tiers[tier].turning)
		}
		traces := routineShare * p.Options.TraceRate * rates[hops] / asked
		out = append(out, api.Distance{Hops: hops, Weight: 1, Traces: significant(traces)})
	}
	// What is kept off the core takes the next longest paths, which cross the same links below it.
	if n := len(out); n >= 2 && out[n-1].Hops >= coreHops && out[n-2].Hops == out[n-1].Hops-2 {
		core, next := &out[n-1], &out[n-2]
		kept := corePorts * p.Target / p.tiers[turningTier(core.Hops)].leastLink
		if kept < 1 && rates[next.Hops] > 0 {
			core.Weight = significant(kept)
			next.Weight = significant(1 + (1-kept)*rates[core.Hops]/rates[next.Hops])
		}
	}
	return out
}

// MappedNeeds returns the probes/s that each link should get from the small wheels, or nil if there are none.
// Switches hash so few five-tuples unevenly, so the locator has to steer them towards this.
func (p *Plan) MappedNeeds() []float32 {
	const margin = 1.1 // steering stops a little short
	if !p.Options.Mapped || p.Options.Unmapped {
		return nil
	}
	needs := make([]float32, len(p.loads))
	for l, load := range p.loads {
		needs[l] = float32(mappedShare * min(load, margin*p.Target))
	}
	return needs
}
