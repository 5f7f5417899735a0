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
	// An address that sends one port's worth maps usualTuples, or narrowTuples where few switches share the answering.
	// One that sends more maps tuplesPerPort for each port's worth, so that each of its rack's uplinks has as many.
	usualTuples, narrowTuples, tuplesPerPort = 32, 20, 20
	leastTuples, mostTuples                  = 12, 160
	narrowFrom                               = 1.0 / 6 // of the five-tuples through one switch
	// Trains are shortened until each five-tuple has leastTrains a second, but not below shortestTrain.
	leastTrains, shortestTrain = 6, 16

	// Routine traces take routineShare of a switch's replies. With api.UrgentTraces and those of every hop, that is 60%.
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

// assignMapping gives a group's hosts the small wheel, in place of surveys and follow-ups. widest is as in route.
func (p *Plan) assignMapping(a *api.Assignment, g *group, widest float64) {
	sends := p.Sends(g.live[0])
	a.Survey, a.SurveyRate, a.FollowUp = 0, 0, 0
	a.Mapping = &api.Mapping{Train: a.Train}
	if p.Options.Unmapped { // there are no links to map, but harmed five-tuples are still traced and adopted
		a.Mapping.Distances = []api.Distance{{Weight: 1, Traces: significant(a.TraceRate / mostHops)}}
		return
	}
	if sends == 0 {
		return
	}
	perAddress := sends / float64(len(a.Sources))
	ports, usual := perAddress/p.Target, float64(usualTuples)
	if widest > narrowFrom {
		usual = narrowTuples
	}
	tuples := math.Round(min(max(usual*min(ports, 1), tuplesPerPort*ports, leastTuples), mostTuples))
	train := int(mappedShare*perAddress/tuples/leastTrains/meanTrain) / trainStep * trainStep
	a.Mapping = &api.Mapping{
		Tuples: int(tuples), Share: mappedShare, Distances: p.distances(a, g),
		Train: cmp.Or(p.Options.Train, min(max(train, shortestTrain), longTrain)),
	}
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
