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
	// traceLag is the longest from a hit to its trace.
	traceLag = 700 * time.Millisecond
)

// verdict puts a fault of the best set to its tests.
func (s *search) verdict(f *fault) Verdict {
	v := Verdict{Site: f.site, Rate: f.raw, Hits: f.plain, Exposure: f.rotation}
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
	v.Score = s.score(f, otherwise, true)
	if sum(f.raw) > 2*s.Slack {
		return v // far more trains were harmed than crossed the site
	}
	if v.Stands = v.Score >= s.Threshold || f.known && v.Score >= s.Penalty-s.Continued; !v.Stands {
		return v
	}
	v.Continues = v.Score < s.Threshold
	v.Proven = f.known || s.score(f, otherwise, false) >= s.Confirmed
	if f.named || v.Continues || !v.Proven || f.site.Kind == route.Everywhere {
		return v
	}
	own := s.own(f)
	v.Rivals, v.Misfit = s.rivals(f, own), s.misfit(f, own)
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

// otherwise returns, for each of f's entries, the most that the baseline and the other faults could account for.
func (s *search) otherwise(f *fault) []float64 {
	most := make([]float64, len(f.entries))
	first := make([]float64, len(f.entries)) // the chance that the train met one other fault
	for i, e := range f.entries {
		most[i] = float64(s.Hits[e.hit].Baseline)
	}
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
				if reach = s.Converging; s.Hits[e.hit].Patchy {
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
	doubted, understated := s.doubtsMemory(f), s.Exposure.Understated(f.site)
	if f.raw[Few] > sum(f.raw)/2 && sum(rate)/understated < f.least {
		return 0 // it is the baseline of the time when the link carried more
	}
	for scale := 1.0; scale >= 1.0/lowest && (scale == 1 || scale*sum(rate) >= f.least); scale /= lower {
		score, total := 0.0, scale*sum(rate)
		for _, r := range on {
			var instant api.Instant
			gain, upTo := 0.0, f.entries[r.lo].before
			// On a busy link in a noisy fabric, an instant costs even a weak fault more than InstantScore. The cap is on the rest.
			began, grain := &f.entries[r.lo], float64(f.entries[r.lo].grain)
			most := func(trains float64, next *entry) float64 {
				return s.InstantScore + min(total, 2*f.least)*min(trains, 2*grain+float64(next.extra-began.extra))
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

// rivals returns the sites of the explanations without f that are within the margin of the best:
// each other site in its place, each in the place of it and its neighbours, and the best set of other sites.
func (s *search) rivals(f *fault, own []int32) (rivals []route.Site) {
	was := s.state()
	defer s.restore(was.faults)
	if parts := slices.DeleteFunc(slices.Clone(s.faults), func(g *fault) bool { return s.main(g) != f }); len(parts) > 1 {
		// Sites are compared at one rate each.
		for _, g := range parts {
			s.remove(g)
		}
		if whole := s.fit(f.site, nil); whole != nil {
			f = whole
		}
		s.add(f)
		was = s.state()
	}
	sites, margin := s.explainers(own, f), s.Margin
	if s.faint(f) {
		margin = s.FaintMargin
	}
	near := func(likelihood float64, old, fresh []*fault) bool {
		difference := was.likelihood - likelihood
		// The lead may rest on trains that nobody has vouched for.
		confirmed, hull := difference, s.hull(f)
		for _, g := range old {
			hull = hull.Join(s.hull(g))
		}
		hull = hull.Widen(interval.Grain)
		for _, g := range old {
			_, most := s.Exposure.ConfirmedRange(g.site, hull)
			confirmed += s.credit(g, hull, most)
		}
		for _, g := range fresh {
			least, _ := s.Exposure.ConfirmedRange(g.site, hull)
			confirmed -= s.credit(g, hull, least)
		}
		// Or on trains that a heavier fault took.
		masked := difference
		for _, g := range old {
			masked -= g.plain * g.weight * math.Log(s.spared(g))
		}
		for _, g := range fresh {
			masked += g.plain * g.weight * math.Log(s.spared(g))
		}
		confirmed = min(confirmed, masked)
		difference = min(difference, confirmed)
		beyond := difference > (s.Margin+2*s.Penalty)*f.weight+s.Tolerance*4*f.hits && len(old)+len(fresh) == 2
		return !beyond && s.lead(difference, old, fresh) < margin
	}
	for _, site := range sites {
		if s.merge(f, site) {
			old := slices.DeleteFunc(slices.Clone(was.faults), func(g *fault) bool { return slices.Contains(s.faults, g) })
			if near(s.likelihood, old, s.faults[len(s.faults)-1:]) {
				rivals = append(rivals, site)
			}
			s.restore(was.faults)
		}
	}
	s.remove(f)
	for _, site := range sites {
		if site == f.site {
			continue
		}
		if g := s.fit(site, nil); g != nil && g.hits > f.hits/2 && near(s.likelihood+g.gain, []*fault{f}, []*fault{g}) {
			rivals = append(rivals, site)
		}
	}
	s.add(f)
	for _, narrow := range ways(f) {
		s.replace(f, own, sites, narrow)
		if old, fresh := s.changed(was, f); len(fresh) > 0 && near(s.likelihood, old, fresh) {
			for _, g := range fresh {
				rivals = append(rivals, g.site)
			}
		}
		s.restore(was.faults)
	}
	return distinct(rivals)
}

// faint reports whether a fault harms few of its site's trains, and few probes of those.
func (s *search) faint(f *fault) bool {
	const few = 0.25
	return sum(f.raw) < few && (!s.Loss || f.raw[Few] > sum(f.raw)/2)
}

// spared returns the share of a faint fault's exposure that lost no run of probes to another. Only such a train can show a faint loss.
func (s *search) spared(f *fault) float64 {
	const least = 0.1 // counts are too rough to tell a smaller share from none
	if !s.Loss || !s.faint(f) {
		return 1
	}
	taken := 0.0
	f.each(func(e *entry) {
		if h := &s.Hits[e.hit]; h.Class != Few && !h.Retest && !e.stray {
			taken += float64(e.p*h.Trains) * (1 - f.harm(e)/max(s.intensity[e.hit], f.harm(e)))
		}
	})
	return max(1-taken/f.rotation, least)
}

// credit is what a fault's likelihood gains if only confirmed trains count as its exposure during v. Its own hits are confirmed.
func (s *search) credit(f *fault, v interval.Interval, confirmed float64) float64 {
	clock := s.clock(f.site)
	clock.advance(v.From)
	presumed := clock.advance(v.Until)
	confirmed = max(confirmed, min(sum(f.raw)*presumed, presumed))
	return f.plain * f.weight * math.Log(presumed/confirmed)
}

// misfit reports whether a fault's hits contradict its site: their traces avoid it, they are too few for a black hole, or they are
// far more from or for one rack or host than its traffic is.
func (s *search) misfit(f *fault, own []int32) bool {
	const strays, lopsided = 0.25, 0.85
	stray := 0.0
	f.each(func(e *entry) {
		if e.stray {
			stray += float64(e.w) * f.harm(e) / s.intensity[e.hit]
		}
	})
	// A bad forwarding entry takes all of its traffic.
	if stray > strays*f.hits || f.site.Scope.By != route.All && f.raw[Whole] < 1/s.Slack {
		return true
	}
	// While routes converge, any switch may pass for a black hole. And a count that is far off cannot single out a site.
	hole := f.site.Scope.By != route.All || s.selective(f)
	if hole && s.hull(f).Length() < 2*s.Converging || f.site.Kind > route.Cable && sum(f.raw) > s.Slack {
		return true
	}
	own = slices.DeleteFunc(slices.Clone(own), func(i int32) bool { return s.Hits[i].Retest })
	hull := s.hull(f).Widen(interval.Grain)
	all, _ := s.Exposure.ConfirmedRange(f.site, hull)
	for by := route.ToRack; by <= route.FromEnd && f.site.Scope.By == route.All && all > 0 && len(own) > 0; by++ {
		group := s.commonest(own, by, 1)[0]
		seen := float64(len(group)) / float64(len(own))
		if seen < lopsided {
			continue
		}
		part := f.site
		part.Scope = s.Hits[group[0]].Scope(by)
		clock := s.clock(part)
		clock.advance(hull.From)
		// The rest of its traffic counts only as far as it is confirmed, and may be less by the slack.
		inside := clock.advance(hull.Until)
		_, most := s.Exposure.ConfirmedRange(part, hull)
		due := inside / (inside + max(all-most, 0)/s.Slack)
		if seen > due && float64(len(own))*(seen*math.Log(seen/due)+(1-seen)*math.Log(max(1-seen, 1e-9)/(1-due))) > s.Misfit {
			return true
		}
	}
	return false
}
