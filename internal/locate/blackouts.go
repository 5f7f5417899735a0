package locate

import (
	"slices"
	"time"

	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A blackout takes every train across a link, one way, for less time than routes need to move. So its loss ended
// by itself, and the traces that followed took the paths that its trains had. One blackout convicts nobody. The search
// charges for each spell about what one is worth, so those that recur seconds apart are added up here.

type blackout struct {
	hits  []*pool.Hit
	links []topology.LinkID // that all of them may have crossed
}

func (b *blackout) during() interval.Interval {
	return interval.Of(b.hits[0].At, b.hits[len(b.hits)-1].At)
}

// addUpBlackouts gives a verdict to the blackouts that no finding has, and that have recurred at one place.
// The hits are in order of time.
func (l *Locator) addUpBlackouts(w *weighing, hits []*pool.Hit) {
	if l.traces.unstable {
		return
	}
	left := l.blackouts(hits)
	for len(left) > 0 {
		first := left[0]
		same, links := []blackout{first}, first.links
		left = slices.DeleteFunc(left[1:], func(b blackout) bool {
			elsewhere := func(link topology.LinkID) bool { return !slices.Contains(b.links, link) }
			common := slices.DeleteFunc(slices.Clone(links), elsewhere)
			if len(common) > 0 {
				same, links = append(same, b), common
			}
			return len(common) > 0
		})
		if len(same) > 1 {
			l.settleBlackouts(w, same, links)
		}
	}
}

// blackouts returns those that have had their weighings, and have no finding.
func (l *Locator) blackouts(hits []*pool.Hit) (found []blackout) {
	const lull, longest, least = 100 * time.Millisecond, 35 * time.Millisecond, 4
	wholes := slices.DeleteFunc(slices.Clone(hits), func(h *pool.Hit) bool { return !h.Whole() || !h.Mapped() })
	unfit := func(h *pool.Hit) bool {
		return h.Owner != 0 || h.Pending() || h.Count() > 1 || h.Unanswered || l.now.Sub(h.At) < before
	}
	for len(wholes) > 0 {
		n := 1
		for n < len(wholes) && wholes[n].At.Sub(wholes[n-1].At) <= lull {
			n++
		}
		b := blackout{hits: wholes[:n]}
		if wholes = wholes[n:]; n < least || b.during().Length() > longest || slices.ContainsFunc(b.hits, unfit) {
			continue
		}
		// A cable that goes down takes trains both ways, so they have no link in common.
		l.fabric.Each(b.hits[0].Route, func(link topology.LinkID, _ float32) {
			avoids := func(h *pool.Hit) bool { return l.fabric.Crosses(route.LinkSite(link), h.Route) == 0 }
			if !slices.ContainsFunc(b.hits, avoids) {
				b.links = append(b.links, link)
			}
		})
		if len(b.links) > 0 {
			found = append(found, b)
		}
	}
	return found
}

// settleBlackouts makes one verdict of some, on the links that they have in common.
func (l *Locator) settleBlackouts(w *weighing, all []blackout, links []topology.LinkID) {
	v := infer.Verdict{Site: route.LinkSite(links[0]), Score: w.params.Threshold, Stands: true, Proven: true, Spared: 1}
	for _, link := range links[1:] {
		v.Rivals = append(v.Rivals, route.LinkSite(link))
	}
	var hits []*pool.Hit
	for _, b := range all {
		v.On, hits = append(v.On, b.during()), append(hits, b.hits...)
		v.Exposure += max(l.meter.PresumedTrains(v.Site, b.during()), float64(len(b.hits)))
	}
	for _, h := range hits {
		h.Blackout = true
	}
	v.Hits, v.Rate[infer.Whole] = float64(len(hits)), float64(len(hits))/v.Exposure
	l.findings.Settle(w.Pool, hits, []infer.Verdict{v}, l.now)
}
