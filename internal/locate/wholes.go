package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// reviewWholes brings up to date what is known of the trains that were lost whole, and returns the hits that are still to be weighed.
func (l *Locator) reviewWholes(w *weighing, hits []*pool.Hit) []*pool.Hit {
	if w.Kind != api.Loss {
		return hits
	}
	// Beside the untraced trains of a dead cable, a blackout's few traces would pass for those of all.
	hits = slices.DeleteFunc(hits, func(h *pool.Hit) bool {
		h.Blackout = h.Blackout && h.Owner != 0
		return h.Blackout
	})
	wholes := slices.DeleteFunc(slices.Clone(hits), func(h *pool.Hit) bool { return !h.Whole() || !h.Mapped() })
	l.believeRetraces(wholes)
	l.markLone(wholes)
	return l.findings.Unconcluded(hits, l.publisher.Began, l.now)
}

// The trace that follows a train lost whole may show the path that routes moved to. But a link that dies takes all of its
// trains until they do. So a train that is lost alone, where no route has been seen to move, took the path of its trace.

// markLone marks those trains among the whole ones, which are in order of time.
func (l *Locator) markLone(wholes []*pool.Hit) {
	const (
		near, fewOthers = 100 * time.Millisecond, 2
		calmFor         = time.Minute
		gathered        = 2500 * time.Millisecond // by then the trains lost beside it have been reported
	)
	from, to := 0, 0
	for _, h := range wholes {
		for h.At.Sub(wholes[from].At) > near {
			from++
		}
		for to < len(wholes) && wholes[to].At.Sub(h.At) <= near {
			to++
		}
		alone := to-from <= 1+fewOthers && l.now.Sub(h.At) > gathered && !slices.ContainsFunc(wholes[from:to], func(g *pool.Hit) bool { return g.Count() > 1 || g.Unanswered })
		h.Lone = alone && !l.movedOnWay(h, interval.At(h.At).Widen(calmFor))
	}
}

// movedOnWay reports whether a switch that a hit may have crossed changed its routes during v.
func (l *Locator) movedOnWay(h *pool.Hit, v interval.Interval) bool {
	return slices.ContainsFunc(h.Route.Untraced().Way.Links, func(c route.Crossing) bool {
		return slices.ContainsFunc(l.traces.moves[l.fabric.Links[c.Link].From], v.Meets)
	})
}
