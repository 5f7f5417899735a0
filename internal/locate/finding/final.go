package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
)

// What is known of past harm only shrinks: surveys thin out, hits expire, and a new leader lacks a part of the reports
// and tallies. So a later weighing of the same hits is no better than the first, and only a new report may overturn that.

// withoutFinal leaves out of a verdict's hits those that are final where they are: a finding has been published with them
// at another place that stands, they crossed that, and the verdict has no new hit of that finding's time.
func (t *Tracker) withoutFinal(v *infer.Verdict, hits []*pool.Hit, now api.Instant) []*pool.Hit {
	final := map[*finding]bool{}
	return filter(hits, func(h *pool.Hit) bool {
		g := t.byNumber[h.Owner]
		if g == nil {
			return true
		}
		if _, known := final[g]; !known {
			final[g] = g.Published != "" && t.stands(g) && !slices.Contains(g.sites, v.Site) && !g.hasNewsIn(hits, now)
		}
		return !final[g] || t.crosses(&g.place, h.Taken()) == 0
	})
}

// hasNewsIn reports whether a hit of a finding's time has lately come, and was not known to a former leader.
func (f *finding) hasNewsIn(hits []*pool.Hit, now api.Instant) bool {
	during := f.recount().during.Widen(contestWithin)
	return slices.ContainsFunc(hits, func(h *pool.Hit) bool {
		readAgain := !h.Pending() && h.Seq <= f.through
		return now.Sub(h.Arrived) < narrowFor && !readAgain && during.Meets(h.During())
	})
}
