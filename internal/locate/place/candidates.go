package place

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// harm is the hits on one row that some cause has to explain.
type harm struct {
	*sample
	hits float64
}

// harmOf returns the hits that one of the assumed causes accounts for.
func harmOf(c *cause) (all []harm) {
	for k, x := range c.crossings {
		hits := 0.0
		for i := range x.cells {
			cell := &x.cells[i]
			own := c.affects[k] * c.chanceIn(x, cell) * (1 - cell.expected)
			hits += cell.trains * own / cell.chance
		}
		if hits > 0.3 && !x.Question {
			all = append(all, harm{x.sample, hits})
		}
	}
	return all
}

// calm reports whether a sample shows that a large switch is not behind a link's harm: far fewer of its other
// rows are harmed than would be at that rate. It saves reading the rest.
func (e *evidence) calm(s Site, c *cause) bool {
	const enough = 40 // rows that would be harmed
	links := s.Links(e.Topology)
	if s.Shape != Switch || c.inSwitch() || c.picks != All || len(links) < manyPorts || len(c.crossings) < manyPairs {
		return false
	}
	grade, due, harmed := c.grade(), 0.0, 0.0
	const stride = 257 // a prime, so that the sample has ports of every kind
	for i := 0; i < len(links) && (due < enough || i < 4); i++ {
		for _, x := range e.trafficAt(Site{Link: links[i*stride%len(links)]}).crossings {
			explained := slices.ContainsFunc(x.cells, func(cell cell) bool { return cell.expected > c.rate[grade] })
			if x.Chosen || x.Question || explained || c.Chance(e.Topology, &x.Path, x.Dst) > 0 {
				continue
			}
			hits, spared := x.counts(c.clock)
			due += x.chance * x.part * (1 - math.Pow(1-c.rate[grade], hits[grade]+spared[grade]))
			harmed += min(hits[grade], 1)
		}
	}
	return due >= enough && harmed < due/5
}

// candidate is a site with the shares of some harm that may have crossed it, and that are expected to have.
type candidate struct {
	Site
	possible, likely float64
	last             *sample
}

// candidates returns the sites that some harm may have crossed, the likeliest first.
func (e *evidence) candidates(all []harm, whole bool) (found []candidate) {
	total := 0.0
	for _, h := range all {
		total += h.weight()
	}
	index := map[Site]int{}
	for _, h := range all {
		share := h.weight() / total
		sitesOf(e.Topology, h.Row, whole, func(s Site, chance float64) {
			i, known := index[s]
			if !known {
				i = len(found)
				index[s], found = i, append(found, candidate{Site: s})
			}
			c := &found[i]
			c.likely += share * chance
			if c.last != h.sample {
				c.possible, c.last = c.possible+share, h.sample
			}
			e.work++
		})
	}
	slices.SortStableFunc(found, func(a, b candidate) int { return cmp.Compare(b.likely, a.likely) })
	return found
}

// weight keeps a few rows with many trains from hiding where the others went, and untraced rows too.
func (h harm) weight() float64 {
	if len(h.Path.Possible) > 2*len(h.Path.Certain)+4 {
		return 0.1
	}
	return min(h.hits, 2)
}

// shortlist keeps the candidates that may have done at least a share of the harm, and so many others of each shape.
func shortlist(all []candidate, share float64, others [Hole + 1]int) (kept []candidate) {
	for _, c := range all {
		if c.possible < share {
			if others[c.Shape] == 0 || c.possible < 0.15 {
				continue
			}
			others[c.Shape]--
		}
		kept = append(kept, c)
	}
	return kept
}

// covered returns the share of some harm that may have crossed a site.
func (e *evidence) covered(all []harm, s Site) float64 {
	crossed, total := 0.0, 1e-9
	for _, h := range all {
		total += h.weight()
		if s.Chance(e.Topology, &h.Path, h.Dst) > 0 {
			crossed += h.weight()
		}
	}
	return crossed / total
}

// possible reports whether a cause can be. A dead cable loses whole trains, and a black hole loses all of them,
// for as long as a route is wrong.
func (e *evidence) possible(c *cause) bool {
	switch {
	case c.on == 0 || c.picks != All && c.share > mostPicked:
		return false
	case c.Shape == Cable:
		return c.whole()
	case c.Shape == Hole:
		return c.whole() && through(c, c.clock) < max(c.hits, 10) && !e.brief(c)
	}
	return true
}

// brief reports whether a cause's spells are short, and trains were seen to get through after one.
func (e *evidence) brief(c *cause) bool {
	const shortestRoute = 600 * time.Millisecond
	if e.instant(int(c.passed[bins])).Sub(e.During.From) >= shortestRoute*time.Duration(c.on.spells()) {
		return false
	}
	first, _ := c.on.bounds()
	return through(c, clockOf(^c.on>>first<<first)) >= max(c.hits, 10)
}

// through counts the trains that were seen to get across a cause's site in some time.
func through(c *cause, during *clock) (trains float64) {
	for _, x := range c.crossings {
		_, spared := x.counts(during)
		trains += math.Floor(x.chance) * x.part * spared[Whole]
	}
	return trains
}
