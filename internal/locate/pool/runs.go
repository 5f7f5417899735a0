package pool

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// withoutHotSpots leaves out the runs of loss that a few links have far more than their share of.
// A port that loses a run now and then takes long to find, and in a small fleet it would meanwhile become the baseline that hides it.
func (p *Pool) withoutHotSpots(hits []*Hit) []*Hit {
	// Of hits that are spread evenly, no link has a third.
	const most, least, share = 3, 5, 3
	isRun := func(h *Hit) bool { return ordinary(h) && h.class != infer.Few && (!h.Whole() || h.Lone) }
	for range most {
		crossed, runs, hottest := map[topology.LinkID]int{}, 0, topology.LinkID(0)
		for _, h := range hits {
			if isRun(h) {
				runs++
				p.fabric.Each(h.Taken(), func(l topology.LinkID, q float32) {
					if crossed[l] += bit(q >= route.Certain); crossed[l] > crossed[hottest] {
						hottest = l
					}
				})
			}
		}
		if crossed[hottest] < least || share*crossed[hottest] < runs {
			break
		}
		hits = slices.DeleteFunc(hits, func(h *Hit) bool { return isRun(h) && p.fabric.Crosses(route.LinkSite(hottest), h.Taken()) > 0 })
	}
	return hits
}

// leastBaseline returns the chance that is allowed for a hit like h, even in a fabric that has shown none.
// Little but a full queue both holds a train up and takes its tail.
func (h *Hit) leastBaseline() float64 {
	const rarer = 50
	if q := h.Queue; q != nil && h.class != infer.Few && q.Tail && q.Runs == 1 && q.Delay > api.Held(q.Quiet) {
		return leastBaseline / rarer
	}
	return leastBaseline
}
