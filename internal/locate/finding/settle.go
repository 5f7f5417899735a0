package finding

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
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
	parts := map[route.Site]bool{}
	for _, v := range all {
		t.deferToTest(&v, all, hits)
		v.Rivals = t.withoutOwnCables(&v)
		v.Rivals = t.withoutLiveCable(&v, hits)
		v.Rivals = t.withoutOwnGroup(&v, all)
		links := t.split(v, hits, now)
		for _, part := range links {
			parts[part.Site] = true
		}
		if verdicts = append(verdicts, links...); links == nil {
			verdicts = append(verdicts, v)
		}
	}
	slices.SortStableFunc(verdicts, func(a, b infer.Verdict) int { return cmp.Compare(b.Hits, a.Hits) })
	owns := t.attribute(p, hits, verdicts)
	t.keepFromBaseline(hits, verdicts)
	t.overrule(p, hits, verdicts, owns, now)
	t.noteVerdicts(p.Kind, verdicts, now)
	w := weighing{pool: p, hits: hits, all: all, verdicts: verdicts, parts: parts, settled: map[*finding]bool{}, upheld: map[*finding]bool{}, now: now}
	for i, v := range verdicts {
		if f := t.listing(p.Kind, &v); f != nil && f.sites[0] == v.Site && len(owns[i]) > 0 && !v.Continues {
			w.upheld[f] = true
		}
	}
	for i, own := range owns {
		if v := &verdicts[i]; v.Stands || len(own) > 0 {
			outcome := t.settle(&w, v, own)
			slog.Debug("verdict", "site", t.Fabric.Label(v.Site), "kind", p.Kind, "continues", v.Continues, "misfit", v.Misfit, "rivals", t.Fabric.Label(v.Rivals...),
				"hits", len(own), "rate", fmt.Sprintf("%.2g", v.Total()), "score", int(v.Score), "for", v.Hull().Length(), "outcome", outcome)
		}
	}
}

// A weighing is what one call of Settle has to go by.
type weighing struct {
	pool          *pool.Pool
	hits          []*pool.Hit
	all, verdicts []infer.Verdict     // as the search gave them, and once they are split
	parts         map[route.Site]bool // each has been shown to be at fault, although its hits look like its siblings'
	settled       map[*finding]bool   // each has had a verdict
	upheld        map[*finding]bool   // the verdict of each stands, so it is not swallowed by another, whichever comes first
	now           api.Instant
}

// settle gives a verdict's hits to a finding, or drops the verdict. It says which, and why.
func (t *Tracker) settle(w *weighing, v *infer.Verdict, own []*pool.Hit) (outcome string) {
	p, now, upheld := w.pool, w.now, w.upheld
	switch {
	case len(own) == 0 && !v.Proven:
		return "dropped: reports have yet to bear it out"
	case len(own) == 0:
		return "dropped: other verdicts or an inquiry have its hits"
	}
	rest := t.withoutFinal(v, own, now)
	if 2*len(rest) < len(own) {
		return "dropped: most of its hits are final in other findings"
	}
	own = rest
	e := t.estimateOf(p, t.inOwnSpells(v, own), own, unlearnt(w.all, v), now)
	f := t.listing(p.Kind, v)
	switch {
	case p.Kind == api.Loss && t.background(v, e):
		return "dropped: it is the background"
	case t.joinPast(p, v, e.perProbe, own, now):
		return "dropped: its hits are late, and the findings of their time account for them"
	case fewFlips(p.Kind, v):
		return "dropped: its few flips are shown with their paths"
	case (f == nil || !f.named()) && t.remnant(v, own, w.hits[0].At):
		return "dropped: it is the end of a finding's harm"
	case f != nil && f.fainterRelapse(v, own):
		return "dropped: it is far fainter than its switch's fault was"
	case f == nil && fewMerged(v, own):
		return "dropped: it rests on a few merged hits"
	}
	v.Rivals = t.withUnrefuted(p, v, own)
	fresh := now.Sub(own[len(own)-1].Arrived) < narrowFor
	alone := len(v.Rivals) == 0
	since, onTrial := t.try(f, v, own, w.verdicts, now)
	if fresh && alone && len(v.Rivals) > 0 { // it names its site once those that it has displaced lapse, and as a list it may be dropped
		p.Touch(v.Hull())
	}
	if v.Rivals = t.withoutLongCable(v); fresh && onTrial && now.Sub(since) < trialFor {
		p.Touch(v.Hull())
		return "put off: it is on trial"
	}
	if fresh && f == nil && t.besideOutage(v, own, w.hits) {
		p.Touch(v.Hull())
		return "put off: a total loss beside it has yet to be weighed"
	}
	if v.Continues && (f == nil || !f.carriesOn(v, own)) {
		return "dropped: it is too weak by itself, and carries on no finding"
	}
	if !v.Continues {
		own = t.afterTested(f, own)
		t.releaseLater(v, own)
		if rest, later := t.afterwards(p, v, own, upheld); f == nil && rest != nil {
			v, own, e = rest, later, t.estimateOf(p, rest, later, unlearnt(w.all, rest), now)
		}
		if f == nil && !w.parts[v.Site] {
			if f = t.accounting(p.Kind, v, own); f != nil {
				t.take(f, t.sparing(own, &f.place, nil), upheld)
				return fmt.Sprintf("dropped: finding %d accounts for its hits", f.number)
			}
			if v.Hole() && !v.Long {
				if f = t.widenToCable(v.Site, v.Hull()); f != nil {
					t.take(f, t.sparing(own, &f.place, nil), upheld)
					return fmt.Sprintf("dropped: it is the way back of finding %d", f.number)
				}
			}
		}
		at := t.placeBeside(t.avoidedBy(v, own, upheld), v, own)
		if f != nil && t.stands(f) && f.sites[0] == v.Site {
			at, own = f.place, t.sparingOthers(own, f, upheld)
		} else if rest := t.sparing(own, &at, upheld); 2*len(rest) < len(own) && !t.goesRound(v, own, rest) {
			return "dropped: findings that stand have most of its hits"
		} else {
			own = rest
		}
		if own = t.beyondNames(v, own, &at, upheld); len(own) == 0 {
			return "dropped: named links keep its hits"
		}
		if f = t.findingFor(p.Kind, at, own, w.settled, since); f.named() && !at.named() && !slices.Contains(f.sites, v.Site) {
			t.take(f, t.sparing(t.unnamed(own, &at), &f.place, nil), upheld) // the rate is another site's
			return fmt.Sprintf("dropped: finding %d keeps its name", f.number)
		}
	}
	if rest, beside := t.withoutNeighbours(f, v, own); beside {
		own, e = rest, f.estimate
		e.at = now
	}
	if own = t.leavingHeavier(f, t.undisputed(f, v, own)); len(own) == 0 {
		return "dropped: other findings dispute all of its hits"
	}
	w.settled[f], f.early, f.Urgent = true, false, f.Urgent || f.early
	t.take(f, own, upheld)
	if t.update(f, v, e, own); !v.Continues {
		f.upheld, f.disputed = max(f.upheld, lastSpell(v).Until), f.settled
	}
	if !v.Continues && !f.named() && f.form != atHost && fresh && now.Sub(f.since) < narrowFor && !t.twins(&f.place) {
		p.Touch(v.Hull())
	}
	return fmt.Sprintf("finding %d", f.number)
}

// fewMerged reports whether a verdict rests on merged hits of partial loss, too few to single out a site. That is what is left of a backlog
// where a new leader begins to read in the middle of it, without the other hosts' hits and tallies.
func fewMerged(v *infer.Verdict, hits []*pool.Hit) bool {
	merged := func(h *pool.Hit) bool { return h.Kind == api.Loss && h.Count() > 1 && !h.Whole() }
	return (len(hits) == 1 || len(hits) < fewHits && len(v.Rivals) > 0) && count(hits, merged) == len(hits)
}

// carriesOn reports whether a verdict that stands only as more of a known fault may be more of f's.
func (f *finding) carriesOn(v *infer.Verdict, hits []*pool.Hit) bool {
	tooFew := v.Hole() && f.perTrain > 0.5 && v.Hits < leastMoments                    // a dead link takes more than that
	groundless := f.Published == "" && !f.early && 4*float64(f.recount().trains) < f.n // and a hit or two are no new grounds
	return f.resembles(hits) && !tooFew && !groundless
}

// unnamed leaves out the hits of findings that name one of a shortlist's links, or stand with its twins. A list does not speak against any of them.
// A switch does not keep hits that are unlike its own, since one of its ports may be worse. Nor does a trickle.
func (t *Tracker) unnamed(hits []*pool.Hit, list *place) []*pool.Hit {
	keeps := map[*finding]bool{}
	return filter(hits, func(h *pool.Hit) bool {
		g := t.byNumber[h.Owner]
		if _, known := keeps[g]; !known {
			keeps[g] = g != nil && (g.named() || t.stands(g) && !slices.Contains(g.sites, list.sites[0])) && g.overlaps(list) && (g.form != oneSwitch && !t.trickles(g) || g.resembles(hits))
		}
		return !keeps[g]
	})
}

// beyondNames returns the hits for which a shortlist needs a finding. Named links keep theirs,
// and if they have most of the hits, they get the new ones too. A black hole's list may widen, as its first trains mislead.
func (t *Tracker) beyondNames(v *infer.Verdict, hits []*pool.Hit, list *place, upheld map[*finding]bool) []*pool.Hit {
	if list.form != shortlist || mostlyWhole(hits) && !v.Long {
		return hits
	}
	rest := t.unnamed(hits, list)
	if f, _ := t.formerOwner(rest); 2*len(rest) >= len(hits) || f != nil && !f.named() && !t.stands(f) {
		return rest
	}
	if f, _ := t.formerOwner(hits); f != nil {
		t.take(f, filter(rest, func(h *pool.Hit) bool { return h.Owner == 0 && t.crosses(&f.place, h.Taken()) > 0 }), upheld)
	}
	return nil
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
		answered := f.named() && g.form == shortlist && slices.Contains(f.sites, g.sites[0]) // the verdict that upholds it now has a name
		if (!upheld[g] || answered) && (!t.stands(g) || t.partOf(&g.place, &f.place)) && float64(lost[g]) >= nearlyAll*float64(g.recount().trains) && !t.standsApart(g, f) && g.resembles(hits) {
			hits, f.moved = slices.Concat(hits, t.goingWith(g, hits)), true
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

func (f *finding) move(p place) {
	if !f.equal(&p) {
		f.moved, f.Changed, f.Urgent = true, true, f.Urgent || p.form != f.form
	}
	if p.named() && !f.named() {
		f.n = min(f.n, 1) // its rate may be another suspect's, so the next verdict's replaces it
	}
	f.place = p
}

func mostlyWhole(hits []*pool.Hit) bool {
	return 2*count(hits, func(h *pool.Hit) bool { return h.Whole() }) > len(hits)
}
