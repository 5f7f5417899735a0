package pool

import (
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// A link that loses more than mostFactor average links do is a fault, and no part of the baseline.
	leastFactor, mostFactor = 0.2, 8
	// A factor's precision is leastPrecision before any train has crossed its link. It stops at mostPrecision, so that the past fades.
	leastPrecision, mostPrecision = 0.6, 6
	// A second with fewer than trustedFrom hits teaches that much less. They may all be one faint fault's, which takes a minute to find.
	trustedFrom = 40
	// A factor may be too low by doubtedBy standard deviations, and a fault must score beyondDoubt even then.
	doubtedBy, beyondDoubt = 4, 12
)

// learn takes the hits of one second into the links' factors, by one step of Newton's method on their likelihood.
// A fault that is learnt before it is found still shows, unless it is under about three times a path's baseline.
func (p *Pool) learn(hits []*Hit, v interval.Interval) {
	taken, _ := p.observe(slices.DeleteFunc(slices.Clone(hits), func(h *Hit) bool { return h.Owner == 0 || !h.faint() || !h.Route.Way.Narrow() || h.Retest }))
	hits = slices.DeleteFunc(hits, func(h *Hit) bool { return !ordinary(h) || h.class != infer.Few || h.Pending() })
	if len(hits) == 0 || p.Kind != api.Loss {
		return
	}
	load := p.meter.PresumedAt(v.Middle())
	crossings := max(p.crossings(load), 1)
	level, others := float64(len(hits))/crossings, max(crossings/max(load.Trains(), 1)-1, 1)
	observed, narrow := p.observe(hits)
	trust := min(float64(len(hits))/trustedFrom, 1)
	for l, factor := range p.factors {
		expected := level * load.Link(topology.LinkID(l))
		if taken[l] > expected/2 {
			continue // a finding has taken its background too, so it would seem to lose nothing
		}
		information := trust * expected / (others + float64(factor))
		if !p.fabric.HostLink(topology.LinkID(l)) {
			information *= narrow
		}
		p.precision[l] = min(p.precision[l]+float32(information), mostPrecision)
		// The links of a path all step at once, so none may go more than half of the way.
		step := trust * (observed[l] - expected) / max(float64(p.precision[l]), 2*expected/(others+float64(factor)))
		p.factors[l] = min(max(factor+float32(step), leastFactor), mostFactor)
	}
	clear(p.lengths)
}

// observe adds up, by link, the hits that crossed it, each divided by the length of its path. It also returns the share with narrow ways.
func (p *Pool) observe(hits []*Hit) (observed []float64, narrow float64) {
	observed = make([]float64, len(p.factors))
	untraced := map[*route.Way]float64{}
	var ways []*route.Way
	for _, h := range hits {
		part := 1 / float64(max(p.lengthOf(h.Route), 1e-3))
		add := func(l topology.LinkID, q float32) { observed[l] += part * float64(q) }
		if h.Route.Way.Narrow() {
			p.fabric.Each(h.Route, add)
			narrow++
			continue
		}
		if p.fabric.HostLinks(h.Route, add); untraced[h.Route.Way] == 0 {
			ways = append(ways, h.Route.Way)
		}
		untraced[h.Route.Way] += part
	}
	for _, w := range ways {
		part := untraced[w]
		for _, c := range w.Links {
			observed[c.Link] += part * float64(c.P)
		}
	}
	return observed, narrow / float64(max(len(hits), 1))
}

// BeyondDoubt reports whether a verdict on a sample holds even if its link is as lossy as a healthy one can be, for all that has been learnt.
// A new leader has learnt nothing, and among thousands of links some of the lossiest always have a run of bad luck.
func (p *Pool) BeyondDoubt(v *infer.Verdict, sample []infer.Hit) bool {
	if p.Kind != api.Loss || v.Site.Kind != route.Link || v.Continues || v.Rate[infer.Few] < v.Total()/2 {
		return true
	}
	l := v.Site.Link
	doubt := min(mostFactor-float64(p.factors[l]), doubtedBy/math.Sqrt(float64(p.precision[l])))
	rates, scores, exposure := [...]float64{v.Rate[infer.Few], v.Rate[infer.Few] / 2}, [2]float64{}, v.Exposure
	var matters bool
	for i := range sample {
		h := &sample[i]
		if h.Class != infer.Few || !slices.ContainsFunc(v.On, func(on interval.Interval) bool { return on.Holds(h.At) }) {
			continue
		}
		crossed := float64(p.fabric.Crosses(v.Site, h.Route))
		unlearnt := crossed * doubt * p.levelAt(infer.Few, h.At)
		for k := 0; k < len(rates) && crossed > 0; k++ {
			scores[k] += float64(h.Trains) * math.Log1p(rates[k]*crossed/(float64(h.Baseline)+unlearnt))
		}
		exposure, matters = exposure+crossed*float64(h.Weight*h.FollowUp), matters || unlearnt > leastBaseline
	}
	return !matters || max(scores[0]-rates[0]*exposure, scores[1]-rates[1]*exposure) >= beyondDoubt
}
