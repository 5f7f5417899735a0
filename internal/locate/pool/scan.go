package pool

import (
	"math"
	"slices"

	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// standsOut is the rough score from which a site's hits are weighed. A fault needs twice as much.
	standsOut = 12
	// A score is for a fault that adds enoughHits, but from leastExcess to mostExcess times the baseline.
	enoughHits, leastExcess, mostExcess = 40, 2, 30
	// mostRise is how far the count of all hits, or of a tier's, may exceed the baseline's, and still be taken for it.
	mostRise = 1.3
	// The hits of the last stillComing bins are coming in, from some hosts before others.
	stillComing = 2 * binsPerSecond
)

// scan scores counters: one for each link, one for each side of each switch, and one that stands for no site.
type scan struct {
	sites []route.Site // by counter: whose hits are weighed if it stands out
	sides [][2]int32   // by link: the counters of the sides that it leaves by and enters by
	tiers []uint8      // by counter: the lower end of its links, where hosts are 0

	shares []float32 // by counter: its part of the baseline's hits
	least  []float32 // by counter: the least excess, which is lower where the baseline is high
	trains float64   // a second, in the whole fleet; 0 until shares are known
}

func newScan(f *route.Fabric) (s scan) {
	if f == nil {
		return s
	}
	add := func(site route.Site, a, b topology.DeviceID) {
		s.sites, s.tiers = append(s.sites, site), append(s.tiers, uint8(min(f.Devices[a].Tier, f.Devices[b].Tier)))
	}
	for l := range topology.LinkID(len(f.Links)) {
		add(route.LinkSite(l), f.Links[l].From, f.Links[l].To)
	}
	type side struct {
		device, tier int // of the other end
		in           bool
	}
	none := int32(len(s.sites))
	s.sites, s.tiers = append(s.sites, route.Site{}), append(s.tiers, 0)
	counters := map[side]int32{}
	counter := func(d, other topology.DeviceID, in bool) int32 {
		key := side{int(d), f.Devices[other].Tier, in}
		if f.Devices[d].Host {
			return none
		} else if counters[key] == 0 {
			counters[key] = int32(len(s.sites))
			add(route.Site{Kind: route.Switch, Device: d}, d, other)
		}
		return counters[key]
	}
	for _, l := range f.Links {
		s.sides = append(s.sides, [2]int32{counter(l.From, l.To, false), counter(l.To, l.From, true)})
	}
	s.shares, s.least = make([]float32, len(s.sites)), slices.Repeat([]float32{leastExcess}, len(s.sites))
	return s
}

// share works out each counter's part of the baseline's hits.
func (p *Pool) share(load *exposure.Load) {
	crossings := p.crossings(load)
	if p.trains = load.Trains(); crossings == 0 {
		p.trains = 0
		return
	}
	clear(p.shares)
	others := max(crossings/p.trains-1, 0) // on the average path
	for l, factor := range p.factors {
		share := float32(load.Link(topology.LinkID(l)) * (others + float64(factor)) / crossings)
		p.shares[l], p.least[l] = share, float32(leastExcess*(others+1)/(others+float64(max(factor, 1))))
		p.shares[p.sides[l][0]] += share
		p.shares[p.sides[l][1]] += share
	}
}

// standOut returns the sites whose counts stand out at some time, by a CUSUM test for one rate.
// With follow, the baseline is the count of all hits from moment to moment, however far that has risen.
func (p *Pool) standOut(seconds []*second, follow bool) (sites []route.Site) {
	most := math.Inf(1)
	if !follow && p.measured {
		most = mostRise * p.perTrain * p.trains * bin.Seconds()
	}
	var levels []float32
	weights := 0.0
	for _, s := range seconds {
		for b, n := range s.counts.rotation {
			levels = append(levels, min(n, float32(most)))
			weights += float64(s.counts.all[b] * levels[len(levels)-1] / max(n, 1))
		}
	}
	tiers := p.byTier(seconds, weights)
	for i := max(len(levels)-stillComing, 1); i < len(levels); i++ {
		levels[i] = max(levels[i], levels[i-1])
	}
	type test struct{ gain, cost, score, best float32 }
	tests, level := make([]test, len(p.sites)), sum(levels)
	for c, share := range p.shares {
		share *= tiers[p.tiers[c]]
		excess := min(max(enoughHits/(float64(share)*level), float64(p.least[c])), mostExcess)
		tests[c] = test{gain: float32(math.Log1p(excess)), cost: float32(excess) * share}
	}
	for i, level := range levels {
		for c, n := range seconds[i/binsPerSecond].counts.crossed[i%binsPerSecond][:len(tests)] {
			t := &tests[c]
			t.score = max(t.score+n*t.gain-level*t.cost, 0)
			t.best = max(t.best, t.score)
		}
	}
	for c, t := range tests {
		if t.best >= standsOut && c != len(p.sides) && (c < len(p.sides) || !slices.Contains(sites, p.sites[c])) {
			sites = append(sites, p.sites[c])
		}
	}
	return sites
}

// byTier returns how many times their shares of so much weight the links of each tier have counted.
// Higher tiers are on longer paths, but count only the hits that were traced.
func (p *Pool) byTier(seconds []*second, weight float64) (ratios [math.MaxUint8 + 1]float32) {
	var due [len(ratios)]float32
	for c := len(p.sides) + 1; c < len(p.sites); c++ { // the sides of switches add up their links
		due[p.tiers[c]] += p.shares[c] * float32(weight)
		for _, s := range seconds {
			for _, crossed := range s.counts.crossed {
				ratios[p.tiers[c]] += crossed[c]
			}
		}
	}
	for tier := range ratios {
		ratios[tier] = min(ratios[tier]/max(due[tier], 1), mostRise)
	}
	return ratios
}
