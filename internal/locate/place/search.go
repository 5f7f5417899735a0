package place

import (
	"cmp"
	"math"
	"slices"
)

// trial is how one cause of the best explanation fared against those without it.
type trial struct {
	// odds are for the cause against nothing in its place, before its cost.
	// support is the odds against all of its five-tuples being on other paths. traced leaves out those near a
	// route change.
	odds, support, traced float64
	// loud says that it does more harm than a healthy link.
	loud   bool
	rivals []rival
	// twins have the same rows as the cause. unweighed are candidates for which the search had no room.
	twins, unweighed []Site
	// tried is false if the cause is too weak to be a fault, so that no rivals were sought.
	tried bool
}

// rival is an explanation that does without a cause.
type rival struct {
	explanation
	standIns []Site
	behind   float64
}

// search returns the best explanation that it finds of the harm at some sites, and the trial of each of its causes.
func (e *evidence) search(suspects []Site) (best explanation, trials []trial) {
	var causes []*cause
	for _, s := range suspects {
		e.assume(causes)
		c := e.fit(s, All, 0)
		if len(suspects) == 1 || !e.possible(c) {
			c = e.likeliestFor(c)
		}
		if c != nil && c.worth() > 0 {
			causes = append(causes, c)
		}
	}
	best = e.explain(e.refit(causes))
	for swaps := 0; len(trials) < len(best.causes); {
		c := best.causes[len(trials)]
		mayChange := swaps < mostSwaps && e.work < mostWork
		t := e.try(best, c)
		trials = append(trials, t)
		// A better explanation that comes too late to be taken stays a rival, so it is still in the union.
		if mayChange {
			better, found := e.improve(best, c, t)
			if found {
				best, trials = better, nil
				swaps++
			}
		}
	}
	return best, trials
}

// improve returns a better explanation, if a cause's trial or its fit shows one. A cause that picks looks uneven
// too, so a split has to beat the best rival.
func (e *evidence) improve(best explanation, c *cause, t trial) (better explanation, found bool) {
	better, found = e.split(best, c)
	if len(t.rivals) > 0 && t.rivals[0].behind < -0.5 && (!found || t.rivals[0].total() > better.total()) {
		return e.explain(t.rivals[0].causes), true
	}
	return better, found
}

// split checks a cause's fit. If its harm goes by some other link, throughout or in one half of its time,
// it tries a second cause there.
func (e *evidence) split(best explanation, c *cause) (_ explanation, better bool) {
	first, end := c.on.bounds()
	later := c.on >> ((first + end) / 2) << ((first + end) / 2)
	for _, during := range []times{c.on, later, c.on &^ later} {
		e.assume(best.causes)
		link, odds := e.unevenness(c, during)
		if odds < lastBar || len(best.causes) == mostCauses {
			continue
		}
		others := without(best.causes, c)
		e.assume(others)
		rest := c
		if during != c.on {
			rest = e.fitDuring(c.Site, c.picks, c.on&^during)
			e.assume(with(others, rest))
		}
		second := e.fit(Site{Link: link}, All, during)
		if both := e.explain(e.refit(append(others, rest, second))); e.lead(both, best, c) > 1 {
			return both, true
		}
	}
	return best, false
}

// likeliestFor returns the best single cause of the harm that c would account for beside the assumed causes, or nil.
func (e *evidence) likeliestFor(c *cause) *cause {
	others := e.assumed
	e.assume(with(others, c))
	all := harmOf(c)
	e.assume(others)
	wanted := [...]int{Link: 3, Hole: 0}
	if c.gain > 4*realOdds {
		wanted[Switch] = 2
	}
	best := e.better(nil, c)
	for _, candidate := range shortlist(e.candidates(all, false), 2, wanted) {
		if candidate.Site != c.Site && !e.calm(candidate.Site, c) {
			best = e.better(best, e.fit(candidate.Site, All, c.on))
		}
	}
	return best
}

func (e *evidence) better(best, c *cause) *cause {
	if e.possible(c) && (best == nil || c.worth() > best.worth()) {
		return c
	}
	return best
}

// refit fits each cause again beside the others, and drops those that are no longer worth their cost.
func (e *evidence) refit(causes []*cause) []*cause {
	causes = slices.Clone(causes)
	for i := 0; i < len(causes); i++ {
		c, others := causes[i], without(causes, causes[i])
		e.assume(others)
		if math.Abs(e.gainNow(c)-c.gain) > 0.3 {
			causes[i] = e.fit(c.Site, c.picks, c.on)
		}
		if !e.possible(causes[i]) || causes[i].worth() <= 0 {
			causes = others
			i--
		}
	}
	return causes
}

// gainNow returns a cause's gain beside the assumed causes, without fitting it again.
func (e *evidence) gainNow(c *cause) float64 {
	gain := -c.estimated
	var logs [grades]memo
	for k, x := range c.crossings {
		gain += c.debit[k] + c.hitGains(x, c.affects[k], &logs)
	}
	e.work += len(c.crossings)
	return gain
}

// try weighs a cause against all that could stand in for it. The nearest rival comes first.
func (e *evidence) try(best explanation, c *cause) (t trial) {
	others := without(best.causes, c)
	e.assume(others)
	if !e.lasts(c) || e.work > 3*mostWork {
		return t
	}
	e.assume(best.causes)
	harms := map[*cause][]harm{}
	for _, o := range best.causes {
		harms[o] = harmOf(o)
	}
	none := e.explain(e.refit(others))
	t = trial{tried: true, loud: e.loud(c), odds: best.total() - none.total() + c.cost()}
	t.support, t.traced = e.support(best, none, 0), e.support(best, none, presumedTrust)
	for i, candidate := range shortlist(e.candidates(harms[c], c.whole()), 0.6, [...]int{3, 1, 1, 1}) {
		switch {
		case i >= mostCandidates && candidate.possible > 0.9:
			t.unweighed = append(t.unweighed, candidate.Site)
		case i >= mostCandidates || e.calm(candidate.Site, c):
		case e.areTwins(c.Site, candidate.Site):
			t.twins = append(t.twins, candidate.Site)
		default:
			t.rivals = append(t.rivals, e.rivalsAt(candidate, best, c, harms)...)
		}
	}
	slices.SortStableFunc(t.rivals, func(a, b rival) int { return cmp.Compare(a.behind, b.behind) })
	return t
}

// rivalsAt returns the explanations in which a candidate stands in for c, or for c and the other causes whose
// harm crossed it too.
func (e *evidence) rivalsAt(at candidate, best explanation, c *cause, harms map[*cause][]harm) (rivals []rival) {
	for _, alone := range []bool{true, false} {
		var kept []*cause
		var dropped []harm
		for _, o := range best.causes {
			if o == c || !alone && e.covered(harms[o], at.Site) > 0.7 {
				dropped = append(dropped, harms[o]...)
			} else {
				kept = append(kept, o)
			}
		}
		if !alone && len(kept) == len(best.causes)-1 {
			break
		}
		for _, picks := range picksAt(at, c, harms[c]) {
			if alone && at.Site == c.Site && picks == c.picks {
				continue
			}
			e.assume(kept)
			if first := e.fit(at.Site, picks, c.on); e.possible(first) {
				rivals = append(rivals, e.rival(best, c, dropped, kept, first))
			}
		}
	}
	return rivals
}

// rival completes an explanation in which first stands in for c, with more causes for the harm that it leaves.
func (e *evidence) rival(best explanation, c *cause, all []harm, kept []*cause, first *cause) rival {
	r := rival{explanation: e.explain(e.refit(with(kept, first))), standIns: []Site{first.Site}}
	var when times
	for _, o := range best.causes {
		if !slices.Contains(kept, o) {
			when |= o.on
		}
	}
	for len(r.standIns) < mostStandIns && len(r.causes) < mostCauses {
		left := leftBy(r.explanation, best, all)
		if len(left) == 0 || e.lead(best, forgiven(r.explanation, best, left), c) >= earlyBar {
			break
		}
		e.assume(r.causes)
		var latest *cause
		for _, next := range shortlist(e.candidates(left, c.whole()), 2, [...]int{4, 1, 0, 0}) {
			if !next.SamePlace(c.Site) && !e.areTwins(c.Site, next.Site) {
				latest = e.better(latest, e.fit(next.Site, All, when))
			}
		}
		if latest == nil || latest.worth() <= 0 {
			break
		}
		more := e.explain(e.refit(with(r.causes, latest)))
		if e.lead(more, r.explanation, latest) <= 0 {
			break
		}
		r.explanation, r.standIns = more, append(r.standIns, latest.Site)
	}
	r.atHosts = !slices.ContainsFunc(r.standIns, func(s Site) bool { return !s.soleHostLink(e.Topology) })
	r.behind = e.lead(best, r.explanation, c)
	if r.behind < earlyBar && !first.SamePlace(c.Site) {
		r.behind = max(r.behind, e.leadBeside(best, c, r.explanation, first))
	}
	return r
}

// leadBeside allows for a stand-in that does well only by explaining harm which is not in question. If the cause
// keeps most of its rate beside that, it returns the lead of the two together, and that harm is left to a decision
// of its own.
func (e *evidence) leadBeside(best explanation, c *cause, rival explanation, standIn *cause) float64 {
	e.assume(best.causes)
	beside := e.fit(standIn.Site, standIn.picks, standIn.on)
	if !e.possible(beside) || beside.worth() <= 0 {
		return math.Inf(-1)
	}
	e.assume(with(best.causes, beside))
	if e.covered(harmOf(beside), c.Site) > 0.5 {
		return math.Inf(-1)
	}
	both := e.explain(e.refit(e.refit(with(best.causes, beside))))
	stays := func(o *cause) bool { return o.Site == c.Site && anyHarm(o.rate) > anyHarm(c.rate)/2 }
	if !slices.ContainsFunc(both.causes, stays) {
		return math.Inf(-1)
	}
	return e.lead(both, rival, c)
}

// areTwins reports whether two links or cables differ, and have the same rows.
func (e *evidence) areTwins(a, b Site) bool {
	if a == b || a.Shape != b.Shape || a.inSwitch() || len(e.trafficAt(a).crossings) != len(e.trafficAt(b).crossings) {
		return false
	}
	return !slices.ContainsFunc(e.trafficAt(a).crossings, func(x crossing) bool {
		return b.Chance(e.Topology, &x.Path, x.Dst) == 0
	})
}

// leftBy returns the harm that an explanation accounts for far worse than the best does.
func leftBy(x, best explanation, all []harm) []harm {
	return slices.DeleteFunc(slices.Clone(all), func(h harm) bool {
		return best.byVoice[h.voice]-x.byVoice[h.voice] < 1+h.hits/4
	})
}

// forgiven returns an explanation as it would be if it accounted for some harm as well as the best does, for free.
func forgiven(x, best explanation, left []harm) explanation {
	x.byVoice = slices.Clone(x.byVoice)
	for _, h := range left {
		x.byVoice[h.voice] = max(x.byVoice[h.voice], best.byVoice[h.voice])
	}
	return x
}

func with(causes []*cause, c *cause) []*cause { return append(slices.Clip(causes), c) }

func without(causes []*cause, c *cause) []*cause {
	return slices.DeleteFunc(slices.Clone(causes), func(o *cause) bool { return o == c })
}
