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
	parts := map[route.Site]bool{} // each has been shown to be at fault, although its hits look like its siblings'
	for _, v := range all {
		v.Rivals = t.withoutLiveCable(&v, hits)
		links := t.split(v, now)
		for _, part := range links {
			parts[part.Site] = true
		}
		if verdicts = append(verdicts, links...); links == nil {
			verdicts = append(verdicts, v)
		}
	}
	slices.SortStableFunc(verdicts, func(a, b infer.Verdict) int { return cmp.Compare(b.Hits, a.Hits) })
	owns := t.attribute(p, hits, verdicts)
	// A finding whose own verdict stands is not swallowed by another, whichever comes first.
	settled, upheld := map[*finding]bool{}, map[*finding]bool{}
	for i, v := range verdicts {
		if f := t.listing(p.Kind, &v); f != nil && f.sites[0] == v.Site && len(owns[i]) > 0 && !v.Continues {
			upheld[f] = true
		}
	}
	for i, own := range owns {
		v := &verdicts[i]
		if len(own) == 0 {
			continue
		}
		e := t.estimateOf(p, v, own, unlearnt(all, v), now)
		if p.Kind == api.Loss && t.background(v, e) {
			continue
		}
		f := t.listing(p.Kind, v)
		if f == nil && !v.Continues && !parts[v.Site] {
			if f = t.accounting(p.Kind, v, own); f != nil {
				t.take(f, own, upheld)
				continue
			}
		}
		if !v.Continues {
			at, proposals := t.try(t.placeOf(p.Kind, v, own), own, t.needsTrial(p.Kind, v, own, all), now)
			if own = t.beyondNames(own, &at, upheld); len(own) == 0 {
				continue
			}
			f = t.findingFor(p.Kind, at, own, settled, now)
			if f.proposals, f.proposed = proposals, now; len(proposals) > 1 || at.trial {
				p.Touch(v.Hull())
			}
			if f.named() && !at.named() && !slices.Contains(f.sites, v.Site) {
				t.take(f, t.unnamed(own, &at), upheld) // the rate is another site's
				continue
			}
		} else if f == nil || !f.resembles(own) {
			continue
		}
		if own = t.undisputed(f, v, own); len(own) == 0 {
			continue
		}
		settled[f] = true
		t.take(f, own, upheld)
		t.update(f, v, e, own)
		if !v.Continues && !f.named() && f.form != atHost && now.Sub(f.since) < narrowFor && !t.twins(&f.place) {
			p.Touch(v.Hull())
		}
	}
}

// listing returns the finding of the same time that names or lists a verdict's site.
func (t *Tracker) listing(kind api.Kind, v *infer.Verdict) *finding {
	return t.latest(kind, func(f *finding) bool {
		return slices.Contains(f.sites, v.Site) && f.total.during.Widen(ReopenWithin).Meets(v.Hull())
	})
}

// unnamed leaves out the hits of findings that name one of a shortlist's links. A list does not speak against any of them.
func (t *Tracker) unnamed(hits []*pool.Hit, list *place) []*pool.Hit {
	return filter(hits, func(h *pool.Hit) bool {
		g := t.byNumber[h.Owner]
		return g == nil || !g.named() || !g.overlaps(list)
	})
}

// beyondNames returns the hits for which a shortlist needs a finding. Named links keep theirs,
// and if they have most of the hits, they get the new ones too. A black hole's list may widen, as its first trains mislead.
func (t *Tracker) beyondNames(hits []*pool.Hit, list *place, upheld map[*finding]bool) []*pool.Hit {
	if list.form != shortlist || mostlyWhole(hits) {
		return hits
	}
	rest := t.unnamed(hits, list)
	if f, _ := t.formerOwner(rest); 2*len(rest) >= len(hits) || f != nil && !f.named() {
		return rest
	}
	if f, _ := t.formerOwner(hits); f != nil {
		t.take(f, filter(rest, func(h *pool.Hit) bool { return h.Owner == 0 && t.crosses(&f.place, h.Taken()) > 0 }), upheld)
	}
	return nil
}

// accounting returns a named finding, of the same time, that would have harmed the verdict's trains about as often.
// The hits are then that fault's. They look like another's only because some of its other hits are missing.
func (t *Tracker) accounting(kind api.Kind, v *infer.Verdict, hits []*pool.Hit) *finding {
	const most, mostTraced, often = 0.8, 0.6, 0.3
	hits = spread(hits, 200)
	hole, reach := mostlyWhole(hits), time.Second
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

// undisputed leaves out the hits that another finding has, unless they are from the main time of a fault that stands by itself.
// A fault that is allowed to come on again would otherwise take the ends of its neighbours.
func (t *Tracker) undisputed(f *finding, v *infer.Verdict, hits []*pool.Hit) []*pool.Hit {
	times := slices.DeleteFunc(slices.Clone(v.On), func(on interval.Interval) bool { return !f.recount().during.Widen(settling).Meets(on) })
	if len(times) == 0 {
		times = v.On
	}
	main := slices.MaxFunc(times, func(a, b interval.Interval) int { return cmp.Compare(a.Length(), b.Length()) }).Widen(settling)
	// A fault that spares a good part of most trains does not account for a black hole's.
	partial := 2*count(hits, func(h *pool.Hit) bool { return 4*h.Harmed < 3*h.Sent }) > len(hits)
	return filter(hits, func(h *pool.Hit) bool {
		g := t.byNumber[h.Owner]
		if g != nil && g != f && partial && h.Whole() && g.total.hole() {
			return false
		}
		return g == nil || g == f || main.Holds(h.At) && !v.Continues || g.form < shortlist || t.crosses(&g.place, h.Taken()) == 0 || g.overlaps(&f.place)
	})
}

// take gives hits to a finding. Another that loses nearly all of its hits to it loses the rest too, unless it is upheld.
func (t *Tracker) take(f *finding, hits []*pool.Hit, upheld map[*finding]bool) {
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
		if !upheld[g] && float64(lost[g]) >= nearlyAll*float64(g.recount().trains) && !t.standsApart(g, f) && g.resembles(hits) {
			hits, f.moved = slices.Concat(hits, filter(g.hits, (*pool.Hit).Mapped)), true
		}
	}
	for _, h := range hits {
		t.give(h, f)
	}
	t.release(f)
}

// standsApart reports whether traces show that several of g's hits crossed the link that it names, and not f's place.
func (t *Tracker) standsApart(g, f *finding) bool {
	const several = 8
	return t.pinned(&g.place) && !g.overlaps(&f.place) && several <= count(spread(g.hits, 256), func(h *pool.Hit) bool {
		return h.Mapped() && !h.Whole() && t.crosses(&g.place, h.Taken()) >= route.Certain && t.crosses(&f.place, h.Taken()) == 0
	})
}

// release lets go of the losses that came with a finding's former place, and that no route takes over its present one.
// Whole trains stay, since routes move around a black hole.
func (t *Tracker) release(f *finding) {
	if !f.moved || f.kind != api.Loss || len(f.links) == 0 || len(f.links) == maxSuspects {
		return
	}
	f.moved = false
	for _, h := range f.recountHits() {
		if h.Mapped() && !h.Whole() && t.crosses(&f.place, h.Route.Untraced()) == 0 {
			t.Changed(h)
			h.Owner = 0
		}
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
	case f == nil || f.form == atHost && p.form != atHost || !f.resembles(hits):
	case f.named() && !p.named() && f.overlaps(&p) && 2*shared > len(hits):
		return f // a name is not given up for a tie
	case t.pinned(&f.place) && !p.named() && f.within(&p) && 2*shared > len(hits) && !f.recount().hole():
		return f // nor is the shortest list that there can be
	case settled[f]:
	case 5*shared >= 4*f.recount().trains && (!t.pinned(&f.place) || f.overlaps(&p)):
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
		similar := f.form == unlocated && p.form == unlocated || f.form >= shortlist && p.form >= shortlist && (f.form == oneCable || !f.named()) &&
			(p.within(&f.place) || f.within(&p)) && f.resembles(hits)
		return similar && (!p.named() || p.form == oneCable) && f.recount().during.Widen(CloseAfter+reportLag).Meets(during)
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
		f.moved, f.Changed, f.Urgent = true, true, f.Urgent || p.form != f.form
	}
	f.place = p
}

// resembles reports whether hits could be more of a finding's own: as often whole, and with about as many probes harmed.
func (f *finding) resembles(hits []*pool.Hit) bool {
	const factor = 4
	own, other := f.recount().harmed/max(f.total.trains, 1), typicalHarm(hits)
	if len(f.hits) > 0 {
		own = typicalHarm(f.hits)
	}
	// Flips are too few in a train to tell.
	return f.kind != api.Loss || f.total.hole() == mostlyWhole(hits) && other <= factor*own && own <= factor*factor*other
}

// typicalHarm returns the median of the probes that a train lost.
func typicalHarm(hits []*pool.Hit) int {
	var harm []int
	for _, h := range spread(hits, 63) {
		harm = append(harm, h.Harmed/h.Count())
	}
	slices.Sort(harm)
	return harm[len(harm)/2]
}

func mostlyWhole(hits []*pool.Hit) bool {
	return 2*count(hits, func(h *pool.Hit) bool { return h.Whole() }) > len(hits)
}
