package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/topology"
)

// Receivers report only a few of their late trains, so traffic without a hit does not clear a link of delay.
// Only late trains that went round it do.

// withUncleared adds to a place of delay the links that nearly all of its hits may have crossed.
func (t *Tracker) withUncleared(p place, hits []*pool.Hit) place {
	const nearlyAll = 0.75
	hits = filter(spread(hits, 64), (*pool.Hit).Mapped)
	var more []topology.LinkID
	crossed := map[topology.LinkID]int{}
	for _, h := range hits {
		t.Fabric.Each(h.Taken(), func(l topology.LinkID, _ float32) {
			if crossed[l]++; crossed[l] == int(nearlyAll*float64(len(hits)))+1 && !p.has(l) {
				more = append(more, l)
			}
		})
	}
	if len(more) == 0 || len(p.links) == 0 {
		return p
	}
	p.add(more...)
	p.form, p.why, p.links = shortlist, "Nearly all of them may have crossed each of the suspects.", p.links[:min(len(p.links), maxSuspects)]
	return p
}

// retraced reports whether a brief finding of delay may be a part of a larger one. Its traces were as slow as its trains, so routes may have moved first.
func (t *Tracker) retraced(f *finding) bool {
	const brief, most = 4 * time.Second, 0.7
	if f.kind != api.Delay || f.total.during.Length() > brief {
		return false
	}
	hits, delay := spread(f.hits, 64), f.total.meanDelay()
	return slices.ContainsFunc(t.all, func(g *finding) bool {
		if g == f || g.kind != api.Delay || g.Published == api.Withdrawn || g.recount().trains <= f.total.trains && g.Published == "" ||
			!g.total.during.Widen(reportLag).Meets(f.total.during) || 2*(g.total.meanDelay()-delay).Abs() > delay {
			return false
		}
		return float64(count(hits, func(h *pool.Hit) bool { return h.Mapped() && t.crosses(&g.place, h.Route.Untraced()) > 0 })) >= most*float64(len(hits))
	})
}

// queueing reports whether delay is the wait in a queue that has a finding of congestion, or that overflows and may soon have one.
func (t *Tracker) queueing(f *finding, now api.Instant) bool {
	const soon, sample = 8 * time.Second, 512
	if f.kind != api.Delay {
		return false
	}
	during := f.total.during.Widen(reportLag)
	if t.latest(api.Loss, func(g *finding) bool { return g.congested && g.overlaps(&f.place) && g.total.during.Meets(during) }) != nil {
		return true
	}
	return now.Sub(f.since) < soon && leastHeld <= count(spread(t.Losses.During(during), sample), func(h *pool.Hit) bool {
		return h.Mapped() && h.Queue != nil && h.Harmed > 1 && (h.Queue.Delay-f.total.meanDelay()).Abs() < f.total.meanDelay()/2 &&
			h.Queue.Tail && t.crosses(&f.place, h.Taken()) > 0
	})
}

func (t *tally) meanDelay() time.Duration { return t.delay / time.Duration(max(t.trains, 1)) }
