package finding

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
)

// A place explains no hit whose trace led round it, unless routes moved before that was made. One change of routes
// makes the traces of one moment wrong, so such hits are counted by their moments.

// faintRate is the most of its trains that a faint fault harms.
const faintRate = 0.1

// manyMoments are more than route changes give a faint fault, which seldom has a hit in the time that a trace takes.
const manyMoments = 6

// momentsRound returns at how many moments the traces of some hits led round a place. The hits are in order of time.
func (t *Tracker) momentsRound(p *place, hits []*pool.Hit) int {
	return momentsOf(filter(hits, func(h *pool.Hit) bool { return h.Taken().Traced() && t.crosses(p, h.Taken()) == 0 }))
}

// momentsOf counts hits, which are in order of time, and takes those of one instant for one.
func momentsOf(hits []*pool.Hit) int {
	moments, last := 0, api.Instant(0)
	for _, h := range hits {
		if h.At.Sub(last) > interval.Grain {
			moments, last = moments+1, h.At
		}
	}
	return moments
}
