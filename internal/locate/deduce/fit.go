package deduce

import (
	"cmp"
	"math"
	"slices"

	"dropsight/internal/locate/route"
)

type search struct {
	rows       []Row
	groups     [Tuple][]int32 // by grain and row: a number for its group
	reported   []bool         // by pair: it was chosen because it was harmed, so it costs little to suppose that it is
	candidates []*fit         // as weighed alone, the best first. Beside other faults they gain less
	plain      []*fit         // some of those
	bySite     map[route.Site][]*fit
	sums       []float64 // by group; zero between uses
}

// A fit is a cause, with the time and the groups that suit it best.
type fit struct {
	Cause
	*terms
	cost  float64
	plain bool    // it is known, or takes all and nothing speaks against it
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

func newSearch(f *route.Fabric, rows []Row, prior Prior) *search {
	s := &search{rows: rows, bySite: map[route.Site][]*fit{}, sums: make([]float64, len(rows)), reported: make([]bool, len(rows))}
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
		whole := spot.terms(rows, 1, spared)
		for _, way := range failures(f, spot, prior.Unlikely) {
			c := fit{Cause: Cause{spot.Site, way.grain, spot.Answers}, terms: whole, cost: way.cost}
			switch way.grain {
			case All:
				c.terms = spot.termsOfAll(f, rows, whole)
			case Tuple:
				c.terms = spot.terms(rows, tupleTakes, tupleSpares)
			}
			if slices.Contains(prior.Unlikely, c.Cause) {
				c.cost += continued
			} else if slices.Contains(prior.Known, c.Cause) {
				c.cost -= continued
			}
			if s.weigh(&c, odds); c.gain > 0 {
				c.plain = c.cost < way.cost || c.Grain == All && s.detail(new(c), nil).price < c.cost+margin/2
				s.candidates = append(s.candidates, &c)
			}
		}
	}
	slices.SortStableFunc(s.candidates, byGain)
	for _, c := range s.candidates {
		s.bySite[c.Site] = append(s.bySite[c.Site], c)
	}
	s.plain = slices.DeleteFunc(slices.Clone(s.candidates), func(c *fit) bool { return !c.plain })
	return s
}

func byGain(a, b *fit) int { return cmp.Compare(b.gain, a.gain) }

// odds returns how well each row fits the fault that suits it best.
func (s *search) odds(faults []*fit) []float64 {
	odds := slices.Repeat([]float64{math.Log(unexplained)}, len(s.rows))
	for _, f := range faults {
		for _, t := range f.takes {
			odds[t.row] = max(odds[t.row], t.odds)
		}
	}
	return odds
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

// fits returns the best of some candidates beside some faults, one for each of the n best sites, and all that gain more than enough.
// It leaves out the site of a banned one.
func (s *search) fits(among, faults []*fit, banned *fit, n int, enough float64) (best, all []*fit) {
	odds := s.odds(faults)
	least := min(enough, 0)
	for _, candidate := range among {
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
