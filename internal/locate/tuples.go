package locate

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const maxTuples = 16

// describeTuples picks five-tuples that let an engineer see the fault again: some that
// were hit, and clean ones that clear any other link which those all share.
func (l *Locator) describeTuples(f *api.Finding, e *episode) {
	hits := l.surest(e)
	reported := filter(hits, func(h *hit) bool { return !h.warning })
	hits = append(slices.Clip(reported), filter(hits, func(h *hit) bool { return h.warning })...)
	var shared route // the links that every chosen tuple may have crossed
	choose := func(h *hit) {
		if len(f.Tuples) < maxTuples && !slices.Contains(f.Tuples, h.Tuple) {
			f.Tuples = append(f.Tuples, h.Tuple)
			f.Paths = append(f.Paths, l.describePath(h.Tuple, h.Path, false))
		}
	}
	for i, h := range hits { // first those that rule out another link
		if !h.mapped {
			continue
		}
		r := l.fabric.routeOf(h.Tuple, h.Path)
		still := filter(shared, func(c crossing) bool { return r.weight(c.site) > 0 })
		if i == 0 {
			still = r
		}
		if i == 0 || len(still) < len(shared) {
			shared = still
			choose(h)
		}
	}
	for _, h := range l.overlapping(e) { // a fault on a link that they all share has taken the hits that avoid it
		if still := filter(shared, func(c crossing) bool { return h.likely.weight(c.site) > 0 }); len(still) < len(shared) {
			shared = still
			choose(h)
		}
	}
	for _, h := range reported { // a warning is listed only where it takes one to isolate the link
		choose(h)
	}
	if f.Link == nil {
		for _, s := range e.silent {
			f.Tuples = append(f.Tuples, s.Tuples[:min(len(s.Tuples), maxTuples-len(f.Tuples))]...)
		}
		return
	}
	if len(f.Tuples) == 0 && len(e.silent) > 0 {
		f.Tuples = l.silentTuples(e)
	}
	for _, c := range shared {
		if c.site != e.sites[0] && !l.fabric.isSwitch(c.site) && len(f.CleanTuples) < maxTuples {
			l.clear(f, topology.LinkID(c.site), e.sites[0])
		}
	}
}

// surest returns the hits that certainly crossed e's site or, if there are none, those that come closest.
func (l *Locator) surest(e *episode) []*hit {
	hits := e.hits[:min(len(e.hits), keptFirst)]
	if len(e.sites) == 0 || e.path {
		return slices.Concat(filter(hits, (*hit).traced), filter(hits, func(h *hit) bool { return !h.traced() }))
	}
	if siblings := l.siblings(e); len(siblings) > 1 {
		return tracedOver(e.sites[0], siblings)
	}
	weights := map[*hit]float64{}
	best := 0.0
	others := l.concurrent(e)
	for _, h := range hits {
		r := l.fabric.routeOf(h.Tuple, h.Path)
		for _, s := range e.sites {
			weights[h] = max(weights[h], r.weight(s))
		}
		if weights[h] < certain && slices.ContainsFunc(others, func(o *episode) bool { return o.weight(r) > 0 }) {
			weights[h] /= 2 // it may have missed this place, and been lost there
		}
		if h.traced() {
			weights[h] *= 1.02 // of two that are as likely, the traced one says more
		} else if weights[h] >= certain {
			weights[h] = 1.02
		}
		best = max(best, weights[h])
	}
	return filter(hits, func(h *hit) bool { return weights[h] > 0 && weights[h] >= certain*best })
}

// concurrent returns the other episodes of e's kind that overlap it in time.
func (l *Locator) concurrent(e *episode) []*episode {
	w := e.window()
	return filter(l.episodes.all, func(other *episode) bool { return other != e && other.kind == e.kind && other.window().meets(w) })
}

// overlapping returns the hits that crossed e's one site while it was faulty, but count in other findings.
func (l *Locator) overlapping(e *episode) (hits []*hit) {
	if e.named {
		for _, other := range l.concurrent(e) {
			hits = append(hits, filter(other.hitsIn(e.channel, e.window()), func(h *hit) bool { return h.located() && e.weight(h.likely) > 0 })...)
		}
	}
	return hits
}

// clear adds a clean five-tuple that crosses rival and avoids the faulty site, unless f has one.
func (l *Locator) clear(f *api.Finding, rival topology.LinkID, faulty site) {
	usable := filter(l.seen.clean[rival], func(s *api.Survey) bool {
		return l.fabric.routeOf(s.Tuple, &s.Path).weight(faulty) == 0 && !slices.Contains(f.Tuples, s.Tuple)
	})
	if len(usable) == 0 || slices.ContainsFunc(usable, func(s *api.Survey) bool { return slices.Contains(f.CleanTuples, s.Tuple) }) {
		return
	}
	s := usable[len(usable)-1]
	f.CleanTuples = append(f.CleanTuples, s.Tuple)
	f.Paths = append(f.Paths, l.describePath(s.Tuple, &s.Path, true))
}

func (l *Locator) describePath(t api.Tuple, p *api.Path, clean bool) api.Route {
	r := api.Route{Tuple: t, Clean: clean}
	if p != nil {
		r.Hops = p.Hops
	}
	if l.fabric == nil {
		return r
	}
	w, _ := l.fabric.walk(t, p)
	if w == nil {
		return r
	}
	r.Devices = make([]string, len(w.stages)+1)
	r.Devices[0] = w.Devices[w.Links[w.stages[0][0].Link].From].Name
	for i, stage := range w.stages {
		for _, c := range stage {
			to := w.Links[c.Link].To
			if n := &w.nodes[to]; n.forward*n.backward >= certain*w.total {
				r.Devices[i+1] = w.Devices[to].Name
			}
		}
	}
	return r
}
