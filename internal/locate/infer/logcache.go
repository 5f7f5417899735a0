package infer

import "math"

// A logCache remembers logarithms. Hits on like paths have equal chances, so most arguments come many times in a row.
// Its zero value is right, since log1p(0) is 0.
type logCache [256]struct{ x, log float64 }

func (c *logCache) log1p(x float64) float64 {
	known := &c[math.Float64bits(x)*0x9e3779b97f4a7c15>>56]
	if known.x != x {
		known.x, known.log = x, math.Log1p(x)
	}
	return known.log
}
