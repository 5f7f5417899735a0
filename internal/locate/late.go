package locate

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

// A link that holds probes up gives the same warnings as one that loses them, and the search finds it as readily.
// A few real losses, of the baseline or of another fault, then cross it by chance and seem to confirm that.
// What tells the two links apart is the share of their warnings that reports bear out.

// reportedBy is how long after a loss its report is in, unless its receiver is out of touch.
const reportedBy = 2800 * time.Millisecond

// inferLost explains the evidence, without the warnings over any site whose earlier ones have come to nothing.
// It takes those out of the evidence, and returns the hits that are left.
func (l *Locator) inferLost(w *weighing, e *infer.Evidence, hits []*pool.Hit) ([]infer.Verdict, int, []*pool.Hit) {
	verdicts, work := l.infer(w, *e)
	if !e.Loss {
		return verdicts, work, hits
	}
	var late []route.Site
	nearby := l.nearby(e, verdicts)
	for i := range verdicts {
		v := &verdicts[i]
		near := nearby(v.Site)
		from := min(cmp.Or(l.outcomes(v, near, v.Hull()).firstPending, l.now), l.now.Add(-warningLasts))
		if l.outcomes(v, near, interval.Of(from, l.now.Add(-reportedBy))).late() {
			late = append(late, v.Site)
			w.Touch(v.Hull())
		}
	}
	if len(late) > 0 {
		over := func(r route.Route) bool {
			return slices.ContainsFunc(late, func(s route.Site) bool { return l.fabric.Crosses(s, r) > 0 })
		}
		// The follow-ups that those warnings brought would count as no traffic, so their hits go too.
		e.Hits = slices.DeleteFunc(e.Hits, func(h infer.Hit) bool { return (h.Pending || h.Retest) && over(h.Route) })
		hits = slices.DeleteFunc(slices.Clone(hits), func(h *pool.Hit) bool { return h.Pending() && h.Mapped() && over(h.Taken()) })
		again, more := l.infer(w, *e)
		verdicts, work, nearby = again, work+more, l.nearby(e, again)
	}
	for i := range verdicts {
		if v := &verdicts[i]; v.Proven && !v.Hole() && !l.borneOut(v, e.Known[v.Site], nearby) {
			if v.Proven = false; !v.Continues {
				w.Touch(v.Hull())
			}
		}
	}
	return verdicts, work, hits
}

// borneOut reports whether a verdict may open a finding of loss. It is too soon to say that a new fault's warnings have come to nothing,
// but reports come in about the order of their losses.
func (l *Locator) borneOut(v *infer.Verdict, known infer.Known, nearby func(route.Site) []infer.Hit) bool {
	switch {
	case known.Early && v.Continues: // a test has shown that probes go missing there, and the baseline gives a few hits anywhere
		return false
	case known.Named && !known.Early:
		return true
	}
	hits := nearby(v.Site)
	all := l.outcomes(v, hits, v.Hull())
	return all.pending == 0 || all.reported > 0 && !l.outcomes(v, hits, interval.Of(v.Hull().From, all.lastReported)).late()
}

// nearby gives the hits that may have crossed a site, so that each of many verdicts need not go through all.
func (l *Locator) nearby(e *infer.Evidence, verdicts []infer.Verdict) func(route.Site) []infer.Hit {
	return route.Nearby(l.fabric, e.Hits, len(verdicts), func(h *infer.Hit) route.Route { return h.Route })
}

// outcomes are the trains that lacked a part of their probes over a site.
type outcomes struct {
	pending, reported          float32
	firstPending, lastReported api.Instant
}

func (l *Locator) outcomes(v *infer.Verdict, hits []infer.Hit, during interval.Interval) (o outcomes) {
	for i := range hits {
		h := &hits[i]
		if h.Class == infer.Whole || !during.Holds(h.At) || !slices.ContainsFunc(v.On, func(on interval.Interval) bool { return on.Holds(h.At) }) {
			continue
		}
		if n := h.Trains * l.fabric.Crosses(v.Site, h.Route); n > 0 && h.Pending {
			o.pending, o.firstPending = o.pending+n, cmp.Or(o.firstPending, h.At)
		} else if n > 0 {
			o.reported, o.lastReported = o.reported+n, h.At
		}
	}
	return o
}

// late reports whether over a third of the trains are still only warnings, and more than one.
func (o outcomes) late() bool { return o.pending > 1 && 2*o.pending > o.reported }
