package finding

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// reportLag is how long after a loss its report is saved.
	reportLag = 2500 * time.Millisecond
	// narrowFor is how long a shortlist is weighed again without new hits, as tallies and surveys come in.
	narrowFor = 15 * time.Second
	// settling is how far the ends of a fault may be off.
	settling = 2 * interval.Grain
	// spreadLoss is the loss, in multiples of the critical rate, from which the whole fabric is at fault: a path has that many links.
	spreadLoss = 5
)

// MostBaseline returns the highest chance of a faint hit that can pass for the baseline.
func (t *Tracker) MostBaseline() float64 { return spreadLoss * t.Critical * t.Meter.TrainLength(-1) }

// Settle gives the hits of a pool, which are in order of time, to the findings of the verdicts that explain them.
// A hit that none explains stays where it is.
func (t *Tracker) Settle(p *pool.Pool, hits []*pool.Hit, all []infer.Verdict, now api.Instant) {
	var verdicts []infer.Verdict
	for _, v := range all {
		verdicts = append(verdicts, t.split(v)...)
	}
	slices.SortStableFunc(verdicts, func(a, b infer.Verdict) int { return cmp.Compare(b.Hits, a.Hits) })
	settled := map[*finding]bool{}
	for i, own := range t.attribute(p, hits, verdicts) {
		v := &verdicts[i]
		if len(own) == 0 {
			continue
		}
		e := t.estimateOf(p, v, own, unlearnt(all, v), now)
		if p.Kind == api.Loss && t.background(v, e) {
			continue
		}
		f := t.latest(p.Kind, func(f *finding) bool {
			return slices.Contains(f.sites, v.Site) && f.total.during.Widen(ReopenWithin).Meets(v.Hull())
		})
		if f == nil && !v.Continues {
			if f = t.accounting(p.Kind, v, own); f != nil {
				t.take(f, own)
				continue
			}
		}
		if !v.Continues {
			f = t.findingFor(p.Kind, t.placeOf(p.Kind, v, own), own, settled, now)
		} else if f == nil {
			continue
		}
		if own = t.undisputed(f, v, own); len(own) == 0 {
			continue
		}
		settled[f] = true
		t.take(f, own)
		t.update(f, v, e, own)
		if !v.Continues && !f.named() && f.form != atHost && now.Sub(f.since) < narrowFor && !t.twins(&f.place) {
			p.Touch(v.Hull())
		}
	}
}

// accounting returns a named finding, of the same time, that would have harmed the verdict's trains about as often.
// The hits are then that fault's. They look like another's only because some of its other hits are missing.
func (t *Tracker) accounting(kind api.Kind, v *infer.Verdict, hits []*pool.Hit) *finding {
	const most, mostTraced, often = 0.8, 0.6, 0.3
	hits = spread(hits, 200)
	hole, reach := 2*count(hits, func(h *pool.Hit) bool { return h.Whole() }) > len(hits), time.Second
	if hole {
		reach = CloseAfter / 2
	}
	chances, best, bestSum := make([]float64, len(hits)), (*finding)(nil), 0.0
	for _, f := range t.all {
		if f.kind != kind || f.state == api.Withdrawn || !f.named() && (!hole || f.form != shortlist) || f.recount().hole() != hole || !f.total.during.Widen(reach).Holds(v.Hull().From) {
			continue
		}
		if !f.critical && hole || f.perTrain == 0 || slices.ContainsFunc(f.links, func(l topology.LinkID) bool {
			return v.Site.Kind > route.Cable && v.Site.Scope.By == route.All && t.Fabric.Has(v.Site, l)
		}) {
			continue // routes have moved off it, or the verdict is the wider fault
		}
		if !f.named() && 2*count(hits, func(h *pool.Hit) bool { return h.Owner == f.number }) > len(hits) && f.total.during.From >= v.Hull().From.Add(-reach/2) {
			continue // the verdict is about the same hits, and may narrow the list
		}
		rate, sum := f.perTrain, 0.0
		if hole {
			rate = 1
		}
		for i, h := range hits {
			p := 0.0
			for _, s := range f.sites[:min(len(f.sites), 4)] {
				p = max(p, float64(t.Fabric.Crosses(s, h.Taken())))
			}
			chances[i], sum = chances[i]+rate*p, sum+rate*p
		}
		if sum > bestSum {
			best, bestSum = f, sum
		}
	}
	var explained, all [2]float64 // without and with a trace
	for i, h := range hits {
		side := 0
		if h.Taken().Traced() {
			side = 1
		}
		if all[side]++; chances[i] > often*min(v.Total(), 1)*float64(t.Fabric.Crosses(v.Site, h.Taken())) {
			explained[side]++
		}
	}
	if explained[0]+explained[1] < most*(all[0]+all[1]) || explained[1] < mostTraced*all[1] {
		return nil
	}
	return best
}

// undisputed leaves out the hits that another finding has, unless they are from the fault's main time.
// A fault that is allowed to come on again would otherwise take the ends of its neighbours.
func (t *Tracker) undisputed(f *finding, v *infer.Verdict, hits []*pool.Hit) []*pool.Hit {
	main := slices.MaxFunc(v.On, func(a, b interval.Interval) int { return cmp.Compare(a.Length(), b.Length()) }).Widen(settling)
	return filter(hits, func(h *pool.Hit) bool {
		g := t.byNumber[h.Owner]
		return g == nil || g == f || main.Holds(h.At) || g.form < shortlist || t.crosses(&g.place, h.Taken()) == 0 || g.overlaps(&f.place)
	})
}

// take gives hits to a finding. Another that loses nearly all of its hits to it loses the rest too.
func (t *Tracker) take(f *finding, hits []*pool.Hit) {
	const nearlyAll = 0.8
	lost := map[*finding]int{}
	var losers []*finding
	for _, h := range hits {
		if g := t.byNumber[h.Owner]; g != nil && g != f {
			if lost[g] == 0 {
				losers = append(losers, g)
			}
			lost[g] += h.Count()
		}
	}
	for _, g := range losers {
		if float64(lost[g]) >= nearlyAll*float64(g.recount().trains) {
			hits = slices.Concat(hits, g.hits)
		}
	}
	for _, h := range hits {
		t.give(h, f)
	}
}

// background reports whether a verdict is only the fabric's own loss, which the baseline has yet to learn.
// That is loss below the critical rate on each of several links.
func (t *Tracker) background(v *infer.Verdict, e estimate) bool {
	everywhere := route.Site{Kind: route.Everywhere}
	if v.Site == everywhere {
		return e.sustained < spreadLoss*t.Critical
	}
	return e.perProbe < t.Critical && v.Rate[infer.Few] > v.Total()/2 && (v.Site.Kind != route.Link || slices.Contains(v.Rivals, everywhere))
}

// attribute returns, for each verdict that is proven, the hits that it explains best.
func (t *Tracker) attribute(p *pool.Pool, hits []*pool.Hit, verdicts []infer.Verdict) [][]*pool.Hit {
	type claim struct {
		verdict int
		chance  float64
	}
	claims := map[*pool.Hit]claim{}
	for _, proven := range [...]bool{true, false} {
		for i := range verdicts {
			if v := &verdicts[i]; v.Proven == proven {
				t.eachDuring(hits, v, func(h *pool.Hit) {
					was, claimed := claims[h]
					if !claimed && !proven {
						return
					}
					// Faults that explain a hit equally well take turns.
					chance := t.chance(v, h) * (1 + float64((int(h.Tuple.SrcPort)+int(h.At)+i)%len(verdicts))*1e-4)
					if chance > max(was.chance, p.Baseline(h)/2) {
						claims[h] = claim{i, chance}
					}
				})
			}
		}
	}
	own := make([][]*pool.Hit, len(verdicts))
	for _, h := range hits {
		if c, ok := claims[h]; ok && verdicts[c.verdict].Proven {
			own[c.verdict] = append(own[c.verdict], h)
		}
	}
	return own
}

// eachDuring visits the hits of the times when a fault was on. If it was weighed on a sample, those times are a little longer.
func (t *Tracker) eachDuring(hits []*pool.Hit, v *infer.Verdict, visit func(*pool.Hit)) {
	const sampled, gaps = 1.2, 6
	var slack time.Duration
	if v.Total()*v.Exposure > sampled*v.Hits {
		slack = min(max(settling, gaps*v.Hull().Length()/time.Duration(max(v.Hits, 1))), time.Second)
	}
	for _, on := range v.On {
		on = on.Widen(slack)
		first, _ := slices.BinarySearchFunc(hits, on.From, func(h *pool.Hit, t api.Instant) int { return cmp.Compare(h.At, t) })
		for hits = hits[first:]; len(hits) > 0 && hits[0].At <= on.Until; hits = hits[1:] {
			if hits[0].Mapped() {
				visit(hits[0])
			}
		}
	}
}

// chance returns how likely a fault was to give a train such a hit.
func (t *Tracker) chance(v *infer.Verdict, h *pool.Hit) float64 {
	const stray, nextClass = 0.003, 0.01
	r := h.Taken()
	if t.Untraced {
		r = r.Untraced()
	}
	p := t.Fabric.Crosses(v.Site, r)
	if p == 0 && r.Traced() && h.Class() != infer.Few {
		p = stray * t.Fabric.Crosses(v.Site, r.Untraced())
	}
	rate := v.Rate[h.Class()]
	if h.Retest { // the rates are the rotation's
		rate += nextClass * v.Total()
	}
	for c, other := range v.Rate {
		if h.Kind == api.Loss && max(c-int(h.Class()), int(h.Class())-c) == 1 && infer.Class(c) != infer.Whole {
			rate += nextClass * other * other // a sample may have missed the tail of a dense fault
		}
	}
	return rate * float64(p)
}

// findingFor returns the finding that a verdict's place and hits carry on, or a new one.
func (t *Tracker) findingFor(kind api.Kind, p place, hits []*pool.Hit, settled map[*finding]bool, now api.Instant) *finding {
	during := interval.Of(hits[0].At, hits[len(hits)-1].At)
	if f := t.latest(kind, func(f *finding) bool { return f.same(&p) && f.recount().during.Widen(f.reopenWithin()).Meets(during) }); f != nil {
		if !slices.Contains(f.sites, p.sites[0]) {
			f.sites = append(f.sites, p.sites[0])
		}
		if !p.within(&f.place) {
			f.links = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.links, p.links))))
		}
		return f
	}
	f, shared := t.formerOwner(hits)
	switch {
	case f == nil || f.form == atHost && p.form != atHost:
	case f.named() && !p.named() && f.overlaps(&p) && 2*shared > len(hits):
		return f // a name is not given up for a tie
	case settled[f]:
	case 5*shared >= 4*f.recount().trains && (!f.named() || f.overlaps(&p)):
		f.move(p)
		return f
	case !f.named() && (f.overlaps(&p) || f.form == unlocated && p.form == unlocated) && 2*shared > len(hits):
		if p.within(&f.place) && p.form >= f.form || f.form == path {
			f.move(p)
		}
		return f
	}
	// Lasting or flapping trouble that cannot be named is one finding too.
	if f := t.latest(kind, func(f *finding) bool {
		alike := f.form == unlocated && p.form == unlocated || f.form >= shortlist && p.form >= shortlist && (f.form == oneCable || !f.named()) &&
			(p.within(&f.place) || f.within(&p)) && f.recount().hole() == (2*count(hits, func(h *pool.Hit) bool { return h.Whole() }) > len(hits))
		return alike && (!p.named() || p.form == oneCable) && f.recount().during.Widen(CloseAfter+reportLag).Meets(during)
	}); f != nil {
		if p.named() {
			f.move(p)
		}
		return f
	}
	return t.open(kind, p, now)
}

// latest returns the last finding of a kind that matches, and still counts.
func (t *Tracker) latest(kind api.Kind, match func(*finding) bool) *finding {
	for _, f := range slices.Backward(t.all) {
		if f.kind == kind && f.state != api.Withdrawn && f.recount().trains > 0 && match(f) {
			return f
		}
	}
	return nil
}

// formerOwner returns the finding that has most of the hits now, and how many.
func (t *Tracker) formerOwner(hits []*pool.Hit) (owner *finding, trains int) {
	counts := map[int]int{}
	for _, h := range hits {
		if f := t.byNumber[h.Owner]; f != nil && f.state != api.Withdrawn {
			if counts[h.Owner] += h.Count(); counts[h.Owner] > trains {
				owner, trains = f, counts[h.Owner]
			}
		}
	}
	return owner, trains
}

func (f *finding) move(p place) {
	if f.form != p.form || !slices.Equal(f.links, p.links) {
		f.Changed, f.Urgent = true, f.Urgent || p.form != f.form
	}
	f.place = p
}
