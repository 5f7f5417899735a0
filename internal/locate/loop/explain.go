package loop

import (
	"cmp"
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// Each site that is at fault harms a steady share of the trains across it, for some rounds in a row.
// This file finds the few such faults that best explain what rows have lost, and the best explanations without one of them.

// A sample is a row as the likelihood takes it.
type sample struct {
	*row
	step          int // its place in time. Rounds that overlap share one
	trains, short float64
	baseline      float64 // for each train
}

// A cause is a site with the samples that may have crossed it.
type cause struct {
	site      route.Site
	link      *topology.Link // nil if the site is wider
	crossings []crossing     // in order of time
	known     bool           // a finding names it
}

type crossing struct {
	sample int
	p      float64
}

// A fault is a cause with its rate for each train, and its first and last step.
type fault struct {
	*cause
	rate        float64
	first, last int
	during      []crossing // those of the cause in that time
	off         [2]float64 // the shares of its first and its last step in which it was not on
}

// An explanation has its likelihood over the baseline's, before the costs of its faults.
type explanation struct {
	faults     []fault
	likelihood float64
}

func (e *explanation) has(c *cause) bool {
	return slices.ContainsFunc(e.faults, func(f fault) bool { return f.cause == c })
}

// A price returns the odds against some faults being on together.
type price func([]fault) float64

func (c *cause) crossedBy(sample int) bool {
	_, crossed := slices.BinarySearchFunc(c.crossings, sample, func(x crossing, sample int) int { return x.sample - sample })
	return crossed
}

func (c *cause) cost() float64 {
	switch {
	case c.known:
		return standing
	case c.link == nil:
		return penalty + wider
	}
	return penalty
}

func independent(faults []fault) (cost float64) {
	for _, f := range faults {
		cost += f.cost()
	}
	return cost
}

type model struct {
	samples []sample // in order of time
	causes  []*cause // that a harmed sample crossed
	work    int
}

// newModel takes rows in order of time.
func (l *Loop) newModel(rows []*row) *model {
	m, sites := &model{}, []route.Site{{Kind: route.Everywhere}}
	var began api.Instant // the step
	for i, r := range rows {
		s := sample{row: r, trains: float64(r.count().Due), short: float64(r.count().Short), baseline: l.Baseline(r.Route)}
		if r.fullSize() { // its trains are short, and rates are for those of the usual length
			s.trains = float64(r.count().Probes+r.count().Missing) / l.trainLength
		} else {
			s.baseline += l.trickled(r.Route)
		}
		if i == 0 {
			began = r.at
		} else if s.step = m.samples[i-1].step; r.at.Sub(began) > roundLength {
			s.step, began = s.step+1, r.at
		}
		if s.short > mostCounted {
			s.trains, s.short = s.trains*mostCounted/s.short, mostCounted
		}
		if m.samples = append(m.samples, s); s.short > 0 {
			sites = append(sites, r.sites...)
		}
	}
	slices.SortFunc(sites, route.Compare)
	causes := map[route.Site]*cause{}
	for _, site := range slices.Compact(sites) {
		c := &cause{site: site}
		if site.Kind == route.Link {
			c.link, c.known = &l.Fabric.Links[site.Link], l.faulty[site.Link]
		}
		causes[site], m.causes = c, append(m.causes, c)
	}
	for i, r := range rows {
		for _, site := range append(slices.Clip(r.sites), route.Site{Kind: route.Everywhere}) {
			if c := causes[site]; c != nil {
				if p := float64(l.Fabric.Crosses(site, r.Route)); p > 0 {
					c.crossings = append(c.crossings, crossing{i, p})
				}
			}
		}
	}
	return m
}

// chances returns that of each sample's trains being harmed, by the baseline and some faults.
func (m *model) chances(faults []fault) []float64 {
	chances := make([]float64, len(m.samples))
	for i := range chances {
		chances[i] = m.samples[i].baseline
	}
	for _, f := range faults {
		m.add(chances, f, 1)
	}
	return chances
}

func (m *model) add(chances []float64, f fault, sign float64) {
	for _, x := range f.during {
		chances[x.sample] = max(chances[x.sample]+sign*f.rate*m.reach(&f, x), m.samples[x.sample].baseline)
	}
}

func (m *model) lastStep() int { return m.samples[len(m.samples)-1].step }

func (m *model) always(c *cause) fault {
	return fault{cause: c, last: m.lastStep(), during: c.crossings}
}

// fit takes turns at a fault's rate and times, beside the chances that all else gives. It returns what the fault adds to the likelihood.
func (m *model) fit(f fault, chances []float64, turns int) (fitted fault, gain float64) {
	for range turns {
		var short, own, trains float64
		m.work += len(f.crossings) + len(f.during)
		for _, x := range f.during {
			s, p := &m.samples[x.sample], m.reach(&f, x)
			short, trains = short+s.short*x.p, trains+s.trains*p
			own += s.short * f.rate * p / (chances[x.sample] + f.rate*p)
		}
		if f.rate == 0 {
			own = short
		}
		if own == 0 {
			return fault{cause: f.cause}, 0
		}
		f.rate = min(own/trains, 1)
		f, gain = m.time(f, chances)
		gain += m.fitEdges(&f, chances)
	}
	return f, gain
}

// time gives a fault the steps in a row that suit its rate best.
func (m *model) time(f fault, chances []float64) (timed fault, gain float64) {
	going, first, from, gain := 0.0, 0, 0, math.Inf(-1)
	for i := 0; i < len(f.crossings); {
		step := m.samples[f.crossings[i].sample].step
		if going < -switching {
			going, first, from = -switching, step, i
		}
		for ; i < len(f.crossings) && m.samples[f.crossings[i].sample].step == step; i++ {
			x := f.crossings[i]
			s := &m.samples[x.sample]
			if going -= f.rate * x.p * s.trains; s.short > 0 {
				going += s.short * math.Log(1+f.rate*x.p/chances[x.sample])
			}
		}
		if i == len(f.crossings) && going > gain {
			gain, f.first, f.last, f.during = going, first, m.lastStep(), f.crossings[from:i]
		} else if going-switching > gain {
			gain, f.first, f.last, f.during = going-switching, first, step, f.crossings[from:i]
		}
	}
	return f, gain
}

// refit fits each of some faults beside the others.
func (m *model) refit(faults []fault) explanation {
	const sweeps = 5
	e, chances := explanation{faults: slices.Clone(faults)}, m.chances(faults)
	for range sweeps {
		for i, f := range e.faults {
			m.add(chances, f, -1)
			e.faults[i], _ = m.fit(f, chances, 1)
			m.add(chances, e.faults[i], 1)
		}
	}
	counts := func(i int, chance float64) float64 {
		s := &m.samples[i]
		if s.short == 0 {
			return (s.baseline - chance) * s.trains
		}
		return s.short*math.Log(chance/s.baseline) - (chance-s.baseline)*s.trains
	}
	var unsure []int
	m.work += 2 * len(chances)
	heaviest := slices.SortedStableFunc(slices.Values(e.faults), func(a, b fault) int { return cmp.Compare(b.rate, a.rate) })
	for _, f := range heaviest {
		during := f.during
		e.likelihood -= m.edgeCost(&f, 0) + m.edgeCost(&f, 1)
		if len(during) > 0 && during[0] != f.crossings[0] {
			e.likelihood -= switching
		}
		if len(during) > 0 && during[len(during)-1] != f.crossings[len(f.crossings)-1] {
			e.likelihood -= switching
		}
		// A five-tuple keeps to one of parallel links, so it meets all of a fault on one or none of it. That matters most for the heaviest.
		for _, x := range during {
			if f.link != nil && x.p < route.Certain && !slices.Contains(unsure, x.sample) {
				rate := f.rate * f.onIn(m.samples[x.sample].step)
				missed := max(chances[x.sample]-x.p*rate, m.samples[x.sample].baseline)
				met, spared := counts(x.sample, missed+rate), counts(x.sample, missed)
				e.likelihood += max(met, spared) + math.Log(x.p*math.Exp(min(met-spared, 0))+(1-x.p)*math.Exp(min(spared-met, 0))) - counts(x.sample, chances[x.sample])
				unsure = append(unsure, x.sample)
			}
		}
	}
	for i, chance := range chances {
		e.likelihood += counts(i, chance)
	}
	return e
}

// A search looks for explanations at one price, and without some causes.
type search struct {
	*model
	price  price
	barred []*cause
}

func (s search) score(e explanation) float64 { return e.likelihood - s.price(e.faults) }

// additions returns up to n faults that add most to some others, the best first. They add at least a part of their price.
func (s search) additions(to []fault, n int, part float64) (best []fault) {
	const turns = 3
	type addition struct {
		fault
		gain float64
	}
	var ranked []addition
	chances, e := s.chances(to), explanation{faults: to}
	base := s.price(to)
	most := make([]float64, len(chances)) // that a fault could gain by each sample
	for i, sample := range s.samples {
		if due := chances[i] * sample.trains; sample.short > due {
			most[i] = sample.short*math.Log(sample.short/due) - sample.short + due
		}
	}
	for _, c := range s.causes {
		bound := 0.0
		for _, x := range c.crossings {
			bound += most[x.sample]
		}
		if bound < 1 || e.has(c) || slices.Contains(s.barred, c) {
			continue
		}
		if cost := s.price(append(slices.Clip(to), s.always(c))) - base; bound > part*cost {
			if f, gain := s.fit(s.always(c), chances, turns); gain > max(part*cost, 1) {
				ranked = append(ranked, addition{f, gain - cost})
			}
		}
	}
	for len(best) < n && len(ranked) > 0 {
		top := slices.MaxFunc(ranked, func(a, b addition) int { return cmp.Compare(a.gain, b.gain) })
		best, ranked = append(best, top.fault), slices.DeleteFunc(ranked, func(a addition) bool { return a.cause == top.cause })
	}
	return best
}

// grow adds faults, and drops those that they make needless, for as long as that pays.
func (s search) grow(e explanation) explanation {
	const tried, worthTrying = 2, 0.4 // the others are fitted again, and may make room
	for e = s.prune(e); len(e.faults) < mostFaults && s.work < mostWork; {
		best := e
		for _, f := range s.additions(e.faults, tried, worthTrying) {
			if next := s.prune(s.refit(append(slices.Clip(e.faults), f))); s.score(next) > s.score(best)+better {
				best = next
			}
		}
		if s.score(best) == s.score(e) {
			break
		}
		e = best
	}
	return e
}

// prune drops the faults that do not pay. It tries only those that share harmed samples with the last.
func (s search) prune(e explanation) explanation {
	for i := len(e.faults) - 2; i >= 0; i-- {
		if s.share(e.faults[i], e.faults[len(e.faults)-1]) {
			if less := s.refit(slices.Delete(slices.Clone(e.faults), i, i+1)); s.score(less) > s.score(e) {
				e = less
			}
		}
	}
	return e
}

func (m *model) share(f, g fault) bool {
	return f.rate == 0 || slices.ContainsFunc(f.during, func(x crossing) bool { return m.samples[x.sample].short > 0 && g.crossedBy(x.sample) })
}

// covers reports whether nearly all of the samples that a fault may have harmed crossed a cause.
func (m *model) covers(c *cause, f fault) bool {
	const nearlyAll = 0.8
	var covered, all float64
	for _, x := range f.during {
		if all += m.samples[x.sample].short; c.crossedBy(x.sample) {
			covered += m.samples[x.sample].short
		}
	}
	return covered >= nearlyAll*all
}

// instead returns explanations that do without the barred causes: one with nothing in their place, one for each of the likeliest others,
// and one for each wider site in the place of all that it covers.
func (s search) instead(of explanation) (others []explanation) {
	rest := slices.DeleteFunc(slices.Clone(of.faults), func(f fault) bool { return slices.Contains(s.barred, f.cause) })
	others = append(others, s.grow(s.refit(rest)))
	for _, f := range s.additions(rest, mostRivals, 0) {
		others = append(others, s.grow(s.refit(append(slices.Clip(rest), f))))
	}
	for _, c := range s.causes {
		if c.link != nil || slices.Contains(s.barred, c) || !slices.ContainsFunc(of.faults, func(f fault) bool { return slices.Contains(s.barred, f.cause) && s.covers(c, f) }) {
			continue
		}
		if apart := slices.DeleteFunc(slices.Clone(rest), func(f fault) bool { return !f.known && s.covers(c, f) }); len(apart) < len(rest) {
			others = append(others, s.grow(s.refit(append(apart, s.always(c)))))
		}
	}
	return others
}

// explain returns the best explanation that it finds. A greedy choice may be one site for several, so each is tried against the best without it.
func (m *model) explain() explanation {
	s := search{model: m, price: independent}
	best, tried := s.grow(m.refit(nil)), map[*cause]bool{}
	for len(tried) < 2*mostFaults && m.work < mostWork/2 {
		i := slices.IndexFunc(best.faults, func(f fault) bool {
			return !tried[f.cause] && !f.known && (len(best.faults) <= fewFaults || m.pairsHarmed(f) > 1)
		})
		if i < 0 {
			break
		}
		s.barred, tried[best.faults[i].cause] = []*cause{best.faults[i].cause}, true
		for _, other := range s.instead(best) {
			if s.score(other) > s.score(best)+better {
				best = other
			}
		}
	}
	return best
}
