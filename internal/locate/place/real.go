package place

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

// shows reports whether a trial shows that there is a fault at all.
func (t *trial) shows(f *Fault) bool {
	lasted := f.During.Length()
	switch {
	case !t.tried || !t.loud:
		return false
	case f.Kind == api.Corruption:
		return true
	case t.odds < realOdds:
		return false
	case lasted > longestStale:
		return true
	case f.Picks != All: // five-tuples whose paths are wrong look like a fault that picks them
		return t.traced >= realOdds/2 && lasted > time.Second
	}
	return t.support >= realOdds/2
}

// lasts reports whether a cause does enough harm beside the assumed ones, and in more than one burst.
// One flip is enough.
func (e *evidence) lasts(c *cause) bool {
	if e.Kind == api.Corruption {
		return true
	}
	type gain struct {
		at   api.Instant
		gain float64
	}
	var gains []gain
	for k, x := range c.crossings {
		for _, cell := range x.cells {
			// The trains that are spared take about 1 from each hit.
			if q := c.affects[k] * c.chanceIn(x, &cell); q > cell.chance && !x.Question {
				gains = append(gains, gain{cell.at, cell.trains * (hitGain(cell.chance, q) - 1)})
			}
		}
	}
	slices.SortFunc(gains, func(a, b gain) int { return cmp.Compare(a.at, b.at) })
	most := realOdds/4.0 + 0.5
	if c.whole() {
		most *= 2
	}
	sum := 0.0
	for len(gains) > 0 {
		burst, end := 0.0, gains[0].at.Add(moment)
		for ; len(gains) > 0 && gains[0].at < end; gains = gains[1:] {
			burst += gains[0].gain
		}
		sum += min(burst, most)
	}
	return min(sum, c.gain) >= realOdds
}

// loud reports whether a cause has too many hits, at its rate, to be a healthy link.
func (e *evidence) loud(c *cause) bool {
	healthy := e.Healthy
	if c.inSwitch() { // a trickle on many links is baseline
		healthy = max(healthy, Floor/3)
	}
	ratio := healthy / anyHarm(c.rate)
	return e.Kind == api.Corruption || c.whole() || ratio < 1 && c.hits*(ratio-1-math.Log(ratio)) >= loudOdds
}
