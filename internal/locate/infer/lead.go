package infer

import (
	"maps"
	"math"
	"slices"

	"dropsight/internal/locate/route"
)

// lead returns how much better one explanation is than another. They differ in the old and the fresh faults.
// Counts are only so exact, so the hits' part of the difference is discounted; the penalties' part is not.
func (s *search) lead(difference float64, old, fresh []*fault) float64 {
	if s.standApart(old, fresh) {
		return math.Inf(1)
	}
	var penalties, priors, hits, weight, errors, silence float64
	type chance struct{ all, odd float64 } // odd is the part for which the hit's trace died in the wrong place
	chances := map[int32][2]chance{}
	for side, faults := range [...][]*fault{old, fresh} {
		for _, f := range faults {
			// That a site was on a shortlist is no evidence against the sites that were not.
			prior := f.penalty / f.weight
			if f.known && !f.named {
				prior += s.Continued
			}
			penalties, priors = penalties+float64(2*side-1)*f.penalty, priors+float64(2*side-1)*prior
			hits, weight = hits+f.plain, weight+f.plain*f.weight
			f.each(func(e *entry) {
				if !s.Hits[e.hit].Retest {
					both := chances[e.hit]
					if both[side].all += f.harm(e); e.odd {
						both[side].odd += f.harm(e)
					}
					chances[e.hit] = both
				}
			})
			s.work += 10 * int(f.plain)
		}
	}
	// A switch that discards some pairs' traffic hits some hosts and racks far more than others.
	tolerance := s.Tolerance
	// And in a total outage, some racks' reports come before others', which would look like a black hole for each.
	one, several := major(old), major(fresh)
	if len(one) > len(several) {
		one, several = several, one
	}
	scoped := func(f *fault) bool { return f.site.Scope.By != route.All }
	discards := func(f *fault) bool { return s.selective(f) && !s.onlyLong(f) }
	if len(one) < len(several) && (slices.ContainsFunc(one, discards) || slices.ContainsFunc(several, scoped) || len(several) > 2 && slices.ContainsFunc(one, s.dead)) {
		tolerance = 1
	}
	if len(one) == 1 && s.spanned(one[0], several) {
		tolerance = 1
	}
	added := len(fresh) > 0 && slices.Contains(s.faults, fresh[0])
	rest := func(hit int32) float64 {
		if added {
			return max(s.intensity[hit]-chances[hit][1].all, s.Hits[hit].floor())
		}
		return s.intensity[hit]
	}
	var sampled noise
	for _, hit := range slices.Sorted(maps.Keys(chances)) {
		h, both, rest := &s.Hits[hit], chances[hit], rest(hit)
		apart := math.Abs(math.Log((both[0].all + rest) / (both[1].all + rest)))
		sampled.add(h.Weight, min(apart, 1))
		for side, c := range both {
			silence += float64(2*side-1) * float64(h.Weight) * math.Log1p((1/odd-1)*c.odd/(c.all+rest))
		}
		// A hit that is mostly a third fault's adds little to the counts that are in question.
		own := max(both[0].all, both[1].all)
		errors += float64(h.Weight) * min(apart, tolerance*min(own/(own+rest)+apart, 1))
	}
	// Switches that limit their replies silence all traces the same way, so where those died counts only for so much.
	data := difference - penalties - silence + min(max(silence, -s.Margin/2), s.Margin/2)
	// With many hits, errors alone would pay for the costlier of two explanations.
	if data > 0 || len(old) != len(fresh) || errors > s.Penalty && math.Abs(priors) > s.Margin && !s.hole(old[0]) {
		data = math.Copysign(max(math.Abs(data)-errors, s.byTraces(data, old, fresh, rest)), data)
	}
	if s.Crowded {
		return priors + data/sampled.factor()
	}
	return priors + data/max(weight/max(hits, 1e-9), 1)
}

// major leaves out the faults that have next to none of the hits.
func major(faults []*fault) []*fault {
	const little = 0.05
	most := 0.0
	for _, f := range faults {
		most = max(most, f.hits)
	}
	return slices.DeleteFunc(slices.Clone(faults), func(f *fault) bool { return f.hits < little*most })
}

// selective reports whether a fault is a switch that takes the whole of a few trains.
func (s *search) selective(f *fault) bool {
	return s.hole(f) && f.site.Kind == route.Switch && f.site.Scope.By == route.All && f.raw[Whole] < 0.25
}

// dead reports whether a fault is a switch, or the whole fabric, that takes all of its trains.
func (s *search) dead(f *fault) bool {
	const all = 0.75
	return s.Loss && (f.site.Kind == route.Switch || f.site.Kind == route.Everywhere) && f.site.Scope.By == route.All && f.raw[Whole] >= all
}
