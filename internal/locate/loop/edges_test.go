package loop

import (
	"math"
	"testing"

	"dropsight/internal/topology"
)

func TestARoundInWhichAFaultCameOnDoesNotLowerItsRate(t *testing.T) {
	m, c := &model{}, &cause{link: &topology.Link{}}
	for step, short := range []float64{0, 10, 50, 50} {
		m.samples = append(m.samples, sample{step: step, trains: 1000, short: short, baseline: 1e-5})
		c.crossings = append(c.crossings, crossing{step, 1})
	}
	if f := m.refit([]fault{m.always(c)}).faults[0]; f.first != 1 || math.Abs(f.rate-0.05) > 0.003 {
		t.Errorf("it is on from step %d, at %.3f", f.first, f.rate)
	}
}
