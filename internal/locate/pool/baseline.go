package pool

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// leastBaseline is the chance of a hit that is allowed for even in a fabric that has shown none.
	leastBaseline = 2e-5
	// settled is the age at which a time's hits have come in, and its faults have been found.
	settled = 5 * time.Second
	// A link's factor rests on its last factorMemory hits' worth of exposure, and on factorPrior hits' worth of being average.
	factorMemory, factorPrior = 30, 2
	// A link that loses more than mostFactor average links do is a fault, and no part of the baseline.
	mostFactor = 8
)

// baseline is the harm in a healthy fabric: a level for the fleet, and a factor for each link.
type baseline struct {
	level    [infer.Classes]float64 // the chance of a hit for each link of average loss that a train crosses
	perTrain float64                // the chance of a faint hit on the average path
	kept     api.Instant            // the pool has every hit since then

	factors            []float32 // by link
	observed, expected []float32
	learnt             int64                  // the last second that those take in
	lengths            map[*route.Way]float32 // of the trunks of untraced routes
}

func newBaseline(f *route.Fabric) (b baseline) {
	if f != nil {
		n := len(f.Links)
		b = baseline{factors: slices.Repeat([]float32{1}, n), observed: make([]float32, n), expected: make([]float32, n), lengths: map[*route.Way]float32{}}
	}
	return b
}

func (p *Pool) lengthOf(r route.Route) (length float32) {
	length, known := p.lengths[r.Way]
	if !known {
		for _, c := range r.Way.Links {
			length += c.P * p.factors[c.Link]
		}
		if !r.Traced() {
			p.lengths[r.Way] = length
		}
	}
	p.fabric.HostLinks(r, func(l topology.LinkID, q float32) { length += q * p.factors[l] })
	return length
}

// ordinary reports whether a hit is one of the baseline's, as far as is known.
func ordinary(h *Hit) bool { return h.Owner == 0 && h.Mapped() && !h.Retest && !h.Unanswered }

// crossings returns how many times a second trains cross a link of average loss.
func (p *Pool) crossings(load *exposure.Load) (sum float64) {
	for l, factor := range p.factors {
		sum += load.Link(topology.LinkID(l)) * float64(factor)
	}
	return sum
}

// Measure sets the baseline's level from the hits since began that no finding has taken.
// More than most harmed probes to a train are a fault, however widely they are spread and however late it is found.
func (p *Pool) Measure(began, now api.Instant, most float64) {
	clear(p.lengths)
	for p.learnt = max(p.learnt, secondOf(max(began, now.Add(-Horizon)))); timeOf(p.learnt+1).Until < now.Add(-settled); {
		p.learnt++
		p.learn(p.During(timeOf(p.learnt)), timeOf(p.learnt))
	}
	v := interval.Of(max(began, p.kept, p.meter.Began(), now.Add(-Horizon)), now.Add(-settled))
	if p.meter.Began() == 0 || v.Length() < exposure.Slot || p.size == 0 && p.perTrain == 0 && p.level == [infer.Classes]float64{} {
		return
	}
	load := p.meter.ConfirmedDuring(v)
	crossings, trains := p.crossings(load)*v.Length().Seconds(), load.Trains()*v.Length().Seconds()
	if trains < 1 {
		return
	}
	var hits, harmed [infer.Classes]float64
	for _, h := range p.During(v) {
		if ordinary(h) && !h.Pending() {
			hits[h.class], harmed[h.class] = hits[h.class]+float64(h.Count()), harmed[h.class]+float64(h.Harmed)
		}
	}
	for c, n := range hits {
		p.level[c] = n * min(1, most*trains/max(harmed[c], 1)) / crossings
	}
	p.perTrain = hits[infer.Few] / trains
}

// PerTrain returns the chance of a faint hit on the average path, faults left out.
func (p *Pool) PerTrain() float64 { return p.perTrain }

// Baseline returns the chance of a hit like h on its route in a healthy fabric.
func (p *Pool) Baseline(h *Hit) float64 {
	return max(p.level[h.class]*float64(h.length), leastBaseline)
}

// Noisy reports whether the healthy fabric gives hits like h.
func (p *Pool) Noisy(h *Hit) bool { return !h.Whole() && p.Baseline(h) > leastBaseline }

// learn shares out the hits of one second among the links, by one step of expectation maximisation.
// A fault that is learnt before it is found still shows, unless it is under about three times a path's baseline.
func (p *Pool) learn(hits []*Hit, v interval.Interval) {
	hits = slices.DeleteFunc(slices.Clone(hits), func(h *Hit) bool { return !ordinary(h) || h.class != infer.Few || h.Pending() })
	if len(hits) == 0 || p.Kind != api.Loss {
		return
	}
	load := p.meter.PresumedAt(v.Middle())
	level := float64(len(hits)) / max(p.crossings(load), 1)
	untraced := map[*route.Way]float32{}
	var ways []*route.Way
	for _, h := range hits {
		part := 1 / max(p.lengthOf(h.Route), 1e-3)
		blame := func(l topology.LinkID, q float32) { p.observed[l] += part * q * p.factors[l] }
		if h.Route.Traced() {
			p.fabric.Each(h.Route, blame)
			continue
		}
		p.fabric.HostLinks(h.Route, blame)
		if untraced[h.Route.Way] == 0 {
			ways = append(ways, h.Route.Way)
		}
		untraced[h.Route.Way] += part
	}
	for _, w := range ways {
		part := untraced[w]
		for _, c := range w.Links {
			p.observed[c.Link] += part * c.P * p.factors[c.Link]
		}
	}
	for l := range p.factors {
		p.expected[l] += float32(level * load.Link(topology.LinkID(l)))
		if fade := factorMemory / p.expected[l]; fade < 1 {
			p.observed[l], p.expected[l] = p.observed[l]*fade, factorMemory
		}
		p.factors[l] = min((p.observed[l]+factorPrior)/(p.expected[l]+factorPrior), mostFactor)
	}
	clear(p.lengths)
}
