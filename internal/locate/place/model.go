package place

import (
	"math"
	"slices"
)

// The model, which all kinds of harm share:
//
// While a cause is on, it harms each train that it meets with the chance q, and it has one q for each grade.
// Causes act independently, so a train whose chance of harm was p now has p + (1-p)q. Against the same rows
// without the cause, the logarithm of the likelihood therefore grows
//
//	by log(1 + (1-p)q/p)   for each hit, and
//	by log(1 - q)          for each train that was spared.
//
// Their sum g over a row holds if the cause affects the row. The row may cross the site only with some chance,
// and the cause may pick only a share of the pairs or five-tuples. Either doubt, with the chance a, turns g into
//
//	log(1 - a + a·exp(g)).
//
// Trains of the large wheel have rows only if they were harmed, so each one that is estimated takes away q.

func hitGain(p, q float64) float64 { return math.Log(either(p, q) / p) }

func either(p, q float64) float64 { return min(p+(1-p)*q, surest) }

func sparedGain(q float64) float64 { return math.Log(1 - q) }

// perhaps returns the gain of a doubt, and the chance, in the light of g, that the cause is there.
func perhaps(a, g float64) (gain, there float64) {
	switch {
	case a >= 1:
		return g, 1
	case g == 0:
		return 0, a
	case g > 30:
		return g + math.Log(a), 1
	}
	with := a * math.Exp(g)
	return math.Log(1 - a + with), with / (1 - a + with)
}

// cause is a fault as one explanation has it. It never changes once it is fitted.
type cause struct {
	Site
	*traffic
	picks Picks
	*clock
	rate  [grades]float64
	share float64 // of the pairs or five-tuples that it picks
	reach float64 // the share of the large wheel's trains that it picks

	// These go with its crossings.
	affects []float64 // the chance that it affects the row
	debit   []float64 // what the row adds to the gain, apart from the higher chances of its hits

	// gain is given the causes beside which it was fitted. estimated is what the large wheel took from that.
	gain, estimated float64
	hits            float64         // that it accounts for
	byGrade         [grades]float64 // the same
	choice          float64         // the odds against its having picked those that it did
}

// chanceIn returns the chance that the cause does a cell's harm to a train, if it affects the row.
func (c *cause) chanceIn(x crossing, cell *cell) float64 {
	return c.level[cell.bin] * x.part * c.rate[cell.grade]
}

// hitGains returns what a row's hits add to the gain, beside the assumed causes.
func (c *cause) hitGains(x crossing, affects float64, logs *[grades]memo) (sum float64) {
	for i := range x.cells {
		cell := &x.cells[i]
		if q := affects * c.chanceIn(x, cell); q > 0 {
			sum += cell.trains * logs[cell.grade].hitGain(cell.chance, q)
		}
	}
	return sum
}

// cost returns the odds against a cause before any row is read.
func (c *cause) cost() float64 {
	cost := [...]float64{Link: linkCost, Cable: linkCost, Switch: switchCost, Hole: holeCost}[c.Shape]
	if c.picks != All {
		cost += picksCost
	}
	if c.Shape == Switch && !c.whole() && anyHarm(c.rate) < 3*Floor {
		cost += faintCost
	}
	return cost + spellCost*float64(c.on.spells())
}

// worth is by how much a cause makes its explanation likelier.
func (c *cause) worth() float64 { return c.gain - c.cost() }

// anyHarm returns the chance of harm of any grade.
func anyHarm(rate [grades]float64) float64 {
	return 1 - (1-rate[One])*(1-rate[Several])*(1-rate[Whole])
}

// whole reports whether most of the trains that it harms are lost whole.
func (c *cause) whole() bool { return c.byGrade[Whole] > c.hits/2 }

// grade returns that of most of its hits.
func (c *cause) grade() Grade { return Grade(slices.Index(c.byGrade[:], slices.Max(c.byGrade[:]))) }

// assume sets the cells' chances to what they are with these causes.
func (e *evidence) assume(causes []*cause) {
	if slices.Equal(causes, e.assumed) {
		return
	}
	for _, c := range e.assumed {
		for _, x := range c.crossings {
			for i := range x.cells {
				x.cells[i].chance = x.cells[i].expected
			}
		}
	}
	e.assumed = slices.Clone(causes)
	for _, c := range causes {
		for k, x := range c.crossings {
			for i := range x.cells {
				cell := &x.cells[i]
				cell.chance = either(cell.chance, c.affects[k]*c.chanceIn(x, cell))
			}
		}
	}
}

// memo saves a logarithm where like hits follow each other.
type memo struct{ p, q, gain float64 }

func (m *memo) hitGain(p, q float64) float64 {
	if p != m.p || q != m.q {
		*m = memo{p, q, hitGain(p, q)}
	}
	return m.gain
}
