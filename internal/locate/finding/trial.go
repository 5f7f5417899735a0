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
)

// A verdict takes the reports so far for all that there are. Total loss is reported by some hosts seconds before others,
// and faults that share trains are told apart only once the reports of both are in. Until then verdicts change from one
// weighing to the next. So such a verdict waits for trialFor, and every site that was proposed in that time is its rival.

const (
	trialFor = 1200 * time.Millisecond
	// downFor is how long after a cable went down routes may move back to it without a sign.
	downFor = 30 * time.Second
)

// A trial is a site that verdicts have lately proposed.
type trial struct {
	site        route.Site
	during      interval.Interval
	hole        bool
	first, last api.Instant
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
		r.during, r.last = r.during.Join(v.Hull()), now
	}
}

func (t *Tracker) trialOf(v *infer.Verdict) *trial {
	if i := slices.IndexFunc(t.trials, func(r *trial) bool { return r.site == v.Site && r.about(v) }); i >= 0 {
		return t.trials[i]
	}
	return nil
}

// needsTrial reports whether the reports still to come may change a verdict's place. f is the finding that lists its site, if any.
func (t *Tracker) needsTrial(f *finding, v *infer.Verdict, hits []*pool.Hit, all []infer.Verdict) bool {
	const heavy, shared = 0.1, 0.1 // of another site's trains, and of the verdict's hits
	if hits[0].Kind != api.Loss || v.Continues || v.Site.Kind == route.Everywhere || f != nil && f.named() && f.recount().hole() == v.Hole() {
		return false
	}
	hits = spread(hits, 32)
	return v.Hole() || slices.ContainsFunc(all, func(w infer.Verdict) bool {
		if w.Site == v.Site || w.Total() < heavy || !w.Stands || !w.Hull().Meets(v.Hull()) {
			return false
		}
		crossing := 0.0
		for _, h := range hits {
			crossing += float64(t.Fabric.Crosses(w.Site, h.Route.Untraced()))
		}
		return crossing > shared*float64(len(hits))
	})
}

// try returns since when a verdict's hits have been weighed, and adds the sites that it has displaced to its rivals.
func (t *Tracker) try(v *infer.Verdict, hits []*pool.Hit, now api.Instant) api.Instant {
	first, rivals := t.trialOf(v).first, slices.Clone(v.Rivals)
	hits = spread(hits, 32)
	for _, r := range t.trials {
		displaced := r.last < now && r.about(v) && r.site.Kind != route.Everywhere &&
			2*count(hits, func(h *pool.Hit) bool { return t.Fabric.Crosses(r.site, h.Taken()) > 0 }) > len(hits)
		if displaced && now.Sub(r.last) < trialFor {
			if first = min(first, r.first); !slices.Contains(rivals, r.site) {
				rivals = append(rivals, r.site)
			}
		}
	}
	v.Rivals = rivals
	return first
}

// Unsettled reports whether a cable on a hit's way went down shortly before it, or before its earlier trace.
// Routes moved off the cable when its losses ended, and move back without a sign.
func (t *Tracker) Unsettled(h *pool.Hit) bool {
	return slices.ContainsFunc(t.trials, func(r *trial) bool {
		return r.hole && r.site.Kind == route.Cable && r.ended.Add(settling) < h.At && r.during.Until.Add(downFor) > h.Before.At &&
			t.Fabric.Crosses(r.site, h.Route.Untraced()) > 0
	}) || slices.ContainsFunc(t.all, func(f *finding) bool {
		during := f.recount().during
		return f.total.hole() && !f.critical && f.state != api.Withdrawn && during.Until.Add(downFor) > h.Before.At &&
			cmp.Or(f.firstEnd, during.Until.Add(settling)) < h.At && t.crosses(&f.place, h.Route.Untraced()) > 0
	})
}
