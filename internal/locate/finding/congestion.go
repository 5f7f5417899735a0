package finding

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
)

// congested reports whether a full queue accounts for the hits, which are in order of time. A queue takes
// a run of a train's probes, and holds up the others. If it accounts for most of them, but in some floorTime
// there are more of other sorts than go with it, the port has a silent fault too, and silent is when that began.
// usual is the hits a second that the baseline gives the port.
func congested(hits []*pool.Hit, usual float64) (is bool, silent api.Instant) {
	const (
		leastQueued, mostly, someTimed = 4, 0.6, 0.2
		// A floor fault gives more than floorHits, and a queue up to these shares of its own hits that look like another's.
		floorHits, singles, unqueued = 8, 0.15, 0.5
	)
	hits = filter(hits, func(h *pool.Hit) bool { return !h.Retest })
	queued := count(hits, (*pool.Hit).Queued)
	timed := count(hits, func(h *pool.Hit) bool { return h.Queue != nil && h.Class() != infer.Few })
	if queued < leastQueued || float64(queued) < mostly*float64(timed) || float64(timed) < someTimed*float64(count(hits, func(h *pool.Hit) bool { return h.Class() != infer.Few })) {
		return false, 0
	}
	var few, plain, full float64
	add := func(h *pool.Hit, n float64) {
		switch {
		case h.Queued():
			full += n
		case h.Class() == infer.Few:
			few += n
		case h.Queue != nil:
			plain += n
		}
	}
	first := 0
	for _, h := range hits {
		for add(h, 1); h.At.Sub(hits[first].At) > floorTime; first++ {
			add(hits[first], -1)
		}
		if few >= floorHits+2*usual*floorTime.Seconds()+singles*full || plain >= floorHits+unqueued*full {
			return false, filter(hits[first:], func(h *pool.Hit) bool { return !h.Queued() })[0].At
		}
	}
	return true, 0
}
