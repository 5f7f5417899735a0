package locate

import (
	"time"

	"dropsight/internal/topology"
)

// evidence is the route by which h is weighed.
func (l *Locator) evidence(h *hit) route {
	switch {
	case !h.mapped:
		return nil
	case h.channel == hole && h.Path != nil:
		return l.holeRoute(h)
	case h.exact:
		return h.likely
	default:
		return l.fabric.routeOf(h.Tuple, h.Path)
	}
}

const (
	// A fault that needs a trace's silence to be this much of a coincidence explains it only faintly.
	faintBelow = 0.3
	// A link that was seen this soon after a trace had not been withdrawn from routing at the time.
	sightingSlack = 100 * time.Millisecond
)

// holeRoute weighs the links for a train that was lost whole. Its trace needs more care than others.
//
// If the hole is still there, the trace dies in it. So a link explains the hit as far as it explains
// the silence: switches before it must have kept quiet by chance.
//
// If routes have moved away from the hole, the trace shows a healthy sibling. So every link that the
// train might have taken instead explains it too, unless that link was seen alive meanwhile.
func (l *Locator) holeRoute(h *hit) route {
	w, _ := l.fabric.walk(h.Tuple, h.Path)
	answered := lastAnswer(h.Path)
	chance := l.chanceSilence(w, h, answered)
	meanwhile := window{h.At.Add(grain / 2), max(h.At, h.Path.At).Add(sightingSlack)}
	var r route
	for i, stage := range w.stages {
		for _, c := range stage {
			link := &w.Links[c.Link]
			from, fit := &w.nodes[link.From], chance
			weight := w.crossed(i, c)
			switch {
			case weight == 0:
				weight = w.diverted(c)
				if l.seen.alive(c.Link, meanwhile) || l.seen.alive(link.Reverse, meanwhile) {
					continue
				}
			case i > answered:
				fit = from.silent / from.forward
			}
			r = w.extend(r, c.Link, weight*fit, fit < faintBelow)
		}
	}
	return r
}

// chanceSilence is the probability that the hops after the last answer all kept quiet with no hole before them.
// It fills in each node's silent.
func (l *Locator) chanceSilence(w *walk, h *hit, answered int) (chance float64) {
	for i, stage := range w.stages {
		chance = 0
		for _, c := range stage {
			link := &w.Links[c.Link]
			if !w.fits(i, c) {
				continue
			}
			flow := w.nodes[link.From].silent * w.step(c)
			if i > answered && unanswered(h.Path, i) && !w.Devices[link.To].Host {
				flow *= l.seen.reticence(link.To)
			}
			w.nodes[link.To].silent += flow
			chance += flow
		}
	}
	return chance / w.total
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
