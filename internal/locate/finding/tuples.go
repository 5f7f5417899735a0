package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// MaxTuples is how many harmed five-tuples a finding lists, and how many clean ones.
const MaxTuples = 16

// cleanTuples holds, by link, the latest surveys that are known to have crossed it.
type cleanTuples map[topology.LinkID][]*surveyed

type surveyed struct {
	api.Survey
	route route.Route
}

// Surveyed takes in the trace of a five-tuple that was not harmed.
func (t *Tracker) Surveyed(s *api.Survey, r route.Route) {
	const kept = 4
	if t.clean == nil {
		t.clean = cleanTuples{}
	}
	entry := &surveyed{*s, r}
	t.Fabric.Each(r, func(l topology.LinkID, p float32) {
		if list := t.clean[l]; p >= route.Certain && len(list) < kept {
			t.clean[l] = append(list, entry)
		} else if p >= route.Certain {
			copy(list, list[1:])
			list[kept-1] = entry
		}
	})
}

// describeTuples picks five-tuples that let an engineer see the fault again: some that
// were hit, and clean ones that clear any other link which those all share.
func (t *Tracker) describeTuples(out *api.Finding, f *finding) {
	hits := t.surest(f)
	var shared []topology.LinkID // the links that every chosen five-tuple may have crossed
	choose := func(h *pool.Hit) {
		if len(out.Tuples) < MaxTuples && !slices.Contains(out.Tuples, h.Tuple) {
			path := h.Path
			if h.Earlier.Traced() && h.Taken() == h.Earlier {
				path = h.Before
			}
			out.Tuples, out.Paths = append(out.Tuples, h.Tuple), append(out.Paths, t.describePath(h.Tuple, path, h.Taken(), false))
		}
	}
	for i, h := range hits { // first those that rule out another link
		if !h.Mapped() || len(out.Tuples) == MaxTuples {
			continue
		}
		before := len(shared)
		if i == 0 {
			t.Fabric.Each(h.Taken(), func(l topology.LinkID, _ float32) { shared = append(shared, l) })
		}
		shared = slices.DeleteFunc(shared, func(l topology.LinkID) bool { return t.Fabric.Crosses(route.LinkSite(l), h.Taken()) == 0 })
		if len(shared) != before {
			choose(h)
		}
	}
	for _, h := range hits { // a warning is listed only where it takes one to isolate the link
		if !h.Pending() {
			choose(h)
		}
	}
	if f.form == oneLink || f.form == shortlist && t.twins(&f.place) {
		for _, l := range shared {
			if !f.has(l) && len(out.CleanTuples) < MaxTuples {
				t.clear(out, l, f)
			}
		}
	}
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
		hits = filter(hits, func(h *pool.Hit) bool { return chances[h] >= route.Certain*best })
	}
	return slices.Concat(filter(hits, func(h *pool.Hit) bool { return !h.Pending() }), filter(hits, (*pool.Hit).Pending))
}

// clear adds a clean five-tuple that crosses rival and avoids the finding's links, unless it has one.
func (t *Tracker) clear(out *api.Finding, rival topology.LinkID, f *finding) {
	var latest *surveyed
	for _, s := range t.clean[rival] {
		if slices.Contains(out.CleanTuples, s.Tuple) {
			return
		}
		if t.crosses(&f.place, s.route) == 0 && !slices.Contains(out.Tuples, s.Tuple) {
			latest = s
		}
	}
	if latest != nil {
		out.CleanTuples, out.Paths = append(out.CleanTuples, latest.Tuple), append(out.Paths, t.describePath(latest.Tuple, &latest.Path, latest.route, true))
	}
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
