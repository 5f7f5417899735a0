package pool

import (
	"math"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// nextAfter returns when the first hit after t begins, if that is within a second or two, and otherwise the end of time.
func (p *Pool) nextAfter(t api.Instant) api.Instant {
	for n := secondOf(t); n <= secondOf(t)+1; n++ {
		if later := p.During(timeOf(n).Clip(interval.Of(t+1, math.MaxInt64))); len(later) > 0 {
			return later[0].At
		}
	}
	return math.MaxInt64
}
