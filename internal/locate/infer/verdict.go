package infer

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

const (
	// batchesApart is the longest between two of an agent's reports of unanswered visits.
	batchesApart = 20 * time.Second
	// A fault is weighed again at each hit, so it gets the FaintMargin only from manyDraws on. A few may agree by luck.
	manyDraws = 9
	// Hits are lopsided if this share of them have something in common.
	lopsided = 0.85
	// traceLag is the longest from a hit to its trace.
	traceLag = 700 * time.Millisecond
)

// verdict puts a fault of the best set to its tests.
func (s *search) verdict(f *fault) Verdict {
	v := Verdict{Site: f.site, Rate: f.raw, Least: f.least, Hits: f.plain, Exposure: f.rotation, Picks: s.picking(f), Long: s.onlyLong(f)}
	for _, g := range s.faults {
		if s.main(g) == f {
			for _, r := range g.on {
				v.On = append(v.On, s.times(g, r))
			}
			if g != f {
				v.Hits += g.plain
				for c := range Classes {
					v.Rate[c] += g.raw[c] * g.rotation / f.rotation
				}
			}
		}
	}
	v.On = interval.Union(v.On)
	v.Spared = s.spared(f)
	otherwise := s.otherwise(f)
	if v.Score = s.score(f, otherwise, true); v.Score < s.Threshold && v.Score >= s.Beside && f.site.Kind == route.Link && s.amongFaint(f) {
		v.Score = max(v.Score, min(s.score(f, s.baselines(f), true), s.Threshold+v.Score-s.Beside))
	}
	if sum(f.raw) > 2*s.Slack {
		return v // far more trains were harmed than crossed the site
	}
	if v.Stands = v.Score >= s.Threshold || f.known && v.Score >= s.Penalty-s.Continued; !v.Stands {
		return v
	}
	v.Continues = v.Score < s.Threshold
	v.Proven = f.known && !s.Known[f.site].Early || s.score(f, otherwise, false) >= s.Confirmed
	if f.named || v.Continues || !v.Proven || s.setAside(f) || s.evident(f) {
		return v
	}
	v.Postponed = s.postponed && (!s.tried[s.sortOf(f)] || f.site.Kind == route.Everywhere)
	if !v.Postponed && f.site.Kind != route.Everywhere {
		v.Postponed = !s.examine(&s.rivalling, func() {
			own := s.own(f)
			v.Rivals, v.Misfit = s.rivals(f, own), s.misfit(f, own)
		})
	}
	v.Proven = !v.Postponed
	return v
}

// main returns the largest of the faults like f at its site. They are one fault, whose rate changes.
func (s *search) main(f *fault) *fault {
	main := f
	for _, g := range s.faults {
		if g.site == f.site && g.hits > main.hits && s.alike(f, g) {
			main = g
		}
	}
	if main != f {
		return s.main(main)
	}
	return f
}

// amongFaint reports whether a fault and those that share its hits are all faint, and each at one link.
func (s *search) amongFaint(f *fault) bool {
	return !slices.ContainsFunc(append(s.near(f), f), func(g *fault) bool { return !s.faint(g) || g.site.Kind != route.Link })
}

// baselines returns the baseline for each of f's entries.
func (s *search) baselines(f *fault) []float64 {
	chances := make([]float64, len(f.entries))
	for i, e := range f.entries {
		chances[i] = float64(s.Hits[e.hit].Baseline)
	}
	return chances
}

// otherwise returns, for each of f's entries, the most that the baseline and the other faults could account for.
func (s *search) otherwise(f *fault) []float64 {
	most := s.baselines(f)
	first := make([]float64, len(f.entries)) // the chance that the train met one other fault
	// When routes move, the hits of the last moment are traced along the new paths, and look like a brief fault there.
	brief := !f.known && (s.clustered(f) || !slices.ContainsFunc(f.on, func(r run) bool { return s.times(f, r).Length() > traceLag }))
	for _, g := range s.faults {
		if s.main(g) == f || !s.hull(g).Widen(batchesApart).Meets(s.hull(f)) {
			continue
		}
		var rate [Classes]float64
		for c := range Classes {
			rate[c] = min(s.Slack*g.raw[c], 1)
		}
		hole := s.hole(g) && g.site.Kind != route.Everywhere && (g.hits > f.hits || g.known)
		switch {
		case g.site.Kind == route.Everywhere:
			rate = g.raw
		case hole:
			rate[Whole] = 1 // it may take all of some pairs or five-tuples
		}
		theirs, r, moved := g.entries, 0, brief && (g.hits > f.hits || g.named) && sum(g.raw) > sum(f.raw)/2
		for i, e := range f.entries {
			for len(theirs) > 0 && theirs[0].hit < e.hit {
				theirs = theirs[1:]
			}
			p, reach := 0.0, interval.Grain
			if len(theirs) > 0 && theirs[0].hit == e.hit {
				p = float64(theirs[0].p)
			}
			if h := &s.Hits[e.hit]; moved && s.Fabric.Crosses(g.site, h.Route) == 0 && s.Fabric.Crosses(g.site, h.Untraced()) > 0 {
				p, reach = 1, traceLag
			}
			if p == 0 {
				continue
			}
			if hole && e.class == Whole {
				if reach = s.Converging; s.Hits[e.hit].Patchy && p >= route.Certain { // no path saved the visit
					reach = batchesApart
				}
			}
			at := s.Hits[e.hit].At
			for r < len(g.on)-1 && s.times(g, g.on[r]).Until.Add(reach) < at {
				r++
			}
			if s.times(g, g.on[r]).Widen(reach).Holds(at) {
				// Two faults in series leave a class of harm that neither has alone.
				most[i] += p*rate[e.class] + min(first[i], p)*min(sum(g.raw), 1)
				first[i] = max(first[i], p*min(sum(g.raw), 1))
			}
		}
	}
	return most
}

// clustered reports whether a fault's traced hits come in bunches: at a steady rate, the median gap is 0.7 of the mean.
func (s *search) clustered(f *fault) bool {
	const bunched = 0.15
	var times []api.Instant
	f.each(func(e *entry) {
		if h := &s.Hits[e.hit]; !e.stray && !h.Retest && h.Traced() && 2*f.harm(e) > s.intensity[e.hit] {
			times = append(times, h.At)
		}
	})
	if len(times) < 2 {
		return false
	}
	gaps := make([]api.Instant, len(times)-1)
	for i := range gaps {
		gaps[i] = times[i+1] - times[i]
	}
	slices.Sort(gaps)
	return float64(gaps[len(gaps)/2]) < bunched*float64(times[len(gaps)]-times[0])/float64(len(gaps))
}

// score returns the log of the odds for a fault, on hits that nothing else accounts for, and with no instant counting for much.
// That is highest at a lower rate than the fault's own if its hits are dense, so it tries several.
func (s *search) score(f *fault, otherwise []float64, pending bool) float64 {
	best := s.scoreOn(f, f.on, otherwise, pending)
	if f.site.Kind == route.Link && len(f.on) > 1 && best < s.Threshold { // brief bursts may say more as one lasting fault, which pays for no relapse
		best = max(best, s.scoreOn(f, []run{{f.on[0].lo, f.on[len(f.on)-1].hi}}, otherwise, pending))
	}
	return best
}

func (s *search) scoreOn(f *fault, on []run, otherwise []float64, pending bool) (best float64) {
	const lower, lowest = 2, 1024
	var rate [Classes]float64
	for c := range Classes {
		rate[c] = max(f.raw[c], f.rate[c])
	}
	doubted, instantScore := s.doubtsMemory(f), s.InstantScore
	if s.goesDown(f) || s.blacksOut(f) {
		instantScore *= 2
	}
	for scale := 1.0; scale >= 1.0/lowest && (scale == 1 || scale*sum(rate) >= f.least); scale /= lower {
		score, total := 0.0, scale*sum(rate)
		for _, r := range on {
			var instant api.Instant
			gain, upTo := 0.0, f.entries[r.lo].before
			// On a busy link in a noisy fabric, an instant costs even a weak fault more than InstantScore. The cap is on the rest.
			began, grain := &f.entries[r.lo], float64(f.entries[r.lo].grain)
			most := func(trains float64, next *entry) float64 {
				return instantScore + min(total, 2*f.least)*min(trains, 2*grain+float64(next.extra-began.extra))
			}
			for i := r.lo; i <= r.hi; i++ {
				e := &f.entries[i]
				h := &s.Hits[e.hit]
				if h.Pending && !pending || h.Remembered && doubted {
					continue
				}
				if h.At >= instant {
					score, gain, instant, began = score+min(gain, most(e.before-began.before, e)), 0, h.At.Add(s.Instant), e
				}
				gain += float64(h.Trains) * math.Log1p(scale*rate[e.class]*float64(e.p)/otherwise[i])
				upTo = e.before
			}
			score += min(gain, most(upTo-began.before+grain, &f.entries[r.hi])) - total*(upTo-f.entries[r.lo].before+grain)
			s.work += r.hi - r.lo
		}
		// Its times were chosen to fit, which is worth half an instant for each relapse.
		if best = max(best, score-s.InstantScore/2*float64(len(on)-1)); best > 2*s.Threshold {
			break
		}
	}
	return best
}

// faint reports whether a fault harms few of its site's trains, and few probes of those.
func (s *search) faint(f *fault) bool {
	const few = 0.25
	return sum(f.raw) < few && (!s.Loss || f.raw[Few] > sum(f.raw)/2)
}
