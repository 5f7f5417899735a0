package place

import (
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// thin sets how much of the large wheel is weighed. That is none, unless the suspects need its hits.
func (e *evidence) thin(suspects []Site) {
	const usualShort = 12
	chosen, probes, mapped := 0.0, 0.0, 0
	for _, s := range suspects {
		for _, r := range e.rowsAt(s) {
			hits := e.hitsOf(r)
			switch {
			case len(hits) == 0 || hits[0].Kind != e.Kind || r.Question:
			case r.Chosen:
				chance := s.Chance(e.Topology, &r.Path, r.Dst)
				chosen += chance * float64(hits[0].Trains)
				probes += chance * float64(hits[0].Sent)
			case e.Expected(hits[len(hits)/2]) < Floor/4:
				mapped++
			}
		}
	}
	e.short = doseOf((probes + usualShort) / (chosen + 1))
	e.thinning = float64(1 + int(chosen)/mostChosen)
	if mapped >= enoughMapped || chosen == 0 {
		e.thinning = 0
	}
}

// weighs reports whether a row takes part in the decision.
func (e *evidence) weighs(r *row.Row) bool {
	switch {
	case r.Question:
		return e.tells(r)
	case r.Chosen && e.thinning == 0:
		return false
	case r.Chosen && !merged(r):
		return len(r.Hits) > 0 && mix(r.Hits[0])%uint32(e.thinning) == 0
	}
	return true
}

// unmappedAt estimates the large wheel's trains across a site in one bin. Its hits are told sooner than its traffic,
// so that is taken at its highest. Its trains are short, so they are at least as many as the load.
func (e *evidence) unmappedAt(s Site) (trains float64) {
	const step = 8 // bins
	s.portions(e.Topology, func(l topology.LinkID, part float64) {
		most, estimated := e.unmapped[l]
		if !estimated {
			most = e.Rows.Load(l) * e.instant(1).Sub(e.During.From).Seconds()
			for first := 0; first < bins; first += step {
				most = max(most, e.Rows.Unmapped(l, interval.Of(e.instant(first), e.instant(first+step)))/step)
			}
			e.unmapped[l] = most
		}
		trains += part * most
	})
	return trains
}

// merged reports whether the row stands for trains of several five-tuples.
func merged(r *row.Row) bool { return r.Chosen && len(r.Hits) > 0 && r.Hits[0].Trains > 1 }

// mix returns a number that has nothing to do with a hit's path.
func mix(h *row.Hit) uint32 { return uint32(uint64(h.At) * 0x9e3779b97f4a7c15 >> 32) }
