package finding

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// trickles reports whether a finding is a warning that a link loses less than the critical rate.
func (t *Tracker) trickles(f *finding) bool {
	return f.kind == api.Loss && f.Published == api.Open && !f.critical && !f.congested && !f.early && f.testedRate == 0 && f.rise == nil &&
		f.perProbe < t.Critical && !f.total.hole() && t.stands(f) && f.sites[0].Kind == route.Link
}

// Trickles returns the links of such findings. Faulty and Losing leave them out.
func (t *Tracker) Trickles(now api.Instant) (trickles []loop.Trickle) {
	const freshFor = 20 * time.Second
	for _, f := range t.all {
		if t.trickles(f) {
			belief := loop.Belief{Site: f.sites[0], Rate: f.perTrain}
			trickles = append(trickles, loop.Trickle{Belief: belief, Fresh: now.Sub(f.since) < freshFor})
		}
	}
	return trickles
}

// withoutNeighbours returns the hits of a trickle's verdict, less those that a heavier fault on their paths accounts for,
// and whether there is one. The search would sooner raise a known fault's rate than believe in a second.
func (t *Tracker) withoutNeighbours(f *finding, v *infer.Verdict, hits []*pool.Hit) (rest []*pool.Hit, beside bool) {
	if !t.trickles(f) {
		return hits, false
	}
	rest = hits
	for _, g := range t.all {
		if g == f || g.kind != api.Loss || g.perTrain < 2*f.perTrain || 2*g.perTrain < v.Total() || g.total.hole() || !t.stands(g) {
			continue
		}
		on := g.recount().during.Widen(settling)
		if g.early { // it has only the hits that led to its test
			on = g.tested.Widen(floorTime)
		}
		rest = filter(rest, func(h *pool.Hit) bool { return !on.Holds(h.At) || t.crosses(&g.place, h.Taken()) < 0.5 })
	}
	return rest, 10*len(rest) < 9*len(hits)
}

// awaitsNeighbour reports whether a trickle's surge may be another link's, which tests and the search have yet to name.
// If they do not, the surge pages with all of those links listed.
func (t *Tracker) awaitsNeighbour(f *finding, surge estimate, hits []*pool.Hit, now api.Instant) bool {
	const patience = 4 * time.Second
	if !t.trickles(f) {
		return false
	}
	suspects := t.surgeSuspects(f, surge, hits)
	if f.surgeSeen >= surge.during.From { // a later weighing may see only its end, which shows less
		suspects = slices.Compact(slices.Sorted(slices.Values(append(suspects, f.neighbours...))))
	}
	if f.neighbours = suspects; len(suspects) == 0 {
		return false
	}
	if f.surgeSeen < surge.during.From {
		f.surgeSeen = now
	}
	if now.Sub(f.surgeSeen) < patience {
		t.Losses.Touch(surge.during)
		return true
	}
	if !f.doubts.of.equal(&f.vetting.public) {
		f.doubts = doubts{of: f.vetting.public, stale: f.doubts.stale}
	}
	f.doubts.links = append(f.doubts.links, suspects...)
	return false
}

// surgeSuspects returns the links that account for the paths of a surge about as well as the trickle's own:
// its hits crowd on them, which the earlier ones did not.
func (t *Tracker) surgeSuspects(f *finding, surge estimate, hits []*pool.Hit) (suspects []topology.LinkID) {
	const nearlyAsWell, most = -2, 0.8 // a natural log of odds, and a share of the trickle's paths
	during := filter(hits, func(h *pool.Hit) bool { return !h.Retest && surge.during.Holds(h.At) })
	before := filter(f.recountHits(), func(h *pool.Hit) bool { return h.Mapped() && !h.Retest && h.At < surge.during.From })
	if len(before) < leastMoments {
		return nil
	}
	usual := min(surge.usual*floorTime.Seconds()/float64(len(during)), 1) // the trickle's share of the surge
	for _, l := range slices.DeleteFunc(t.shared(during), f.has) {
		share := (1 + t.crossings(l, before)) / float64(len(before)+1)
		odds := 0.0
		for _, h := range during {
			odds += math.Log(usual + (1-usual)*float64(t.Fabric.Crosses(route.LinkSite(l), h.Taken()))/share)
		}
		if odds > nearlyAsWell && share < most {
			suspects = append(suspects, l)
		}
	}
	return suspects
}

// crossings returns how many of the hits can be expected to have crossed a link.
func (t *Tracker) crossings(l topology.LinkID, hits []*pool.Hit) (n float64) {
	for _, h := range hits {
		n += float64(t.Fabric.Crosses(route.LinkSite(l), h.Taken()))
	}
	return n
}

// mayBeBaseline reports whether a finding is only a trickle, on a noisy fabric, that a long list of links may share between them.
// Healthy links in series lose as much, and hits that a finding takes teach the baseline nothing.
func (t *Tracker) mayBeBaseline(f *finding, now api.Instant) bool {
	const noisy, faint = 0.1, 0.8 // of its hits, and of the critical rate
	list := &f.vetting.public
	if !t.warns(f) || f.perProbe > faint*t.Critical || f.usual < noisy*f.perSecond || list.form != shortlist || len(list.links) <= shortList || t.twins(list) {
		return false
	}
	t.findWorstHit(f, now)
	return !f.worst.known() && !f.total.hole()
}
