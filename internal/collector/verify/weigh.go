package verify

import (
	"slices"

	"dropsight/internal/topology"
)

// What a sample counts. A burst of loss is one event in each train, so trains decide on harm, and probes give the bound.
func lostTrains(f *flow) int { return max(0, f.sent.Trains-f.caught.Trains) }
func lostProbes(f *flow) int { return f.lost() }
func corrupt(f *flow) int    { return f.caught.Corrupt }

func (e *evidence) samples(count func(*flow) int, background float64) []sample {
	samples := []sample{{probes: backgroundProbes, count: backgroundProbes * background}}
	for _, f := range slices.Concat(e.across, e.controls) {
		samples = append(samples, sample{e.sites(f), float64(f.sent.Probes), float64(count(f))})
	}
	return samples
}

// verdict is what one kind of harm shows.
type verdict struct {
	harmed      bool
	causes      []site // that explain it without the link
	unconfirmed string // one of those, which no control confirms
}

func (e *evidence) weigh(count func(*flow) int, background float64) (v verdict) {
	samples := e.samples(count, background)
	rivals := slices.DeleteFunc(harmedSites(samples), func(s site) bool {
		// Where no control passes a switch at the cable's end, the way back shows whether it harms all that it forwards.
		ends := e.Topology.Links[e.link]
		atEnd := s.device == ends.From || s.device == ends.To
		return e.inseparable(s) || atEnd && !e.crossedBy(e.controls, s) && len(e.back) > 0 && 4*share(e.back, count) < share(e.across, count)
	})
	// Of sites that explain as much, the first is taken.
	slices.SortStableFunc(rivals, func(a, b site) int { return e.suspicion(b) - e.suspicion(a) })
	with, without := explain(samples, []site{linkSite(e.link)}, rivals), explain(samples, nil, rivals)
	v.harmed, v.causes = with.score >= without.score+margin && with.rates[0] > background, without.causes
	for i, cause := range without.causes {
		if e.crossedBy(e.across, cause) && !e.Faulty[cause.link] && !e.confirmed(cause, without.rates[i], without.rates[len(without.causes)], count) {
			v.unconfirmed = e.describe(cause)
		}
	}
	// An open finding is evidence too. It decides between the link and a rival that nothing speaks for.
	v.harmed = v.harmed || v.unconfirmed != "" && e.Faulty[e.link] && with.score > without.score-margin && with.rates[0] > background
	return v
}

// share returns the harm to flows, for each probe.
func share(flows []*flow, count func(*flow) int) float64 {
	harmed, probes := 0, 1
	for _, f := range flows {
		harmed, probes = harmed+count(f), probes+f.sent.Probes
	}
	return float64(harmed) / float64(probes)
}

func (e *evidence) suspicion(s site) int {
	if e.Faulty[s.link] {
		return 1
	}
	return 0
}

// confirmed reports whether the controls across a site were harmed too.
func (e *evidence) confirmed(s site, rate, baseline float64, count func(*flow) int) bool {
	const least = 3
	probes, harmed := 0.0, 0.0
	for _, f := range e.controls {
		if p := e.sites(f)[s]; p > 0 {
			probes, harmed = probes+p*float64(f.sent.Probes), harmed+float64(count(f))
		}
	}
	return harmed >= max(least, probes*(baseline+rate/3))
}

// inseparable reports whether no traffic at all could tell a site from the link.
func (e *evidence) inseparable(s site) bool {
	twins := e.Topology.Twins(e.link)
	if s.link >= 0 {
		return slices.Contains(twins, s.link)
	}
	// So it is with a switch that has no other way through.
	const through = 2
	ends := e.Topology.Links[e.link]
	return len(e.Topology.Devices[s.device].Out) <= through && (s.device == ends.From || s.device == ends.To || slices.ContainsFunc(twins, func(l topology.LinkID) bool {
		return e.Topology.Links[l].To == s.device
	}))
}

// onlyItFlips needs less evidence than loss does, since a healthy fabric flips nothing.
func (e *evidence) onlyItFlips() bool {
	flipped := func(f *flow) bool { return f.caught.Corrupt > 0 }
	shared, flows := map[site]int{}, 0
	for _, f := range e.across {
		if flipped(f) {
			flows++
			for s := range e.sites(f) {
				shared[s]++
			}
		}
	}
	for s, n := range shared {
		if n == flows && !e.inseparable(s) && !e.crossedBy(e.controls, s) {
			return false
		}
	}
	return 2*flows >= len(e.across) && flows > 1 && !slices.ContainsFunc(e.controls, flipped)
}

func (e *evidence) crossedBy(flows []*flow, s site) bool {
	return slices.ContainsFunc(flows, func(f *flow) bool { return e.sites(f)[s] > 0 })
}

func (e *evidence) crossesAny(f *flow, sites []site) bool {
	return slices.ContainsFunc(sites, func(s site) bool { return e.sites(f)[s] > 0 })
}
