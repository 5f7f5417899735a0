package place

import "math"

// unit is a pair or a five-tuple, which a cause picks or spares as a whole.
type unit struct {
	rows   float64
	sum    float64 // of its rows' gains, if it is picked
	drawn  bool    // it has a row that owes nothing to earlier harm
	chosen bool    // it has a hit of the large wheel
	trains float64 // of its rows that were neither adopted nor chosen

	gain, picked float64
}

func (c *cause) unitOf(r *sample) int {
	if c.picks == Pairs {
		return r.pair
	}
	return r.tuple
}

// guessAffected starts a cause that picks from the rows that were harmed in its time.
func (c *cause) guessAffected() {
	rows, harmed := 2.0, 1.0
	for k, x := range c.crossings {
		if c.picks == All {
			c.affects[k] = x.chance
			continue
		}
		for _, cell := range x.cells {
			if c.on.has(cell.bin) && cell.chance < surest/2 {
				c.affects[k] = 1
			}
		}
		if !x.Chosen && !x.Adopted {
			rows, harmed = rows+1, harmed+c.affects[k]
		}
	}
	if c.picks != All {
		c.share, c.reach = harmed/rows, harmed/rows
	}
}

// fitShare fits the share that a cause picks. If it picks too few mapped units to show that, each train of the
// large wheel counts as a unit.
func (e *evidence) fitShare(c *cause, units []*unit) {
	for range 2 {
		var mapped, picked, trains, pickedTrains, chosen float64
		for _, u := range units {
			_, there := perhaps(c.share, u.sum)
			if u.trains >= 1 {
				mapped, picked = mapped+1, picked+there
				trains, pickedTrains = trains+u.trains, pickedTrains+there*u.trains
			} else if u.chosen && u.sum > 0 {
				chosen += there
			}
		}
		if picked >= 1 {
			c.share, c.reach = min((picked+1)/(mapped+2), 0.9), pickedTrains/trains
		} else {
			c.share = min((picked+chosen+1)/(mapped+2+e.shortHarm(c)*c.unmapped*c.passed[bins]), 0.9)
			c.reach = c.share
		}
	}
}

// fitPicks fits the share that a cause picks, and changes the rows' gains to allow for that doubt.
func (e *evidence) fitPicks(c *cause, gains []float64) {
	e.units = append(e.units, make([]unit, len(e.tuples)-len(e.units))...)
	var units []*unit
	for k, x := range c.crossings {
		u := &e.units[c.unitOf(x.sample)]
		if u.rows == 0 {
			units = append(units, u)
		}
		u.rows, u.sum = u.rows+1, u.sum+gains[k]
		u.drawn, u.chosen = u.drawn || !x.Adopted, u.chosen || x.Chosen
		if hits, spared := x.counts(c.clock); !x.Adopted && !x.Chosen && !x.Question {
			u.trains += hits[Whole] + spared[Whole]
		}
	}
	e.fitShare(c, units)
	c.choice = 0
	for _, u := range units {
		// A five-tuple that was adopted for its harm says nothing of how many are picked.
		share := c.share
		if !u.drawn {
			share = 0.5
		}
		u.gain, u.picked = perhaps(share, u.sum)
		if u.sum > 0 {
			c.choice -= u.picked * math.Log(share)
		}
	}
	for k, x := range c.crossings {
		u := &e.units[c.unitOf(x.sample)]
		gains[k] = u.picked*gains[k] + (u.gain-u.picked*u.sum)/u.rows
		c.affects[k] *= u.picked
	}
	for _, u := range units {
		*u = unit{}
	}
	e.work += 3 * len(units)
}

// picksAt returns what a cause at a candidate might pick, if it did the harm that c does.
func picksAt(at candidate, c *cause, all []harm) []Picks {
	hits, repeats := map[int]float64{}, c.whole()
	for _, h := range all {
		_, spared := h.counts(c.clock)
		if h.hits > spared[One]/8 {
			hits[h.pair] += h.hits
			repeats = repeats || hits[h.pair] > 2.5
		}
	}
	// Nothing shows that a cause picks until it has hit some pair again and again. And chance does not pick just
	// the many pairs that cross some other site.
	byChance := at.Site == c.Site || c.spares() || len(hits) < manyPairs
	switch {
	case !repeats || !byChance || at.possible < 0.8:
	case at.Shape == Link:
		return []Picks{All, Pairs, Tuples}
	case at.Shape == Switch:
		return []Picks{All, Pairs}
	}
	return []Picks{All}
}

// spares reports whether a cause leaves a good part of the rows alone that may well cross its site.
func (c *cause) spares() bool {
	spared := 0
	for k, x := range c.crossings {
		if x.chance > 0.2 && c.affects[k] < 0.1 {
			spared++
		}
	}
	return c.picks != All || 5*spared > len(c.crossings)
}
