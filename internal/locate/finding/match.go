package finding

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// listing returns the finding of the same time that names or lists a verdict's site.
// That a place once went down does not settle a verdict that is in doubt, long afterwards.
func (t *Tracker) listing(kind api.Kind, v *infer.Verdict) *finding {
	return t.latestLike(kind, v.Hole(), func(f *finding) bool {
		within := publish.ReopenWithin
		if f.wentDown() && (len(v.Rivals) > 0 || v.Misfit) {
			within = publish.CloseAfter
		}
		return slices.Contains(f.sites, v.Site) && f.span(within).Meets(v.Hull())
	})
}

// findingFor returns the finding that a verdict's place and hits carry on, or a new one.
func (t *Tracker) findingFor(kind api.Kind, p place, hits []*pool.Hit, settled map[*finding]bool, since api.Instant) *finding {
	during := interval.Of(hits[0].At, hits[len(hits)-1].At)
	if f := t.latestLike(kind, mostlyWhole(hits), func(f *finding) bool {
		return (f.same(&p) || t.stands(f) && f.equal(&p)) && f.span(f.reopenWithin()).Meets(during)
	}); f != nil {
		if !slices.Contains(f.sites, p.sites[0]) {
			f.sites = append(f.sites, p.sites[0])
		}
		f.add(p.links...)
		return f
	}
	if f := cmp.Or(t.forerunner(&p, hits), t.unplacedAt(kind, &p, hits)); f != nil && !settled[f] {
		f.move(p)
		return f
	}
	f, shared := t.formerOwner(hits)
	switch {
	case f == nil || f.form == atHost && p.form != atHost || !f.resembles(hits):
	case t.stands(f) && !t.partOf(&f.place, &p) && !p.within(&f.place) && !f.within(&p):
	case f.named() && !slices.Contains(p.sites, f.sites[0]) && f.outlasted(during, hits) && 5*shared < 4*f.recount().trains:
	case f.named() && !p.named() && f.overlaps(&p) && 2*shared > len(hits):
		return f // a name is not given up for a tie
	case t.pinned(&f.place) && !p.named() && f.within(&p) && (2*shared > len(hits) || f.vetting.tested != "") && !f.recount().hole():
		return f // nor is the shortest list that there can be
	case f.form == shortlist && p.form == unlocated && f.recount().hole() && !t.Doubtful(hits[0]):
		return f // nor is a list for no place at all
	case settled[f]:
	case 5*shared >= 4*f.recount().trains && (!t.pinned(&f.place) || f.overlaps(&p)):
		f.move(p)
		return f
	case !f.named() && (f.overlaps(&p) || f.form == unlocated && p.form == unlocated) && 2*shared > len(hits):
		if p.within(&f.place) && p.form >= f.form {
			f.move(p)
		}
		return f
	}
	// Lasting or flapping trouble that cannot be named is one finding too.
	if f := t.latest(kind, func(f *finding) bool {
		similar := f.form == unlocated && p.form == unlocated && !f.betweenOthers(hits) ||
			f.form >= shortlist && p.form >= shortlist && (f.form == oneCable && slices.Contains(p.sites, f.sites[0]) || !f.named()) &&
				(p.within(&f.place) || f.within(&p)) && f.resembles(hits)
		// Twins that stand are as good as named, so a longer list is more of theirs only if they head it.
		similar = similar && (f.named() || !t.stands(f) || slices.Contains(f.sites, p.sites[0]))
		similar = similar && !t.goesBeyond(f, hits) && (f.form != shortlist || !t.harmedElsewhere(f, p.sites[0]))
		return similar && (!p.named() || p.form == oneCable) && f.span(publish.CloseAfter+reportLag).Meets(during)
	}); f != nil {
		if p.named() {
			f.move(p)
		}
		return f
	}
	// A place that an open shortlist has is that finding's, even if a backlog shares no hit with it.
	listsIt := func(f *finding) bool {
		return p.named() && f.form == shortlist && f.Published == api.Open && !settled[f] &&
			p.within(&f.place) && f.resembles(hits) && !t.harmedElsewhere(f, p.sites[0])
	}
	if f := t.latest(kind, listsIt); f != nil {
		f.move(p)
		return f
	}
	if f := t.resumed(&p, hits); f != nil && !settled[f] {
		if !t.stands(f) {
			f.move(p)
		}
		return f
	}
	return t.open(kind, p, since)
}

// latest returns the last finding of a kind that matches, and still counts.
func (t *Tracker) latest(kind api.Kind, match func(*finding) bool) *finding {
	for _, f := range slices.Backward(t.all) {
		if f.kind == kind && f.Published != api.Withdrawn && !f.displaced && !f.empty() && match(f) {
			return f
		}
	}
	return nil
}

// latestLike is latest for total or partial loss, and prefers a finding of the same sort. Partial loss is never more of
// a cable or switch that went down: that is only a warning, and its whole trains would outweigh the new fault's hits.
func (t *Tracker) latestLike(kind api.Kind, whole bool, match func(*finding) bool) *finding {
	if f := t.latest(kind, func(f *finding) bool { return f.total.hole() == whole && match(f) }); f != nil {
		return f
	}
	return t.latest(kind, func(f *finding) bool { return !f.wentDown() && match(f) })
}

// wentDown reports whether a finding was published as a cable or switch that routes moved off.
func (f *finding) wentDown() bool { return f.total.hole() && f.Published != "" && !f.critical }

// formerOwner returns the finding that has most of the hits now, and how many.
func (t *Tracker) formerOwner(hits []*pool.Hit) (owner *finding, trains int) {
	counts := map[int]int{}
	for _, h := range hits {
		if f := t.byNumber[h.Owner]; f != nil && f.Published != api.Withdrawn {
			if counts[h.Owner] += h.Count(); counts[h.Owner] > trains {
				owner, trains = f, counts[h.Owner]
			}
		}
	}
	return owner, trains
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

// accounting returns a named finding, of the same time, that would have harmed the verdict's trains about as often.
// The hits are then that fault's. They look like another's only because some of its other hits are missing.
func (t *Tracker) accounting(kind api.Kind, v *infer.Verdict, hits []*pool.Hit) *finding {
	const most, mostTraced, often = 0.8, 0.6, 0.3
	const moments, strays = 5, 0.1 // more than route changes account for
	hits = spread(hits, 200)
	hole, reach := mostlyWhole(hits), time.Second
	if hole {
		reach = publish.CloseAfter / 2
	}
	chances, best, bestSum := make([]float64, len(hits)), (*finding)(nil), 0.0
	for _, f := range t.all {
		if f.kind != kind || f.Published == api.Withdrawn || !f.named() && (!hole || f.form != shortlist) || f.recount().hole() != hole || !f.total.during.Widen(reach).Holds(v.Hull().From) {
			continue
		}
		if f.outlasted(v.Hull(), hits) || 2*count(hits, f.beyond) > len(hits) {
			continue
		}
		if f.settled || !f.critical && hole || f.perTrain == 0 || slices.ContainsFunc(f.links, func(l topology.LinkID) bool {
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
			if !hole && !f.total.during.Widen(reach).Holds(h.At) {
				continue
			}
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
	var explained, all [2]float64    // without and with a trace
	apart, last := 0, api.Instant(0) // moments at which a trace led round them
	for i, h := range hits {
		if chances[i] == 0 && h.Taken().Traced() && h.At.Sub(last) > interval.Grain {
			apart, last = apart+1, h.At
		}
		side := 0
		if h.Taken().Traced() {
			side = 1
		}
		if all[side]++; chances[i] > often*min(v.Total(), 1)*float64(t.Fabric.Crosses(v.Site, h.Taken())) {
			explained[side]++
		}
	}
	if explained[0]+explained[1] < most*(all[0]+all[1]) || explained[1] < mostTraced*all[1] || !hole && apart >= max(moments, int(strays*all[1])) {
		return nil
	}
	return best
}

// remnant reports whether a verdict is only the last moment of a finding's harm, which the evidence from the given time on has cut off.
// Earlier weighings saw more of it.
func (t *Tracker) remnant(v *infer.Verdict, hits []*pool.Hit, from api.Instant) bool {
	g, shared := t.formerOwner(hits)
	return 2*shared > len(hits) && g != nil && from.Sub(g.recount().during.From) > time.Second && v.Hull().Until.Sub(from) < time.Second
}

// lastSpell returns the last of a verdict's times that is not far shorter than the longest.
func lastSpell(v *infer.Verdict) (last interval.Interval) {
	for _, on := range v.On {
		if 4*on.Length() >= min(last.Length(), time.Second) {
			last = on
		}
	}
	return last
}

// outlasted reports whether whole trains, lost during v, are too late to be the rest of a finding's fault:
// routes have converged since its own verdict last stood. Unanswered visits may come in a batch long before the rest.
func (f *finding) outlasted(v interval.Interval, hits []*pool.Hit) bool {
	converging := infer.Defaults().Converging
	if f.upheld == 0 || !mostlyWhole(hits) {
		return false
	}
	if hits[len(hits)-1].Unanswered && v.From.Sub(f.upheld) <= converging {
		return v.Until.Sub(f.upheld) > publish.CloseAfter/2
	}
	return v.Until.Sub(f.upheld) > converging
}
