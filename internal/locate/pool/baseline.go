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
)

// baseline is the harm in a healthy fabric: a level for the fleet, and a factor for each link.
type baseline struct {
	level    [infer.Classes]float64 // the chance of a hit for each link of average loss that a train crosses
	perTrain float64                // the chance of a faint hit on the average path
	measured bool
	// Masked is the share of the trains that cross a settled link. The pool lacks their traced faint hits.
	Masked float64
	// following is the level of faint hits from moment to moment, as of the last Sample. It is nil unless they were many.
	following *levels
	kept      api.Instant // the pool has every hit since then

	factors   []float32              // by link
	precision []float32              // of each factor: one over its variance
	learnt    int64                  // the last second that those take in
	lengths   map[*route.Way]float32 // of the trunks of untraced routes
}

func newBaseline(f *route.Fabric) (b baseline) {
	if f != nil {
		n := len(f.Links)
		b = baseline{factors: slices.Repeat([]float32{1}, n), precision: slices.Repeat([]float32{leastPrecision}, n), lengths: map[*route.Way]float32{}}
	}
	return b
}

func (p *Pool) lengthOf(r route.Route) (length float32) {
	known := false
	if !r.Way.Narrow() {
		length, known = p.lengths[r.Way]
	}
	if !known {
		for _, c := range r.Way.Links {
			length += c.P * p.factors[c.Link]
		}
		if !r.Traced() && !r.Way.Narrow() {
			p.lengths[r.Way] = length
		}
	}
	p.fabric.HostLinks(r, func(l topology.LinkID, q float32) { length += q * p.factors[l] })
	return length
}

// ordinary reports whether a hit is one of the baseline's, as far as is known.
func ordinary(h *Hit) bool {
	return h.Owner == 0 && !h.Awaited && h.Mapped() && !h.Retest && !h.Unanswered
}

// crossings returns how many times a second trains cross a link of average loss.
func (p *Pool) crossings(load *exposure.Load) (sum float64) {
	load.Complete()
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
	p.trains = 0 // the shares are out of date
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
	for _, h := range p.withoutHotSpots(p.During(v)) {
		if p.Crowded && ordinary(h) && p.spots.holds(h) {
			continue
		}
		if ordinary(h) && !h.Pending() && (!h.Whole() && h.Arrived.Sub(h.At) < settled || now.Sub(h.Arrived) > settled) {
			weight := 1.0
			if h.class == infer.Few && h.Route.Way.Narrow() {
				weight /= 1 - p.Masked
			}
			hits[h.class] += weight * float64(h.Count())
			harmed[h.class] += weight * float64(h.Harmed)
		}
	}
	for c, n := range hits {
		p.level[c] = n * min(1, most*trains/max(harmed[c], 1)) / crossings
	}
	p.perTrain, p.measured = hits[infer.Few]/trains, true
}

// PerTrain returns the chance of a faint hit on the average path, faults left out.
func (p *Pool) PerTrain() float64 { return p.perTrain }

// Baseline returns the chance of a hit like h on its route in a healthy fabric.
func (p *Pool) Baseline(h *Hit) float64 {
	if h.Mapped() && (h.length == 0 || h.lengthAsOf != p.learnt) {
		h.length, h.lengthAsOf = p.lengthOf(h.Taken()), p.learnt
	}
	return max(p.levelAt(h.class, h.At)*float64(h.length), h.leastBaseline())
}

// FaintBaseline returns the chance that a healthy fabric costs a train on a route a probe or two.
func (p *Pool) FaintBaseline(r route.Route) float64 {
	return max(p.level[infer.Few]*float64(p.lengthOf(r)), leastBaseline)
}

func (p *Pool) levelAt(class infer.Class, t api.Instant) float64 {
	if class != infer.Few {
		return p.level[class]
	}
	return max(p.level[class], p.following.at(t))
}

// levels are by exposure.Slot.
type levels struct {
	first  int64
	bySlot []float64
}

func (l *levels) at(t api.Instant) float64 {
	if l == nil {
		return 0
	}
	return l.bySlot[min(max(slotOf(t)-l.first, 0), int64(len(l.bySlot)-1))]
}

// Noisy reports whether the healthy fabric gives hits like h.
func (p *Pool) Noisy(h *Hit) bool { return !h.Whole() && p.Baseline(h) > leastBaseline }
