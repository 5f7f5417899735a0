package finding

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// MaxTuples is how many harmed five-tuples a finding lists, and how many clean ones.
const MaxTuples = 16

// describeTuples picks five-tuples that let an engineer see the fault again: some that
// were hit, and clean ones that clear any other link which those all share.
func (t *Tracker) describeTuples(out *api.Finding, f *finding) {
	hits := t.surest(f)
	var shared []topology.LinkID // the links that every chosen five-tuple may have crossed
	choose := func(h *pool.Hit) {
		if len(out.Tuples) < MaxTuples && !slices.Contains(out.Tuples, h.Tuple) {
			out.Tuples, out.Paths = append(out.Tuples, h.Tuple), append(out.Paths, t.describePath(h.Tuple, h.TakenBy(), h.Taken(), false))
		}
	}
	narrow := func(h *pool.Hit) {
		if !h.Mapped() || len(out.Tuples) == MaxTuples {
			return
		}
		before := len(shared)
		if len(out.Tuples) == 0 {
			t.Fabric.Each(h.Taken(), func(l topology.LinkID, _ float32) { shared = append(shared, l) })
		}
		shared = slices.DeleteFunc(shared, func(l topology.LinkID) bool { return t.Fabric.Crosses(route.LinkSite(l), h.Taken()) == 0 })
		if len(shared) != before {
			choose(h)
		}
	}
	for _, h := range hits { // first those that rule out another link
		narrow(h)
	}
	if f.kind == api.Loss && f.form == oneLink && len(shared) > len(f.links) && f.recount().during.Length() < pool.Horizon/4 {
		// A fault in series may have got the hits that would rule its link out. They crossed this one all the same.
		for _, h := range spread(t.Losses.During(f.total.during), 2048) {
			if g := t.byNumber[h.Owner]; g != nil && g != f && h.Mapped() && t.crosses(&f.place, h.Taken()) >= route.Certain {
				narrow(h)
			}
		}
	}
	for _, h := range hits { // a warning is listed only where it takes one to isolate the link
		if !h.Pending() {
			choose(h)
		}
	}
	f.uncleared = nil
	if f.form == oneLink || f.form == shortlist && t.twins(&f.place) {
		shown := t.shownClean(f)
		for _, l := range shared {
			if !f.has(l) && len(out.CleanTuples) < MaxTuples && !t.clear(out, l, f, t.drawnAfter(f, l)) &&
				!t.clear(out, l, f, shown) && !t.clear(out, l, f, t.Surveys.Across(l)) {
				f.uncleared = append(f.uncleared, l)
			}
		}
	}
}

// shownClean returns the clean five-tuples that a finding was last published with, perhaps by a former leader.
func (t *Tracker) shownClean(f *finding) (clean []*survey.Path) {
	if f.shown == nil {
		return nil
	}
	for _, shown := range f.shown.Paths {
		s := api.Survey{Tuple: shown.Tuple, Path: api.Path{Hops: shown.Hops}}
		if !shown.Clean {
			continue
		}
		if trace, ok := t.Fabric.Trace(s.Tuple, &s.Path); ok {
			clean = append(clean, &survey.Path{Tuple: s.Tuple, Trace: s.Path, Route: trace.Route})
		}
	}
	return clean
}

// canClearMore reports whether a survey has come in that clears a link which a finding's five-tuples did not.
func (t *Tracker) canClearMore(f *finding) bool {
	return slices.ContainsFunc(f.uncleared, func(l topology.LinkID) bool {
		return slices.ContainsFunc(t.Surveys.Across(l), func(s *survey.Path) bool { return t.crosses(&f.place, s.Route) == 0 })
	})
}

// surest returns the hits that come closest to having certainly crossed a finding's place, those that have been reported first.
func (t *Tracker) surest(f *finding) []*pool.Hit {
	const enough = 2048
	hits := spread(filter(f.hits, func(h *pool.Hit) bool { return h.Path != nil || h.Before != nil }), enough)
	hits = slices.Concat(hits, spread(filter(f.hits, func(h *pool.Hit) bool { return h.Path == nil && h.Before == nil && !h.Mixed }), enough))
	if len(f.links) > 0 {
		chances, best := map[*pool.Hit]float32{}, float32(0)
		for _, h := range hits {
			if h.Mapped() {
				chances[h] = t.crosses(&f.place, h.Taken())
				best = max(best, chances[h])
			}
		}
		hits = filter(hits, func(h *pool.Hit) bool {
			// One that a faulty sibling may have harmed would send an engineer over the wrong link.
			return chances[h] >= route.Certain*best && (!h.Contested || f.form != oneLink || chances[h] >= route.Certain)
		})
	}
	if sure := uncontested(hits); len(sure) >= MaxTuples {
		hits = sure
	}
	return slices.Concat(filter(hits, func(h *pool.Hit) bool { return !h.Pending() }), filter(hits, (*pool.Hit).Pending))
}

func uncontested(hits []*pool.Hit) []*pool.Hit {
	return filter(hits, func(h *pool.Hit) bool { return !h.Contested })
}

// clear adds clean five-tuples that cross rival and avoid the finding's links, and reports whether there is one.
// Routes may have moved, so it takes the one that was traced nearest to the fault's start, and one from just the other side of that.
// If routes were changing and all are from after it, the nearest may have been on a detour, so the latest is added.
// Those that have been shown have no time, and all stay.
func (t *Tracker) clear(out *api.Finding, rival topology.LinkID, f *finding, clean []*survey.Path) bool {
	const just = 3 * time.Second
	off := func(s *survey.Path) time.Duration { return s.Trace.At.Sub(f.total.during.From) }
	clean = slices.DeleteFunc(slices.Clone(clean), func(s *survey.Path) bool {
		harmed := func(h *pool.Hit) bool { return h.Tuple == s.Tuple && f.total.during.Holds(h.At) } // routes may have moved it
		return t.Fabric.Crosses(route.LinkSite(rival), s.Route) < route.Certain || t.crosses(&f.place, s.Route) > 0 || slices.Contains(out.Tuples, s.Tuple) ||
			s.Moved || slices.ContainsFunc(t.testLosses, harmed) || slices.ContainsFunc(f.hits, harmed) ||
			t.LossesOn != nil && slices.ContainsFunc(t.LossesOn(s.Tuple), harmed)
	})
	slices.SortStableFunc(clean, func(a, b *survey.Path) int { return cmp.Compare(off(a).Abs(), off(b).Abs()) })
	other := slices.IndexFunc(clean, func(s *survey.Path) bool { return off(s) < 0 != (off(clean[0]) < 0) && off(s).Abs() < just })
	if other < 0 && len(clean) > 0 && clean[0].Trace.At > f.total.during.Until && t.unsettled(f) {
		other = slices.Index(clean, slices.MaxFunc(clean, func(a, b *survey.Path) int { return cmp.Compare(a.Trace.At, b.Trace.At) }))
	}
	for i, s := range clean {
		if (i == 0 || i == other || s.Trace.At == 0) && len(out.CleanTuples) < MaxTuples && !slices.Contains(out.CleanTuples, s.Tuple) {
			out.CleanTuples, out.Paths = append(out.CleanTuples, s.Tuple), append(out.Paths, t.describePath(s.Tuple, &s.Trace, s.Route, true))
		}
	}
	return len(clean) > 0
}

// drawnAfter returns the five-tuples across a link that were first drawn after a fault, on ways that were open during it, if routes changed then.
// Surveyed five-tuples are sent on again, so routes may have moved an earlier one onto the fault for a while.
func (t *Tracker) drawnAfter(f *finding, l topology.LinkID) []*survey.Path {
	if !t.unsettled(f) {
		return nil
	}
	all, during := t.Surveys.Across(l), f.total.during
	return slices.DeleteFunc(slices.Clone(all), func(s *survey.Path) bool {
		older := func(o *survey.Path) bool { return o.Tuple == s.Tuple && o.Trace.At < s.Trace.At }
		open := func(o *survey.Path) bool { return during.Holds(o.Trace.At) && sharesTrunk(o.Route, s.Route) }
		return s.Chosen || s.Trace.At.Sub(during.Until) < settling || slices.ContainsFunc(all, older) || !slices.ContainsFunc(all, open)
	})
}

// sharesTrunk reports whether two routes take the same links between switches, but for the last.
func sharesTrunk(a, b route.Route) bool {
	return !slices.ContainsFunc(b.Way.Links, func(c route.Crossing) bool {
		return int(c.Into) < b.Way.Switches-1 && a.Way.P(c.Link) < route.Certain
	})
}

func (t *Tracker) describePath(tuple api.Tuple, p *api.Path, r route.Route, clean bool) api.Route {
	out := api.Route{Tuple: tuple, Clean: clean}
	if p != nil {
		out.Hops = p.Hops
	}
	if r.Way != nil {
		out.Devices = t.Fabric.Names(r)
	}
	return out
}
