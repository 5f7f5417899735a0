package locate

import "slices"

// A known fault takes every hit that crosses it, some of which may be another fault's.
// What is left would mislead a trial, in which traffic without hits shows a site to be healthy.
// So a light fault joins the trial with its hits, and the traffic through a heavy one is left out.

// heavyPace is the hits a second above which a fault is heavy.
const heavyPace = 120

// neighbours returns the convicted episodes that were active during w, other than any that hits belong to.
// The light ones are only those that have a hit on the likely routes of two of hits. If !join, all count as heavy.
func (l *Locator) neighbours(c channel, hits []*hit, w window, join bool) (light, heavy []*episode) {
	own, crossed := map[*episode]bool{}, map[site]int{}
	for _, h := range hits {
		own[h.owner] = !h.pooled
		for _, cr := range h.likely {
			crossed[cr.site]++
		}
	}
	room := maxTrialHits
	for _, e := range l.episodes.all {
		if !e.convicted || own[e] || e.spanNear(c, w, 0) == nil {
			continue
		}
		during := e.hitsIn(c, w)
		complete := len(e.hits) < keptHits || e.latest()[0].At < w.from
		switch {
		case !join || c != partial || !complete || len(during) > room || e.spanNear(c, w, 0).perSecond() > heavyPace:
			heavy = append(heavy, e)
		case slices.ContainsFunc(during, func(h *hit) bool {
			return slices.ContainsFunc(h.likely, func(cr crossing) bool { return crossed[cr.site] > 1 && !l.fabric.isSwitch(cr.site) })
		}):
			light, room = append(light, e), room-len(during)
		}
	}
	return light, heavy
}

func (e *episode) hitsIn(c channel, w window) []*hit {
	return filter(e.hits, func(h *hit) bool { return h.channel == c && w.holds(h.At) && h.mapped && !h.merged() })
}

// withHitsOf adds the episodes' hits during w, in time order.
func withHitsOf(episodes []*episode, c channel, hits []*hit, w window) []*hit {
	if len(episodes) == 0 {
		return hits
	}
	hits = slices.Clone(hits)
	for _, e := range episodes {
		hits = append(hits, e.hitsIn(c, w)...)
	}
	slices.SortStableFunc(hits, byTime)
	return hits
}

// exposure is the number of probes that crossed e's fault, while it was active during w.
func (e *episode) exposure(c channel, w window) (probes float64) {
	for _, sp := range e.spans {
		if active := sp.widen(grain); sp.channel == c && active.meets(w) {
			probes += sp.load * window{max(active.from, w.from), min(active.until, w.until)}.length().Seconds()
		}
	}
	return probes
}

// masked estimates the probes through each site, during w, that also crossed one of the heavy faults.
func masked(heavy []*episode, c channel, w window) map[site]float64 {
	const enough = 200
	probes := map[site]float64{}
	for _, e := range heavy {
		through := e.exposure(c, w)
		sample := filter(e.latest(), func(h *hit) bool { return h.traced() || h.exact })
		sample = sample[max(len(sample)-enough, 0):]
		for _, h := range sample {
			for _, cr := range h.likely {
				probes[cr.site] += through * float64(cr.weight) / float64(len(sample))
			}
		}
	}
	return probes
}

// withoutScattered drops the trains that lost one probe, if most of those in focus lost many. They are another fault's,
// and as all of them are traced, it would seem to have as large a part in the untraced hits.
func withoutScattered(hits []*hit, focus func(*hit) bool) []*hit {
	own := filter(hits, focus)
	if 3*len(filter(own, func(h *hit) bool { return h.Harmed >= 2*heavyLoss })) <= 2*len(own) {
		return hits
	}
	return filter(hits, func(h *hit) bool { return h.Harmed > 1 })
}
