package plan

import "math"

const (
	// apartShare of the target must cross a port and avoid its neighbour. Evidence against
	// either is otherwise the same. Half is what three equal pods give for free.
	apartShare = 0.5

	// The solver aims this far inside each bound, so that stopping short of the optimum breaks none.
	margin = 0.005

	// Visits reach a port at uneven times, so what it gets in a minute scatters by about 0.5%.
	// With this much over the target, the unluckiest of thousands still gets the target.
	headroom = 1.02

	// How hard each kind of bound may pull. Where they conflict, the cap wins, then a port's load.
	capPull, loadPull, rivalPull, insidePull = math.MaxFloat64, 60, 30, 12

	maxRounds = 40
)

func (p *Plan) newSolver() *solver {
	// The solver spreads traffic in proportion to this wherever it has the choice: evenly over pairs of hosts.
	even, pairs := make([]float64, len(p.flows)), 0.0
	for _, f := range p.flows {
		pairs += f.rackPairs * f.hostPairs
	}
	sent, received := map[*cohort][]term{}, map[*cohort][]term{}
	for i, f := range p.flows {
		even[i] = p.Target * float64(len(p.groupOf)) * f.rackPairs * f.hostPairs / pairs
		sent[f.from] = append(sent[f.from], term{int32(i), 1})
		received[f.to] = append(received[f.to], term{int32(i), 1})
	}
	s := newSolver(even)
	for _, co := range p.cohorts {
		s.atMost(sent[co], p.limit(co), capPull)
		s.atMost(received[co], p.limit(co), capPull)
	}
	p.tellRacksApart(s)
	return s
}

// tellRacksApart gives traffic within each rack to a fleet of two. All the rest crosses both of their switches, and cannot show which is at fault.
func (p *Plan) tellRacksApart(s *solver) {
	cells := 0
	for _, c := range p.cells {
		if c.class != nil {
			cells++
		}
	}
	for i, f := range p.flows {
		if cells == 2 && p.members[f.src].rack.group.cell == p.members[f.dst].rack.group.cell {
			s.atLeast([]term{{int32(i), 1}}, p.Target*f.rackPairs, insidePull)
		}
	}
}

// limit is the most probes/s that a whole cohort may send, and receive.
func (p *Plan) limit(co *cohort) float64 {
	return (1 - margin) * co.cap * float64(co.fewest*len(co.groups))
}

// demand asks for need, or for what the cap allows if one cohort sends or receives it all.
// Asking for more would give the same rates, but only after a long tug of war.
func (p *Plan) demand(s *solver, terms []term, need, pull float64) {
	from, to := p.flows[terms[0].variable].from, p.flows[terms[0].variable].to
	heaviest := 0.0
	for _, t := range terms {
		heaviest = max(heaviest, t.weight)
		if p.flows[t.variable].from != from {
			from = nil
		}
		if p.flows[t.variable].to != to {
			to = nil
		}
	}
	need *= 1 + margin
	for _, co := range [2]*cohort{from, to} {
		if co != nil {
			need = min(need, (1-margin)*heaviest*p.limit(co))
		}
	}
	s.atLeast(terms, need, pull)
}

// solve sets the flows' rates. Ports have far more demands than ever bind, so each joins only once it is unmet.
func (p *Plan) solve(s *solver, ports []*port) {
	for i, f := range p.flows {
		s.least[i] = f.least
	}
	for round := range maxRounds {
		s.run()
		for i := range p.flows {
			p.flows[i].rate = significant(s.value(i))
		}
		known := len(s.demands)
		for _, pt := range ports {
			// Host links go first, since what they need fills most other ports.
			if (pt.hostLink || round > 0) && round < maxRounds-1 {
				p.addUnmet(s, pt)
			}
		}
		if round > 0 && len(s.demands) == known {
			break
		}
	}
	send, receive := p.addUp(func(f *flow) float64 { return f.rate })
	for _, co := range p.cohorts {
		co.send, co.receive = send[co], receive[co]
	}
}

// significant rounds to five digits, which hides the last bits in which processors may differ.
func significant(x float64) float64 {
	if x <= 0 {
		return 0
	}
	decimals := 4 - int(math.Floor(math.Log10(x)))
	if decimals <= 0 {
		return math.Round(x/math.Pow10(-decimals)) * math.Pow10(-decimals)
	}
	return math.Round(x*math.Pow10(decimals)) / math.Pow10(decimals)
}

// addUnmet adds the port's load as a demand if it falls short, or else the demands to avoid rivals that do.
func (p *Plan) addUnmet(s *solver, pt *port) {
	load := pt.load(p.flows)
	if load < headroom*p.Target && !pt.demanded {
		pt.demanded = true
		p.demand(s, pt.avoiding(noRival), headroom*p.Target, loadPull)
		return
	}
	// Only the worst: meeting that one mostly meets the others.
	worst, worstLack, worstNeed := noRival, 0.0, 0.0
	for r, overlap := range pt.overlaps(p.flows) {
		need := apartShare * min(load, p.Target)
		if pt.rivals[r].host && !pt.hostLink && load >= p.Target {
			need = p.Target // the port stays watched when that host is gone
		}
		lack := need - (load - overlap)
		if lack > worstLack && !pt.rivals[r].demanded {
			if len(pt.avoiding(r)) == 0 {
				pt.rivals[r].demanded = true
				continue
			}
			worst, worstLack, worstNeed = r, lack, need
		}
	}
	if worst != noRival {
		pt.rivals[worst].demanded = true
		p.demand(s, pt.avoiding(worst), worstNeed, rivalPull)
	}
}

// avoiding returns the port's load without what crosses one of the devices that rival r stands for, if any.
func (pt *port) avoiding(r int) []term {
	var terms []term
	for _, fd := range pt.feeds {
		part := 1.0
		for _, met := range fd.rivals {
			if int(met) == r {
				part -= 1 / pt.rivals[r].images
			}
		}
		switch last, weight := len(terms)-1, part*float64(fd.share); {
		case part < 1e-9:
		case last >= 0 && terms[last].variable == fd.flow:
			terms[last].weight += weight
		default:
			terms = append(terms, term{fd.flow, weight})
		}
	}
	return terms
}
