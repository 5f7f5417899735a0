package infer

import (
	"math"
	"slices"
)

// byTraces returns how much of one explanation's lead over another, which may be negative, traces alone give it: how much better it
// accounts for the paths of the hits, given their hosts. Errors in the counts do not bear on that part, however many hits are untraced.
// rest is a hit's chance apart from both explanations.
func (s *search) byTraces(lead float64, old, fresh []*fault, rest func(hit int32) float64) float64 {
	if slices.ContainsFunc(slices.Concat(old, fresh), func(f *fault) bool { return sum(f.rate) <= f.least }) {
		return 0 // healthy links differ by that much
	}
	var traces, errors float64 // the shares of an ECMP group may be off too
	sides := [...][]*fault{old, fresh}
	seen := map[int32]bool{}
	weigh := func(e *entry) {
		h := &s.Hits[e.hit]
		if h.Retest || !h.Traced() || h.Remembered || h.Class == Whole && s.Loss || seen[e.hit] {
			return
		}
		seen[e.hit] = true
		odds, apart := 0.0, rest(e.hit)
		for side, faults := range sides {
			with, without := apart, apart
			for _, f := range faults {
				if s.hull(f).Holds(h.At) {
					p, _ := s.crosses(f.site, h)
					with, without = with+f.rate[h.Class]*float64(p), without+f.rate[h.Class]*float64(s.Fabric.Crosses(f.site, h.Untraced()))
				}
			}
			odds += float64(1-2*side) * math.Log(with/without)
			s.work += 2 * len(faults)
		}
		traces, errors = traces+float64(h.Weight)*odds, errors+float64(h.Weight)*min(math.Abs(odds), s.Tolerance)
	}
	for _, faults := range sides {
		for _, f := range faults {
			f.each(weigh)
		}
	}
	return min(max(traces*math.Copysign(1, lead)-errors, 0), math.Abs(lead))
}
