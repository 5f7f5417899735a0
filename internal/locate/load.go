package locate

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// An epoch is the time under one plan. Loads are in probes/s.
type epoch struct {
	from     api.Instant
	plan     *plan.Plan
	load     []float32          // by site
	bySide   map[side][]float32 // filled on demand
	reaching tiered             // of the probes that climb to each tier or higher
}

// tiered holds one figure for each tier of switches, from the ToRs up.
type tiered [4]float64

const maxEpochs = 32

func (f *fabric) setPlan(p *plan.Plan, now api.Instant) {
	e := epoch{from: now, plan: p, load: make([]float32, f.sites())}
	for id, link := range f.Links {
		load := p.Load(topology.LinkID(id))
		e.load[id] = float32(load)
		e.load[f.switchSite(link.To)] += float32(load)
		if tier := f.Devices[link.From].Tier; tier < f.tiers && f.Devices[link.To].Tier > tier {
			e.reaching[tier] += load
		}
	}
	for s, load := range e.load {
		if load == 0 { // a host that the plan has given up on may still be probing
			e.load[s] = float32(p.Target)
			if len(f.epochs) > 0 {
				e.load[s] = max(e.load[s], f.epochs[len(f.epochs)-1].load[s])
			}
		}
	}
	if len(f.epochs) == maxEpochs {
		f.epochs = slices.Delete(f.epochs, 0, 1)
	}
	if n := len(f.epochs); n > 1 {
		f.epochs[n-2].bySide = nil
	}
	f.epochs = append(f.epochs, e)
}

func (f *fabric) epochAt(t api.Instant) *epoch {
	i := len(f.epochs) - 1
	for i > 0 && f.epochs[i].from > t {
		i--
	}
	return &f.epochs[i]
}

// minLoad is the least load that any site is taken to have.
const minLoad = 1000

func (f *fabric) load(s site, t api.Instant) float64 {
	return max(float64(f.epochAt(t).load[s]), minLoad)
}

// exposure is the number of probes that crossed s during w.
func (f *fabric) exposure(s site, w window) float64 {
	return f.integrate(w, func(e *epoch) float64 { return max(float64(e.load[s]), minLoad) })
}

// traffic is the number of probes that reached each tier during w.
func (f *fabric) traffic(w window) (probes tiered) {
	for i := range f.tiers {
		probes[i] = f.integrate(w, func(e *epoch) float64 { return e.reaching[i] })
	}
	return probes
}

func (f *fabric) integrate(w window, rate func(*epoch) float64) (sum float64) {
	until := w.until.Add(grain)
	for i := len(f.epochs) - 1; i >= 0 && until > w.from; i-- {
		from := w.from
		if i > 0 {
			from = max(from, f.epochs[i].from)
		}
		if from < until {
			sum += rate(&f.epochs[i]) * until.Sub(from).Seconds()
			until = from
		}
	}
	return sum
}
