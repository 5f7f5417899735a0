package locate

import (
	"slices"
	"sort"
	"time"

	"dropsight/internal/topology"
)

// evidence is the route by which h is weighed.
func (l *Locator) evidence(h *hit) route {
	switch {
	case !h.mapped:
		return nil
	case h.channel == hole && h.traced() && !h.firm:
		return l.holeRoute(h)
	case h.exact:
		return h.likely
	default:
		return l.fabric.routeOf(h.Tuple, h.Path)
	}
}

// evidenceAmong is the route by which h is weighed together with hits, which are in time order.
func (l *Locator) evidenceAmong(h *hit, hits []*hit) route {
	if firmAmong(h, hits) {
		return l.fabric.routeOf(h.Tuple, h.Path)
	}
	return l.evidence(h)
}

// sample picks at most maxTrialHits of hits, and says how many each stands for. Few of a heavy fault's are traced
// all the way, so those get up to a third of the places. Each takes the place of a hit between the same racks:
// traces get further in some directions, which must not seem to lose more.
func (f *fabric) sample(hits []*hit) (picked []*hit, stride float64) {
	if picked, stride = thin(hits, maxTrialHits); stride == 1 {
		return picked, 1
	}
	racks := func(h *hit) [2]topology.DeviceID { return [2]topology.DeviceID{f.torOf(h.src), f.torOf(h.dst)} }
	have, places, room := setOf(picked), map[[2]topology.DeviceID][]int{}, maxTrialHits/3
	for i, h := range picked {
		if h.located() {
			room--
		} else if i > 0 && i < len(picked)-1 {
			places[racks(h)] = append(places[racks(h)], i)
		}
	}
	spare, _ := thin(filter(hits, func(h *hit) bool { return room > 0 && !have[h] && h.located() }), max(room, 1))
	for _, h := range spare {
		if free := places[racks(h)]; len(free) > 0 {
			i := sort.Search(len(free)-1, func(i int) bool { return picked[free[i]].At >= h.At })
			picked[free[i]] = h
			places[racks(h)] = slices.Delete(free, i, i+1)
		}
	}
	slices.SortStableFunc(picked, byTime)
	return picked, stride
}

// firmAmong reports whether h is a heavy loss whose trace can be taken as it is: a train with survivors had a path,
// and routes have not moved since.
func firmAmong(h *hit, hits []*hit) bool {
	return h.channel == hole && h.mapped && h.traced() && !h.severed() && outlasted(h, hits)
}

// outlasted reports whether the harm in hits went on right after h was traced. Routes had then not moved away from it.
func outlasted(h *hit, hits []*hit) bool {
	traced := max(h.At, h.Path.At).Add(grain / 2)
	i := sort.Search(len(hits), func(i int) bool { return hits[i].At > traced })
	return i < len(hits) && hits[i].At.Sub(traced) <= burstLength
}

// strayed reports whether h, a lighter loss, may be the work of e's heavy fault and have been traced after routes left that.
func (l *Locator) strayed(h *hit, e *episode) bool {
	return h.channel == partial && h.traced() && e.spanNear(hole, h.window(), spanSlack) != nil &&
		!outlasted(h, e.hits) && leaks(e.hits) && e.weight(l.fabric.routeOf(h.Tuple, nil)) > 0
}

// unripe reports whether the warnings among hits may be the lighter losses of a known heavy fault, whose others come without warning.
func (l *Locator) unripe(hits []*hit) bool {
	return slices.ContainsFunc(l.episodes.all, func(e *episode) bool {
		return e.convicted && e.spanNear(hole, extent(hits), reportLag) != nil && leaks(e.hits) &&
			slices.ContainsFunc(hits, func(h *hit) bool { return h.warning && e.weight(l.fabric.routeOf(h.Tuple, nil)) > 0 })
	})
}

// A link that was seen this soon after a trace had not been withdrawn from routing at the time.
const sightingSlack = 150 * time.Millisecond

// holeRoute weighs the links for a train that was lost whole, or nearly.
//
// If routes have moved away from the hole, the trace shows a healthy sibling. So every link that the
// train might have taken instead explains it too, unless that link was seen alive meanwhile.
//
// If the hole is still there, the trace dies in it, and the missing answers are just less certainty.
// They do not show where it died: near a hole, switches soon run out of replies.
func (l *Locator) holeRoute(h *hit) route {
	w, _ := l.fabric.walk(h.Tuple, h.Path)
	from := h.At.Add(grain / 2)
	if !h.severed() { // its link let traces through for as long as it was in use
		from = max(from, h.Path.At)
	}
	meanwhile := window{from, max(from, h.Path.At).Add(sightingSlack)}
	var r route
	for i, stage := range w.stages {
		for _, c := range stage {
			weight := w.crossed(i, c)
			if weight == 0 {
				weight = w.diverted(c)
				if l.seen.alive(c.Link, meanwhile) || l.seen.alive(w.Links[c.Link].Reverse, meanwhile) {
					continue
				}
			}
			r = w.extend(r, c.Link, weight)
		}
	}
	return r
}

// diverted weighs c, which the trace did not take, as the link that the train took before routes moved.
// It must be called in the order of the stages.
func (w *walk) diverted(c topology.Crossing) float64 {
	link := &w.Links[c.Link]
	from, step := &w.nodes[link.From], w.step(c)
	weight := from.detour * step
	if traced := from.forward * from.backward / w.total; traced > 0 && step < certain {
		weight = traced * step / (1 - step)
	}
	w.nodes[link.To].detour += weight
	return min(weight, 1)
}
