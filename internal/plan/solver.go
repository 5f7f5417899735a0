package plan

import "math"

// solver minimises a sum of variables under bounds on weighted sums of them.
//
// A plain linear program would put all traffic on a few pairs of racks, and move it at the slightest change.
// This one adds a little entropy to the goal, and solves by iterative scaling: each bound in turn scales
// its variables until it holds, and gives back what it no longer needs. A bound that cannot hold stops pulling
// at its limit, so there is always an answer.
type solver struct {
	least, extra  []float64 // a variable is the sum of the two
	demands, caps []*bound
}

const (
	// thrift weighs the sum against evenness: a variable that serves no bound keeps e^-thrift of its even share.
	thrift = 8
	// A run ends when no bound moves by more than tolerance, or after maxSweeps, or after maxWork terms.
	tolerance = 0.001
	maxSweeps = 3000
	maxWork   = 20e6
)

type term struct {
	variable int32
	weight   float64
}

type bound struct {
	terms    []term // the largest weight is 1
	value    float64
	pull     float64 // the log of the factor by which it has scaled a variable of weight 1
	from, to float64 // the range of pull
}

func newSolver(even []float64) *solver {
	s := &solver{least: make([]float64, len(even))}
	for _, x := range even {
		s.extra = append(s.extra, x*math.Exp(-thrift))
	}
	return s
}

func (s *solver) value(variable int) float64 { return s.least[variable] + s.extra[variable] }

func (s *solver) atLeast(terms []term, value, maxPull float64) {
	s.demands = append(s.demands, newBound(terms, value, 0, maxPull))
}

func (s *solver) atMost(terms []term, value, maxPull float64) {
	s.caps = append(s.caps, newBound(terms, value, -maxPull, 0))
}

func newBound(terms []term, value, from, to float64) *bound {
	largest := math.SmallestNonzeroFloat64
	for _, t := range terms {
		largest = max(largest, t.weight)
	}
	for i := range terms {
		terms[i].weight /= largest
	}
	return &bound{terms: terms, value: value / largest, from: from, to: to}
}

// run leaves every cap met.
func (s *solver) run() {
	size := 1
	for _, b := range s.demands {
		size += len(b.terms)
	}
	for range min(maxSweeps, 10+maxWork/size) {
		if s.sweep(true) < tolerance {
			break
		}
	}
	// Without giving back, the last errors fall on the safe side.
	for range 100 {
		if s.sweep(false) < tolerance {
			break
		}
	}
}

// sweep adjusts every bound once, and returns the largest step.
func (s *solver) sweep(giveBack bool) (largest float64) {
	for _, bounds := range [][]*bound{s.demands, s.caps} {
		for _, b := range bounds {
			step := min(max(s.step(b), b.from-b.pull), b.to-b.pull)
			if step == 0 || !giveBack && step*b.pull < 0 {
				continue
			}
			s.scale(b, step)
			largest = max(largest, math.Abs(step))
		}
	}
	return largest
}

// step returns the change in pull that would meet a bound exactly, by Newton's method on its logarithm.
func (s *solver) step(b *bound) float64 {
	const longest = 20
	room, sum, slope := b.value, 0.0, 0.0
	for _, t := range b.terms {
		part := t.weight * s.extra[t.variable]
		room -= t.weight * s.least[t.variable]
		sum, slope = sum+part, slope+t.weight*part
	}
	switch {
	case slope == 0:
		return 0
	case room <= 0:
		return -longest
	}
	step := math.Log(room / sum)
	// Newton can overshoot where weights differ widely. The plain step never does.
	return min(max(step*min(sum/slope, 2), -longest), longest)
}

func (s *solver) scale(b *bound, step float64) {
	b.pull += step
	weight, factor := 0.0, 1.0
	for _, t := range b.terms {
		if t.weight != weight {
			weight, factor = t.weight, math.Exp(step*t.weight)
		}
		s.extra[t.variable] *= factor
	}
}
