package locate

import (
	"fmt"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/route"
)

// A switch that hashes the TTL sends a trace and its probes different ways. Where a later answer confirms an earlier one,
// as with three tiers, traces give that away. Otherwise a trace names a spine at random, and only a fault can tell:
// the traces of its five-tuples agree if they follow probes.

// picked is taken off a fault's odds when they are added to another's: traces have chosen the site that they then agree with.
const picked = 2

// following is what faults have shown of whether traces follow probes.
type following struct {
	// What the routine hits of each site have shown, and its tests. Those are on other five-tuples, so the two add up.
	agreed, tested map[route.Site]float64
	// The latest fault that seemed to be on all of a leaf's cables to the spines.
	spreadOver string
	spreadAt   api.Instant
}

// agree takes the odds that one fault gives. Its most telling weighing counts.
func agree(shown *map[route.Site]float64, site route.Site, odds float64) {
	if math.Abs(odds) <= math.Abs((*shown)[site]) {
		return
	}
	if *shown == nil {
		*shown = map[route.Site]float64{}
	}
	(*shown)[site] = odds
}

// shownFor returns the odds for the traces of a site. One hash chooses between it and its siblings, so a fault on one of those speaks for it too.
func (s *following) shownFor(site route.Site, siblings []route.Site) float64 {
	own, more := s.agreed[site]+s.tested[site], 0.0
	for _, sibling := range siblings {
		more = max(more, s.agreed[sibling]+s.tested[sibling]-picked)
	}
	return own + min(more, max(own, 0))
}

// followsProbes reports whether the fabric has shown that a trace takes its probes' path.
func (l *Locator) followsProbes() bool {
	sum := 0.0
	for _, shown := range [...]map[route.Site]float64{l.traces.following.agreed, l.traces.following.tested} {
		for _, odds := range shown {
			if odds < loop.FollowFrom {
				odds = max(odds-min(max(odds, 0), picked), -picked)
			}
			sum += odds
		}
	}
	return sum >= loop.ShownFrom || l.traces.consistent() || l.fabric.ConfirmsHops()
}

// infer explains the evidence, and adds the rivals that traces cannot show.
func (l *Locator) infer(w *weighing, e infer.Evidence) ([]infer.Verdict, int) {
	// A flapping cable moves five-tuples again and again too, but loses trains each time.
	if e.Loss && !l.traces.unstable && slices.ContainsFunc(e.Hits, func(h infer.Hit) bool { return h.Class == infer.Whole }) {
		l.traces.drift.changes = 0
	}
	verdicts, work := l.inferByTraces(w, e)
	l.testGuesses(w, verdicts)
	for i := range verdicts {
		if v := &verdicts[i]; e.Loss && !v.Hole() && !l.findings.Untraced {
			v.Rivals = slices.DeleteFunc(v.Rivals, func(s route.Site) bool {
				return l.surveys.Clears(s, v.Site, v.Total(), l.meter.Dilution(v.Site, s, v.Hull()), v.On...)
			})
		}
		if cutOff(l.fabric, &verdicts[i]); !e.Known[verdicts[i].Site].Named {
			l.addDetours(&verdicts[i])
		}
	}
	return verdicts, work
}

// inferByTraces explains the evidence. Until traces are known to follow probes, it goes by them only if they bear
// out the faults that they point to. Otherwise the counts alone decide, and a link has its ECMP group as rivals.
func (l *Locator) inferByTraces(w *weighing, e infer.Evidence) (verdicts []infer.Verdict, work int) {
	if l.findings.Untraced, l.findings.Unstable = l.traces.unstable, l.traces.unstable; !l.traces.unstable {
		verdicts, work = infer.Explain(e, w.params)
		// Random traces can hide a faint fault, but so early the counts alone would take the background for one.
		early := l.now.Sub(l.meter.Began()) < startUp && !slices.ContainsFunc(verdicts, func(v infer.Verdict) bool { return v.Stands && v.Site.Kind != route.Everywhere })
		if l.followsProbes() || early || l.bearOut(w, verdicts) {
			return verdicts, work
		}
	}
	l.findings.Untraced = true
	counted := untraced(e)
	for i := 0; i < len(counted.Hits) && !l.traces.unstable; i++ {
		// Traces that may well be right have shown no fault. A group of links that loses a little more than was learnt must not pass for one.
		counted.Hits[i].Baseline *= float32(w.params.Slack)
	}
	verdicts, more := infer.Explain(counted, w.params)
	for i := range verdicts {
		if v := &verdicts[i]; v.Proven && !e.Known[v.Site].Named {
			v.Rivals = l.withSiblings(v.Site, v.Rivals)
		}
	}
	return verdicts, work + more
}

// withSiblings adds to a site's rivals the links that share its traffic, or theirs. Counts cannot tell those apart.
func (l *Locator) withSiblings(site route.Site, rivals []route.Site) []route.Site {
	for _, s := range append([]route.Site{site}, rivals...) {
		for _, sibling := range l.fabric.Siblings(s) {
			if sibling != site && !slices.Contains(rivals, sibling) {
				rivals = append(rivals, sibling)
			}
		}
	}
	return rivals
}

// untraced returns the evidence less what traces say beyond the sender's own switch.
func untraced(e infer.Evidence) infer.Evidence {
	e.Hits = slices.Clone(e.Hits)
	for i := range e.Hits {
		h := &e.Hits[i]
		if h.Route, h.Remembered = h.Untraced(), false; h.Reached > 1 {
			h.Reached, h.Dark = 0, 0
		}
	}
	return e
}

// bearOut reports whether the traces of some verdict's hits agree, or all verdicts are total losses that no traces contradict.
// Those need no more, since a site that loses everything accounts for the counts too, and few of its traces get anywhere.
func (l *Locator) bearOut(w *weighing, verdicts []infer.Verdict) bool {
	const total = 0.8
	if w.Crowded {
		if odds := l.jointAgreement(w, verdicts); odds >= loop.ShownFrom {
			agree(&l.traces.following.agreed, route.Site{Kind: route.Everywhere}, odds)
			return true
		}
	}
	s, agreed, standing, dead := &l.traces.following, false, 0, 0
	for i := range verdicts {
		v := &verdicts[i]
		if !v.Stands {
			continue
		}
		odds := l.agreement(w, v)
		agree(&s.agreed, v.Site, odds)
		agreed = agreed || s.shownFor(v.Site, l.fabric.Siblings(v.Site)) >= loop.FollowFrom
		if standing++; w.Kind == api.Loss && v.Rate[infer.Whole] > total && odds > -loop.FollowFrom {
			dead++
		}
		group := v.Site.Kind == route.Upwards || v.Site.Kind == route.FromAbove
		if d := &l.fabric.Devices[v.Site.Device]; group && d.Tier == 1 && v.Proven && !v.Continues && v.Rate[infer.Few] > v.Total()/2 {
			s.spreadOver, s.spreadAt = d.Name, l.now
		}
	}
	return agreed || dead > 0 && dead == standing
}

func (s following) notices(now api.Instant) []string {
	const lasts = 10 * time.Minute
	if s.spreadAt == 0 || now.Sub(s.spreadAt) > lasts {
		return nil
	}
	return []string{fmt.Sprintf("Traces spread a fault over all of %s's cables to the spines. Unless all are bad, a five-tuple "+
		"does not keep to one path: switches may hash the TTL, which traces cannot show with only two tiers.", s.spreadOver)}
}
