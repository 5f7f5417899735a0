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

// A verdict takes the reports so far for all that there are. Total loss is reported by some hosts seconds before others,
// and faults that share trains are told apart only once the reports of both are in. Until then verdicts change from one
// weighing to the next. So such a verdict waits for trialFor, and every site that was proposed in that time is its rival.

const (
	trialFor = 1200 * time.Millisecond
	// trialWeighings is the least that it takes to displace a site, however far apart they are.
	trialWeighings = 4
	// downFor is how long after a cable went down routes may move back to it without a sign.
	downFor = 30 * time.Second
)

// A trial is a site that verdicts have lately proposed.
type trial struct {
	site        route.Site
	during      interval.Interval
	hole        bool
	first, last api.Instant
	missed      int         // weighings of its time since the last
	ended       api.Instant // its first spell of harm
}

func (r *trial) about(v *infer.Verdict) bool { return r.hole == v.Hole() && r.during.Meets(v.Hull()) }

// noteVerdicts enters the verdicts of a weighing in the trials.
func (t *Tracker) noteVerdicts(kind api.Kind, verdicts []infer.Verdict, now api.Instant) {
	if kind != api.Loss {
		return
	}
	t.trials = slices.DeleteFunc(t.trials, func(r *trial) bool { return now.Sub(r.last) > downFor })
	for i := range verdicts {
		v := &verdicts[i]
		if !v.Stands {
			continue
		}
		r := t.trialOf(v)
		if r == nil {
			r = &trial{site: v.Site, hole: v.Hole(), during: v.Hull(), first: now}
			t.trials = append(t.trials, r)
		}
		if v.Hull().From.Sub(r.during.From) < settling || v.On[0].Holds(r.ended) {
			r.ended = v.On[0].Until
		}
		if r.hole && r.site.Kind == route.Cable {
			t.Meter.Down(r.site.Link, r.ended)
		}
		r.during, r.last, r.missed = r.during.Join(v.Hull()), now, 0
	}
	for _, r := range t.trials {
		if r.last < now && slices.ContainsFunc(verdicts, func(v infer.Verdict) bool { return v.Stands && r.about(&v) }) {
			if r.missed++; r.missed == trialWeighings && r.hole && r.site.Kind == route.Cable && t.listing(kind, &infer.Verdict{Site: r.site, On: []interval.Interval{r.during}}) == nil {
				t.Meter.Down(r.site.Link, 0) // it was a wrong guess
			}
		}
	}
}

// firstAbout returns when any site was first proposed for such harm at a verdict's time.
func (t *Tracker) firstAbout(v *infer.Verdict) api.Instant {
	first := t.trialOf(v).first
	for _, r := range t.trials {
		if r.about(v) {
			first = min(first, r.first)
		}
	}
	return first
}

func (t *Tracker) trialOf(v *infer.Verdict) *trial {
	if i := slices.IndexFunc(t.trials, func(r *trial) bool { return r.site == v.Site && r.about(v) }); i >= 0 {
		return t.trials[i]
	}
	return nil
}

// try returns since when a verdict's hits have been weighed with the other faults that they may have crossed, and adds the sites
// that it has displaced to its rivals. It returns false if no report still to come should change its place.
// f is the finding that lists its site, if any.
func (t *Tracker) try(f *finding, v *infer.Verdict, hits []*pool.Hit, all []infer.Verdict, now api.Instant) (since api.Instant, needed bool) {
	const heavy, shared = 0.1, 0.1 // of another site's trains, and of the verdict's hits
	if hits[0].Blackout {          // it was added up after all of its reports had come
		return now, false
	}
	if hits[0].Kind != api.Loss || v.Continues || v.Site.Kind == route.Everywhere || f != nil && f.named() && f.recount().hole() == v.Hole() {
		return now, false
	}
	hits = spread(hits, 32)
	neighbours := slices.DeleteFunc(slices.Clone(all), func(w infer.Verdict) bool {
		if w.Site == v.Site || w.Total() < heavy || !w.Stands || !w.Hull().Meets(v.Hull()) {
			return true
		}
		crossing := 0.0
		for _, h := range hits {
			crossing += float64(t.Fabric.Crosses(w.Site, h.Route.Untraced()))
		}
		return crossing <= shared*float64(len(hits))
	})
	if !v.Hole() && len(neighbours) == 0 {
		return now, t.tooFresh(v, now)
	}
	since, displaced := t.history(v, hits, now)
	for _, site := range displaced {
		if !slices.Contains(v.Rivals, site) {
			v.Rivals = append(slices.Clip(v.Rivals), site)
		}
	}
	for i := range neighbours {
		if w := &neighbours[i]; w.Hole() && !v.Hole() { // it may have moved routes
			since = max(since, t.firstAbout(w))
		}
	}
	return since, true
}

// besideOutage reports whether a good part of the trains that shared a link with a verdict's hits were lost whole, and have yet to be weighed.
// Until they are, nothing says that those trains could not show its harm, or that routes have moved.
func (t *Tracker) besideOutage(v *infer.Verdict, own, hits []*pool.Hit) bool {
	const part = 0.05
	if v.Hole() || v.Continues {
		return false
	}
	withheld := filter(hits, func(h *pool.Hit) bool { return h.Withheld && h.Owner == 0 && h.During().Meets(v.Hull()) })
	return len(withheld) > 0 && slices.ContainsFunc(t.shared(own), func(l topology.LinkID) bool {
		return t.lostAcross(withheld, route.LinkSite(l)) > part*v.Exposure
	})
}

// history returns the sites that a verdict has lately displaced, and when the first of them all was proposed.
func (t *Tracker) history(v *infer.Verdict, hits []*pool.Hit, now api.Instant) (since api.Instant, displaced []route.Site) {
	since = t.trialOf(v).first
	for _, r := range t.trials {
		lately := r.last < now && (now.Sub(r.last) < trialFor || r.missed < trialWeighings)
		if lately && r.about(v) && r.site.Kind != route.Everywhere &&
			2*count(hits, func(h *pool.Hit) bool { return t.Fabric.Crosses(r.site, h.Taken()) > 0 }) > len(hits) {
			since, displaced = min(since, r.first), append(displaced, r.site)
		}
	}
	return since, displaced
}

// Unsettled reports whether a cable on a hit's way went down shortly before it, or before its earlier trace.
// Routes moved off the cable when its losses ended, and move back without a sign.
func (t *Tracker) Unsettled(h *pool.Hit) bool {
	return slices.ContainsFunc(t.trials, func(r *trial) bool {
		return r.hole && r.site.Kind == route.Cable && r.ended.Add(settling) < h.At && r.during.Until.Add(downFor) > h.Before.At &&
			t.Fabric.Crosses(r.site, h.Route.Untraced()) > 0
	}) || slices.ContainsFunc(t.all, func(f *finding) bool {
		during := f.recount().during
		return f.total.hole() && !f.critical && f.Published != api.Withdrawn && during.Until.Add(downFor) > h.Before.At &&
			cmp.Or(f.firstEnd, during.Until.Add(settling)) < h.At && t.crosses(&f.place, h.Route.Untraced()) > 0
	})
}
