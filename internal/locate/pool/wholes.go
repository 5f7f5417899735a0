package pool

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// Wholes returns the recent hits of trains lost whole that have arrived since some time, in order of time.
func (p *Pool) Wholes(since api.Instant) (hits []*Hit) {
	const recent = 10 * time.Second
	for _, n := range within(p.wholes, interval.At(since).Widen(recent)) {
		if p.wholes[n].arrived < since {
			continue
		}
		for _, h := range p.During(timeOf(n)) {
			if h.Whole() && h.Arrived >= since {
				hits = append(hits, h)
			}
		}
	}
	return hits
}
