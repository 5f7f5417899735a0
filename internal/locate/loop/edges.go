package loop

import "math"

// A fault that comes on or goes off while a test runs does so in the middle of a round as often as not.
// Taken as on for all of that round, it would fit those rows badly, and hide what they say of other faults.

const (
	// Only a fault of leastSteps or more has a rate against which a part of a round shows.
	leastSteps = 3
	// inMidRound is the cost of coming on or going off within a round, beyond that of doing so between two.
	inMidRound = 1
)

// onIn returns the share of one of its steps in which a fault was on.
func (f *fault) onIn(step int) float64 {
	switch step {
	case f.first:
		return 1 - f.off[0]
	case f.last:
		return 1 - f.off[1]
	}
	return 1
}

// reach returns the chance that a train of a sample met a fault while that was on.
func (m *model) reach(f *fault, x crossing) float64 { return x.p * f.onIn(m.samples[x.sample].step) }

// edgeCost returns the cost of a fault's being off for a part of its first step, which is edge 0, or of its last.
func (m *model) edgeCost(f *fault, edge int) float64 {
	switch {
	case f.off[edge] == 0:
		return 0
	case edge == 0 && f.during[0] == f.crossings[0], edge == 1 && f.during[len(f.during)-1] == f.crossings[len(f.crossings)-1]:
		return inMidRound + switching // no other step shows it off, so that is still to be paid for
	}
	return inMidRound
}

// fitEdges has a fault off for as much of its first and its last step as suits it best. It returns what that gains.
func (m *model) fitEdges(f *fault, chances []float64) (gain float64) {
	if f.off = [2]float64{}; f.last-f.first+1 < leastSteps {
		return 0
	}
	for edge, step := range [...]int{f.first, f.last} {
		best, most := 0.0, 0.0
		for _, off := range [...]float64{0.5, 0.8} {
			f.off[edge] = off
			if more := m.gainIfOff(f, step, off, chances) - m.edgeCost(f, edge); more > most {
				best, most = off, more
			}
		}
		f.off[edge], gain = best, gain+most
	}
	return gain
}

// gainIfOff returns how much likelier the samples of a step are, if a fault was off for a share of that.
func (m *model) gainIfOff(f *fault, step int, off float64, chances []float64) (gain float64) {
	for _, x := range f.during {
		if s := &m.samples[x.sample]; s.step == step {
			harm := f.rate * x.p
			gain += off*harm*s.trains + s.short*math.Log1p(-off*harm/(chances[x.sample]+harm))
		}
	}
	return gain
}
