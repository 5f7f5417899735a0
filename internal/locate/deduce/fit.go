package deduce

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

type search struct {
	fabric     *route.Fabric
	rows       []Row
	steps      [][]step       // by row, once needed
	groups     [Tuple][]int32 // by grain and row: a number for its group
	reported   []bool         // by pair: it was chosen because it was harmed, so it costs little to suppose that it is
	candidates []*fit         // as weighed alone, the best first. Beside other faults they gain less
	sums       []float64      // by group; zero between uses
}

// A fit is a cause, with the time and the groups that suit it best.
type fit struct {
	Cause
	*terms
	cost  float64
	since int     // the round from which it is on
	gain  float64 // over the other faults
	// Once it is in an explanation:
	takes []term  // the lost rows
	price float64 // its cost, with that of its groups and of the delivered rows
}

// A term is the log of the chance that a row fares as it did, if a cause takes its group.
type term struct {
	row  int32
	odds float64
}

type terms struct {
	all, lost []term // the latest round first
}

func newSearch(f *route.Fabric, rows []Row, known []Cause) *search {
	s := &search{fabric: f, rows: rows, steps: make([][]step, len(rows)), sums: make([]float64, len(rows)), reported: make([]bool, len(rows))}
	for g := range Tuple {
		numbers := map[Group]int32{}
		for i := range rows {
			group := g.Of(f, rows[i].Route)
			if _, known := numbers[group]; !known {
				numbers[group] = int32(len(numbers))
			}
			s.groups[g] = append(s.groups[g], numbers[group])
		}
	}
	for i := range rows {
		s.reported[s.groups[Pair][i]] = s.reported[s.groups[Pair][i]] || rows[i].Reported
	}
	odds := s.odds(nil)
	for _, spot := range spotsOf(f, rows) {
		ways := failures(f, spot)
		for k := 0; k < len(skews) && len(ways) > 0; k++ {
			whole := spot.terms(rows, skews[k], 1)
			ways = slices.DeleteFunc(ways, func(way failure) bool {
				c := fit{Cause: Cause{spot.Site, way.grain, spot.Answers}, terms: whole, cost: way.cost + skewed*float64(min(k, 1))}
				if way.grain == Tuple {
					c.terms = spot.terms(rows, 1, tupleShare)
				}
				if slices.Contains(known, c.Cause) {
					c.cost -= continued
				}
				if s.weigh(&c, odds); c.gain > 0 {
					s.candidates = append(s.candidates, &c)
				}
				return c.gain <= 0 || way.grain == Tuple
			})
		}
	}
	slices.SortStableFunc(s.candidates, byGain)
	return s
}

func byGain(a, b *fit) int { return cmp.Compare(b.gain, a.gain) }

// odds returns the log of the chance that the likeliest of some faults took each row. They do not add up, or a second fault
// on the same paths would gain by counts alone. But a row that they leave no way is sure to be lost.
func (s *search) odds(faults []*fit) []float64 {
	odds, takers := slices.Repeat([]float64{math.Log(unexplained)}, len(s.rows)), make([]uint32, len(s.rows))
	for i, f := range faults {
		for _, t := range f.takes {
			if odds[t.row] = max(odds[t.row], t.odds); f.Grain != Tuple && t.odds > math.Log(leastPart) {
				takers[t.row] |= 1 << i
			}
		}
	}
	for row, set := range takers {
		if bits.OnesCount32(set) > 1 && odds[row] < 0 && s.cutOff(row, faults, set) {
			odds[row] = 0
		}
	}
	return odds
}

// cutOff reports whether every path of a row crosses one of a set of the faults.
func (s *search) cutOff(row int, faults []*fit, set uint32) bool {
	f, r := s.fabric, s.rows[row].Route
	if s.steps[row] == nil {
		s.steps[row] = slices.DeleteFunc(stepsOf(f, r), func(x step) bool { return f.Weight(x.link) == 0 })
	}
	reached := []topology.DeviceID{f.Ends[r.Src].Host}
	for _, x := range s.steps[row] {
		link := &f.Links[x.link]
		open := slices.Contains(reached, link.From) && !slices.Contains(reached, link.To)
		for i, fault := range faults {
			open = open && (set&(1<<i) == 0 || !f.Has(fault.Site, x.link))
		}
		if open {
			reached = append(reached, link.To)
		}
	}
	return !slices.Contains(reached, f.Ends[r.Dst].Host)
}

// score returns the log-likelihood of an explanation, less its price.
func (s *search) score(faults []*fit) (score float64) {
	for i, odds := range s.odds(faults) {
		if s.rows[i].Lost {
			score += odds
		}
	}
	for _, c := range faults {
		score -= c.price
	}
	return score
}

// fits returns the best causes beside some faults, one for each of the n best sites, and all that gain more than enough.
// It leaves out the site of a banned one.
func (s *search) fits(faults []*fit, banned *fit, n int, enough float64) (best, all []*fit) {
	odds := s.odds(faults)
	least := min(enough, 0)
	for _, candidate := range s.candidates {
		if candidate.gain <= least {
			break
		}
		most := -candidate.cost
		for _, t := range candidate.lost {
			most += max(t.odds-odds[t.row], 0)
		}
		if most <= least || banned != nil && candidate.Site == banned.Site {
			continue
		}
		c := *candidate
		if s.weigh(&c, odds); c.gain <= least {
			continue
		}
		if c.gain > enough {
			all = append(all, new(c))
		}
		if i := slices.IndexFunc(best, func(b *fit) bool { return b.Site == c.Site }); i < 0 {
			best = append(best, new(c))
		} else if c.gain > best[i].gain {
			best[i] = new(c)
		}
		if slices.SortStableFunc(best, byGain); len(best) >= n {
			best, least = best[:n], min(enough, best[n-1].gain)
		}
	}
	slices.SortStableFunc(all, byGain)
	return best, all
}

// gainOf returns what a term says for its cause, beside faults with the given odds.
func (s *search) gainOf(t term, odds []float64) float64 {
	if s.rows[t.row].Lost {
		return max(t.odds-odds[t.row], 0)
	}
	return t.odds
}

// groupOf returns the number of a term's group, and the cost of taking that.
func (s *search) groupOf(c *fit, t term) (int32, float64) {
	if c.Grain == Tuple {
		return 0, 0
	}
	group := s.groups[c.Grain][t.row]
	if c.Grain == Pair && s.reported[group] {
		return group, reportedCost
	}
	return group, groupCosts[c.Grain]
}

// weigh finds the round from which a cause gains most.
func (s *search) weigh(c *fit, odds []float64) {
	total := -c.cost
	c.gain = math.Inf(-1)
	for i, t := range c.all {
		group, cost := s.groupOf(c, t)
		total -= max(s.sums[group]-cost, 0)
		s.sums[group] += s.gainOf(t, odds)
		total += max(s.sums[group]-cost, 0)
		gain, round := total, s.rows[t.row].Round
		if i+1 < len(c.all) {
			if gain -= lateStart; s.rows[c.all[i+1].row].Round == round {
				continue
			}
		}
		if gain > c.gain {
			c.gain, c.since = gain, round
		}
	}
	for _, t := range c.all {
		group, _ := s.groupOf(c, t)
		s.sums[group] = 0
	}
}

// detail works out what a cause that has been weighed beside some faults takes, and at what price.
func (s *search) detail(c *fit, beside []*fit) *fit {
	odds, terms := s.odds(beside), c.all
	c.takes, c.price = nil, c.cost
	if i := slices.IndexFunc(terms, func(t term) bool { return s.rows[t.row].Round < c.since }); i >= 0 {
		terms, c.price = terms[:i], c.price+lateStart
	}
	for _, t := range terms {
		group, _ := s.groupOf(c, t)
		s.sums[group] += s.gainOf(t, odds)
	}
	paid := map[int32]bool{}
	for _, t := range terms {
		group, cost := s.groupOf(c, t)
		if s.sums[group] <= cost {
			continue
		}
		if !paid[group] {
			paid[group], c.price = true, c.price+cost
		}
		if s.rows[t.row].Lost {
			c.takes = append(c.takes, t)
		} else {
			c.price -= t.odds
		}
	}
	clear(s.sums)
	return c
}
