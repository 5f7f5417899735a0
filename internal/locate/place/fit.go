package place

// fit finds a cause's time, rates and picks beside the assumed causes, improving each in turn.
// It starts from a guess at the time, or from all the time of the site's hits if that is empty.
func (e *evidence) fit(s Site, picks Picks, guess times) *cause {
	t := e.trafficAt(s)
	if guess == 0 {
		guess = t.unexplainedTime()
	}
	c := e.guess(s, picks, guess)
	const rounds = 5
	for round := range rounds {
		before := c.gain
		e.fitRates(c)
		on := e.fitTime(c)
		settled := on == c.on && picks == All && !t.doubtful
		if on != c.on {
			c.clock = clockOf(on)
			e.fitRates(c)
		}
		e.fitRows(c)
		if settled || on == 0 || round > 0 && c.gain-before < 0.3+c.gain/1000 {
			break
		}
	}
	return c
}

// fitDuring fits a cause whose time is given.
func (e *evidence) fitDuring(s Site, picks Picks, on times) *cause {
	c := e.guess(s, picks, on)
	e.fitRates(c)
	e.fitRows(c)
	return c
}

func (e *evidence) guess(s Site, picks Picks, on times) *cause {
	t := e.trafficAt(s)
	c := &cause{Site: s, traffic: t, picks: picks, clock: clockOf(on), share: 1, reach: 1}
	c.affects, c.debit = make([]float64, len(t.crossings)), make([]float64, len(t.crossings))
	c.guessAffected()
	return c
}

func (t *traffic) unexplainedTime() (on times) {
	for _, x := range t.crossings {
		for _, cell := range x.cells {
			if cell.chance < surest/2 {
				on |= 1 << cell.bin
			}
		}
	}
	return on.filled()
}

// counts returns a row's hits in a cause's time, and its trains that could have shown each grade and did not.
func (r *sample) counts(clock *clock) (hits, spared [grades]float64) {
	trains := 0.0
	for _, s := range r.stretches {
		trains += s.rate * (clock.at(s.until) - clock.at(s.from))
	}
	for _, cell := range r.cells {
		hits[cell.grade] += clock.level[cell.bin] * cell.trains
	}
	for g := len(hits) - 1; g >= 0; g-- {
		trains = max(0, trains-hits[g])
		spared[g] = trains * r.length[g]
		// The few that seem to be left beside worse harm may be only an error of counting.
		trains -= hits[g]/8 + min(hits[g]/2, 1)
	}
	return hits, spared
}

// unmappedTrains returns how many trains of the large wheel a cause met and picked.
func (c *cause) unmappedTrains() float64 { return c.reach * c.unmapped * c.passed[bins] }

// shortHarm returns the chance that a cause harms a train of the large wheel.
func (e *evidence) shortHarm(c *cause) float64 {
	rate := c.rate
	for g := range rate {
		rate[g] *= min(e.short[g], 1)
	}
	return anyHarm(rate)
}

// term is some hits, and their chance without the cause that is being fitted.
type term struct{ hits, chance, part float64 }

func (e *evidence) fitRates(c *cause) {
	var trains, harmed [grades]float64
	for k, x := range c.crossings {
		hits, spared := x.counts(c.clock)
		for g := range grades {
			harmed[g] += hits[g]
			if !x.Chosen {
				trains[g] += c.affects[k] * x.part * (hits[g] + spared[g])
			}
		}
	}
	unmapped := c.unmappedTrains()
	c.hits = 0
	for g := range grades {
		c.rate[g], c.byGrade[g] = 0, 0
		if harmed[g] > 0 {
			trains[g] += unmapped * e.short[g]
			terms := e.termsOf(c, g)
			c.rate[g] = likeliestRate(terms, trains[g])
			c.byGrade[g] = ownHits(terms, c.rate[g])
			c.hits += c.byGrade[g]
		}
	}
}

func (e *evidence) termsOf(c *cause, g Grade) []term {
	terms := e.terms[:0]
	for k, x := range c.crossings {
		for _, cell := range x.cells {
			part := x.part * c.level[cell.bin]
			if cell.grade != g || part == 0 {
				continue
			}
			if n := len(terms) - 1; n < 0 || terms[n].chance != cell.chance || terms[n].part != part {
				terms = append(terms, term{0, cell.chance, part})
			}
			terms[len(terms)-1].hits += c.affects[k] * cell.trains
		}
	}
	e.terms = terms
	return terms
}

// ownHits returns a cause's part of some hits.
func ownHits(terms []term, q float64) (hits float64) {
	for _, t := range terms {
		hits += t.hits * q * t.part / (t.chance + (1-t.chance)*q*t.part) * (1 - t.chance)
	}
	return hits
}

// likeliestRate returns the rate at which a cause's part of the hits is what it would do to so many trains.
func likeliestRate(terms []term, trains float64) float64 {
	hits, slope := 0.0, 0.0
	for _, t := range terms {
		hits, slope = hits+t.hits, slope+t.hits*t.part/t.chance
	}
	if slope <= trains {
		return 0
	}
	q := min(hits/trains, surest)
	for range 12 { // Newton's method, from above on a concave function
		excess, slope := -trains*q, -trains
		for _, t := range terms {
			p := t.chance + (1-t.chance)*q*t.part
			excess, slope = excess+t.hits*q*t.part/p, slope+t.hits*t.part*t.chance/(p*p)
		}
		if excess > -0.01 {
			break
		}
		q -= excess / slope
	}
	return q
}

// fitTime returns the bins in which a cause is likeliest to have been on, at its rates.
func (e *evidence) fitTime(c *cause) times {
	var gains, flow [bins + 2]float64 // flow is the change in the trains from each bin's predecessor
	change := func(position, rate float64) {
		bin := int(position)
		late := position - float64(bin)
		flow[bin] += rate * (1 - late)
		flow[bin+1] += rate * late
	}
	grade := c.grade()
	var hits [bins][grades]float64
	var logs [grades]memo
	for k, x := range c.crossings {
		weight := c.affects[k]
		for _, s := range x.stretches {
			rate := weight * x.part * x.length[grade] * s.rate
			change(s.from, rate)
			change(s.until, -rate)
		}
		for _, cell := range x.cells {
			gains[cell.bin] += weight * cell.trains * logs[cell.grade].hitGain(cell.chance, x.part*c.rate[cell.grade])
			if !x.Chosen {
				hits[cell.bin][cell.grade] += weight * x.part * cell.trains
			}
		}
	}
	spare, harm, trains := c.sparedGains(), c.reach*e.shortHarm(c), 0.0
	for bin := range bins {
		trains += flow[bin]
		spared := trains
		for g := len(spare) - 1; g >= 0; g-- {
			spared = max(0, spared-hits[bin][g])
			gains[bin] += spared * spare[g]
		}
		gains[bin] -= harm * c.unmapped
	}
	return bestSpells(gains[:bins])
}

func (c *cause) sparedGains() (gains [grades]float64) {
	for g, q := range c.rate {
		gains[g] = sparedGain(q)
	}
	return gains
}

// fitRows works out a cause's gain, and which rows it affects.
func (e *evidence) fitRows(c *cause) {
	spare := c.sparedGains()
	var logs [grades]memo
	gains := c.debit
	for k, x := range c.crossings {
		_, spared := x.counts(c.clock)
		gain := c.hitGains(x, 1, &logs)
		for g := range grades {
			gain += x.part * spared[g] * spare[g]
		}
		gains[k], c.affects[k] = perhaps(x.chance, gain)
		e.work += 2 + len(x.cells)/2
	}
	if c.picks != All {
		e.fitPicks(c, gains)
	}
	c.estimated = e.shortHarm(c) * c.unmappedTrains()
	c.gain = -c.estimated
	for k, x := range c.crossings {
		c.gain += gains[k]
		c.debit[k] = gains[k] - c.hitGains(x, c.affects[k], &logs)
	}
}
