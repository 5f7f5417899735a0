package infer

import (
	"math"
	"slices"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// A fault is a site with its rates and times. It never changes.
type fault struct {
	*column
	on           []run
	rate         [Classes]float64 // of the hits in the evidence, which may be a sample
	raw          [Classes]float64 // of all the rotation's hits
	hits         float64          // by weight
	plain        float64          // those of the rotation, by number
	weight       float64          // the mean of its hits. It scales its penalties, as a sample is that much noisier
	exposure     float64
	rotation     float64 // the part of the exposure that is not follow-ups
	penalty      float64 // for its site, and for coming on more than once
	cost         float64 // that, the hits that it should have caused, and what speaks against it
	gain         float64 // in likelihood over the faults that it was fitted beside, less the cost
	known, named bool
}

// A run is the entries, from lo to hi inclusive, during which a fault was on.
type run struct{ lo, hi int }

func (f *fault) each(visit func(e *entry)) {
	for _, r := range f.on {
		for i := r.lo; i <= r.hi; i++ {
			visit(&f.entries[i])
		}
	}
}

// harm is the chance that the fault gave the entry's train its harm.
func (f *fault) harm(e *entry) float64 { return f.rate[e.class] * float64(e.p) }

func (s *search) times(f *fault, r run) interval.Interval {
	return interval.Of(s.Hits[f.entries[r.lo].hit].At, s.Hits[f.entries[r.hi].hit].At)
}

func (s *search) hull(f *fault) interval.Interval {
	return s.times(f, run{f.on[0].lo, f.on[len(f.on)-1].hi})
}

// fit returns the fault at a site that adds most to the faults so far, or nil if none adds anything.
// It takes turns at choosing the rates and the times, starting from the given runs, or else from all of the time.
func (s *search) fit(site route.Site, from []run) *fault {
	const turns = 5
	f := &fault{column: s.column(site), on: from}
	if len(f.entries) == 0 {
		return nil
	}
	if from == nil {
		f.on = []run{{0, len(f.entries) - 1}}
	}
	s.fitRates(f)
	for range turns {
		on := s.fitTimes(f)
		if on == nil {
			return nil
		}
		if slices.Equal(on, f.on) {
			break
		}
		f.on = on
		s.fitRates(f)
	}
	s.price(f)
	return f
}

// alike reports whether two faults do much the same harm at much the same time.
func (s *search) alike(f, g *fault) bool {
	common := 0.0
	for c := range Classes {
		common += min(f.rate[c]/sum(f.rate), g.rate[c]/sum(g.rate))
	}
	return common > 0.5 && slices.ContainsFunc(f.on, func(a run) bool {
		return slices.ContainsFunc(g.on, func(b run) bool { return s.times(f, a).Meets(s.times(g, b)) })
	})
}

// fitRates solves sum of p/(intensity + rate×p) = exposure for each class, by Newton's method on its reciprocal.
func (s *search) fitRates(f *fault) {
	const steps = 4
	f.exposure, f.rotation = 0, 0
	for _, r := range f.on {
		lo, hi := &f.entries[r.lo], &f.entries[r.hi]
		trains := hi.before - lo.before + float64(lo.grain)
		f.exposure, f.rotation = f.exposure+trains, f.rotation+max(trains-float64(hi.extra-lo.extra), float64(lo.grain))
	}
	f.rate = [Classes]float64{}
	for range steps {
		first, second := s.slopes(f)
		for c := range Classes {
			if first[c] > 0 {
				f.rate[c] = max(0, f.rate[c]+first[c]/second[c]*(first[c]/f.exposure-1))
			}
		}
	}
	// The steps creep up from below, which is slow where most hits hardly touch the site.
	for range 2 {
		own, weights := s.parts(f)
		f.weight = max(weights/max(sum(own), 1e-9), 1)
		for c := range Classes {
			f.rate[c] = own[c] / f.exposure
		}
	}
	if s.Crowded {
		f.weight = s.noiseOf(f)
	}
	if s.Loss {
		oneCause(&f.rate)
	}
	if sum(f.rate) < f.least {
		f.rate[Few] = f.least
	}
}

// slopes returns, by class, the weighted sums of p/(intensity + rate×p) and of its square.
// Most hits are of the first class, whose sums stay in registers.
func (s *search) slopes(f *fault) (first, second [Classes]float64) {
	var fewFirst, fewSecond float64
	for _, r := range f.on {
		for i := range f.entries[r.lo : r.hi+1] {
			e := &f.entries[r.lo+i]
			x := float64(e.p) / (s.intensity[e.hit] + f.harm(e))
			if wx := float64(e.w) * x; e.class == Few {
				fewFirst, fewSecond = fewFirst+wx, fewSecond+wx*x
			} else {
				first[e.class], second[e.class] = first[e.class]+wx, second[e.class]+wx*x
			}
		}
		s.work += (r.hi - r.lo) / 2
	}
	first[Few], second[Few] = fewFirst, fewSecond
	return first, second
}

// parts returns the hits that are a fault's, by class, and the sum of their weights.
func (s *search) parts(f *fault) (own [Classes]float64, weights float64) {
	few := 0.0
	for _, r := range f.on {
		for i := range f.entries[r.lo : r.hi+1] {
			e := &f.entries[r.lo+i]
			part := float64(e.w) * f.harm(e) / (s.intensity[e.hit] + f.harm(e))
			if weights += part * float64(e.w); e.class == Few {
				few += part
			} else {
				own[e.class] += part
			}
		}
	}
	own[Few] = few
	return own, weights
}

// oneCause keeps the classes of loss that adjoin the commonest. No fault takes a probe or two
// of some trains and most of others, and never anything between.
func oneCause(rate *[Classes]float64) {
	const gap = 0.05
	commonest := slices.Index(rate[:], slices.Max(rate[:]))
	for _, step := range [...]int{-1, 1} {
		for c := commonest + 2*step; c >= 0 && c < len(rate); c += step {
			if rate[c-step] < gap*rate[c] {
				rate[c] = 0
			}
		}
	}
}

// A cell is the best way for a fault to be on at one entry.
type cell struct {
	start  int32 // of the run that ends here
	before int32 // the end of the run before that one, or -1
}

// fitTimes returns the runs in which a fault with f's rates is best taken to have been on.
func (s *search) fitTimes(f *fault) (on []run) {
	s.cells = slices.Grow(s.cells[:0], len(f.entries))
	cells := s.cells[:len(f.entries)]
	s.work += 2 * len(cells)
	total, relapse := sum(f.rate), s.Relapse*f.weight
	going, best, bestEnd := math.Inf(-1), 0.0, int32(-1)
	for i := range f.entries {
		e := &f.entries[i]
		fresh := cell{int32(i), -1}
		afresh := -total * float64(e.grain)
		if best > relapse {
			afresh, fresh.before = afresh+best-relapse, bestEnd
		}
		if i > 0 {
			going -= total * (e.before - f.entries[i-1].before)
		}
		if going >= afresh {
			cells[i] = cells[i-1]
		} else {
			going, cells[i] = afresh, fresh
		}
		if going += float64(e.w) * s.logs.log1p(f.harm(e)/s.intensity[e.hit]); going > best {
			best, bestEnd = going, int32(i)
		}
	}
	for end := bestEnd; end >= 0; end = cells[end].before {
		on = append(on, run{int(cells[end].start), int(end)})
	}
	slices.Reverse(on)
	return on
}

// price works out a fault's cost and gain.
func (s *search) price(f *fault) {
	const partly = 0.2
	f.each(func(e *entry) {
		h, own := &s.Hits[e.hit], f.harm(e)/(s.intensity[e.hit]+f.harm(e))
		f.hits, f.gain = f.hits+own*float64(e.w), f.gain-float64(e.w)*s.logs.log1p(-own)
		if !h.Retest {
			f.plain += own
			f.raw[e.class] += own * float64(h.Trains) / f.rotation
		}
	})
	switch {
	case f.site.Kind <= route.Cable:
		f.penalty = s.Penalty
	case f.site.Kind == route.Everywhere && (!s.hole(f) || f.raw[Whole] >= partly) || f.site.Kind == route.Switch && !s.Fabric.Devices[f.site.Device].Host:
		f.penalty = s.Penalty + s.Wider
	default:
		f.penalty = 2 * s.Penalty
	}
	if f.site.Scope.By != route.All && s.spares(f) {
		f.penalty += s.Penalty // a bad forwarding entry takes everything until it is mended
	}
	if f.site.Kind == route.Cable && f.raw[Whole] < partly {
		f.penalty += s.Penalty // a cable that is down loses everything, so these are two faults
	} else if k, ok := s.Known[f.site]; ok && k.Hole == s.hole(f) && slices.ContainsFunc(f.on, func(r run) bool { return s.times(f, r).Meets(k.During) }) {
		f.known, f.named, f.penalty = true, k.Named, f.penalty-s.Continued
	}
	f.penalty = (f.penalty + s.Relapse*float64(len(f.on)-1)) * f.weight
	f.cost = sum(f.rate)*f.exposure + f.penalty + (s.overcount(f)+s.survivors(f))*f.weight
	for _, r := range f.on {
		f.cost += s.aftermath(f, r) * f.weight
	}
	f.gain -= f.cost
}

// hole reports whether most of a fault's hits are trains that were lost whole.
func (s *search) hole(f *fault) bool { return s.Loss && f.raw[Whole] > sum(f.raw)/2 }

// overcount is the cost of harming more trains than crossed the site. Up to the slack, routes may have moved onto it unnoticed.
func (s *search) overcount(f *fault) float64 {
	const (
		trusted = 25 // hits; a count of so many is 20% off
		off     = 0.15
		moved   = 6 // the log of the odds against that
	)
	over := sum(f.raw)
	if over <= 1 {
		return 0
	}
	cost := min(math.Pow(math.Log(over), 2)/2/(off*off+1/max(f.plain, 1)), moved)
	if over /= s.Slack; over > 1 {
		cost += min(f.plain, trusted) * (over - 1 - math.Log(over))
	}
	return min(cost, s.Penalty)
}

// survivors is the cost of the traces that got across a site which is said to lose whole trains.
// It singles out the dead member of an ECMP group, since the traces of its lost trains die before they can show it.
func (s *search) survivors(f *fault) (cost float64) {
	const surest = 0.9
	if !s.Loss || f.site.Kind == route.Everywhere || f.raw[Whole] == 0 || s.onlyLong(f) {
		return 0
	}
	if f.site.Kind == route.Switch && f.site.Scope.By == route.All && !s.dead(f) {
		return 0 // it may discard just the traffic that traces do not follow beyond it
	}
	for _, r := range f.on {
		cost -= float64(s.Exposure.Crossed(f.site, s.times(f, r).Widen(-interval.Grain))) * math.Log1p(-min(f.raw[Whole], surest))
	}
	return cost
}

// onlyLong reports whether a fault takes long trains and next to no others, as too small an MTU does. Traces are short, so they get through it.
func (s *search) onlyLong(f *fault) bool {
	const nearlyAll, enough = 0.9, 4
	if !s.hole(f) {
		return false
	}
	var long, all float64
	f.each(func(e *entry) {
		if h := &s.Hits[e.hit]; !h.Retest && e.class == Whole {
			if all++; h.Long {
				long++
			}
		}
	})
	return long >= max(enough, nearlyAll*all)
}
