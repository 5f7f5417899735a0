// Package deduce says where five-tuples die, given which of them get through and which switches answer their traces.
// It is a pure function, and needs no rates: a total loss takes every train of a five-tuple, or none.
//
// A lost five-tuple died beyond the last switch that answered for it. A delivered one shows that every site on its path
// spares the likes of it. The fewest faults that fit both are the explanation, and any others that fit nearly as well are rivals.
// How many five-tuples are lost is no evidence: that depends on the links' weights, which are wrong whenever routes have moved.
// Only a pair of hosts that loses all of them rules out the sites on a small part of its paths.
package deduce

import (
	"cmp"
	"math"
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A Row is what is known of one five-tuple.
type Row struct {
	Route route.Route // as its answers show it
	Lost  bool
	// Round is the one in which it was delivered, or the first that it was lost throughout. It has been lost ever since.
	Round int

	Reached int                 // as in route.Trace
	Mum     []topology.DeviceID // switches that did not answer for it, but did for the asker's next five-tuple
	// Surveyed is its way in an earlier survey, or nil. Stale is the chance that it has moved since.
	Surveyed *route.Way
	Stale    float64
	// Reported says that it was chosen because it was lost, so it does not show how many are.
	Reported bool
	// Picked says that its pair of hosts loses everything while rack-mates do not, which no link on a part of their paths can cause.
	Picked bool
}

// A Grain is what a fault tells apart. It takes all or none of the five-tuples that are alike in that.
type Grain uint8

// The grains.
const (
	All Grain = iota
	Family
	ToRack
	FromRack
	ToEnd
	Pair
	Tuple
)

// A Group is the five-tuples that are alike at some grain.
type Group [2]int32

// Of returns the group of a route's five-tuples. Grain Tuple has none.
func (g Grain) Of(f *route.Fabric, r route.Route) Group {
	switch g {
	case Family:
		return Group{int32(f.Ends[r.Dst].Addr.BitLen())}
	case ToRack:
		return Group{r.Way.To}
	case FromRack:
		return Group{r.Way.From}
	case ToEnd:
		return Group{int32(r.Dst)}
	case Pair:
		return Group{int32(r.Src), int32(r.Dst)}
	}
	return Group{}
}

// A Cause is a site, and a way for it to lose five-tuples.
type Cause struct {
	Site  route.Site // without a scope
	Grain Grain
	// Answers says of a switch that it discards packets after looking at their TTL, as a filter may. A missing route comes first.
	Answers bool
}

// A Prior is what is believed of causes apart from the rows.
type Prior struct {
	Known    []Cause // to be on, so they cost less
	Unlikely []Cause // they cost as much more
}

// A Fault is a cause in the explanation.
type Fault struct {
	Cause
	// Rows are the lost ones that it accounts for far better than any other fault does.
	Rows []int
	// Rivals are the causes elsewhere that could take its place.
	Rivals []Cause
}

// Odds and costs are natural logs.
const (
	// An explanation must beat each other by margin.
	margin = 8
	// unexplained is the chance that a five-tuple stays lost for no reason, and spared that one gets through a fault.
	unexplained, spared = 2e-5, 1e-4
	// unanswered is the chance that a switch which is Mum had the probe.
	unanswered = 0.05
	// A delivered row speaks only for the sites that it is likely to have crossed.
	likely = 0.75
	// A link that carries under leastShare of a row's like fits less, as it may be out of use. Under leastFit it is left out.
	leastShare, leastFit = 1.0 / 64, 1e-3
	// A pair of hosts is cut off if cutFrom of its drawn rows are lost, and none is delivered. A site on under mostPaths of its paths then fits by partFit.
	cutFrom, mostPaths, partFit = 8, 0.4, 0.05
	// A fault that picks five-tuples fits any outcome, but none as well as one that had to be.
	tupleTakes, tupleSpares = 0.9, 0.8
	// A row is a fault's own if that fits it surely times better than any other does.
	surely = 3
	// A row that no fault fits better than badFit is a stray.
	badFit = 0.1
	// slight is a gain that is only rounding.
	slight = 0.01
	// A fault that began after the first round costs lateStart more, and a known one continued less.
	lateStart, continued = 2, 11.5
	// A switch that picks pairs of hosts forwards the others. It costs unseen more if none was traced through it.
	unseen = 10
	// A pair that was chosen because it was harmed costs only reportedCost.
	reportedCost = 0.5
	mostFaults   = 12
	// Of the causes that could replace a fault, so many are tried together with further faults.
	mostTried = 3
)

// groupCosts are for each group that a fault takes.
var groupCosts = [Tuple]float64{Family: 1, ToRack: 3, FromRack: 3, ToEnd: 2, Pair: 2}

// Explain returns the faults that best explain the rows, and the lost rows that those fit badly, or that may yet show another.
func Explain(f *route.Fabric, rows []Row, prior Prior) (faults []Fault, strays []int) {
	s := newSearch(f, rows, prior)
	best := s.complete(nil, nil)
	for i, tries := 0, 0; i < len(best) && tries < 2*mostFaults; i, tries = i+1, tries+1 {
		others, _ := s.alternatives(best, i)
		if len(others) > 0 && s.score(others[0]) > s.score(best)+slight {
			best, i = others[0], -1
		}
	}
	for row, odds := range s.odds(best) {
		if rows[row].Lost && odds < math.Log(badFit) {
			strays = append(strays, row)
		}
	}
	for i, c := range best {
		fault := Fault{Cause: c.Cause}
		others := s.odds(without(best, i))
		for _, t := range c.takes {
			if t.odds > others[t.row]+math.Log(surely) && t.odds >= math.Log(badFit) {
				fault.Rows = append(fault.Rows, int(t.row))
			}
		}
		slices.Sort(fault.Rows)
		explanations, rivals := s.alternatives(best, i)
		for _, other := range explanations {
			if s.score(other) <= s.score(best)-margin {
				continue
			}
			for _, d := range other {
				if !slices.Contains(rivals, d.Cause) && !slices.ContainsFunc(best, func(b *fit) bool { return b.Cause == d.Cause }) {
					rivals = append(rivals, d.Cause)
				}
			}
		}
		if fault.Rivals = rivals; c.gain >= margin && len(fault.Rows) > 0 {
			faults = append(faults, fault)
		} else {
			strays = append(strays, fault.Rows...)
		}
	}
	return faults, strays
}

// complete adds faults to an explanation while they gain, but none in the place of a banned one. It then drops those that are not needed,
// and fits each again beside the others, since the first was chosen for rows that turn out to be theirs.
func (s *search) complete(faults []*fit, banned *fit) []*fit {
	for len(faults) < mostFaults {
		fits, _ := s.fits(s.candidates, faults, banned, 1, math.Inf(1))
		if len(fits) == 0 {
			break
		}
		faults = append(slices.Clip(faults), s.detail(fits[0], faults))
	}
	for i := 0; i < len(faults); i++ {
		if rest := without(faults, i); s.score(rest) >= s.score(faults) {
			faults, i = rest, i-1
		}
	}
	for i := 0; i < len(faults) && len(faults) > 1; i++ {
		rest := without(faults, i)
		if fits, _ := s.fits(s.bySite[faults[i].Site], rest, nil, 1, math.Inf(1)); len(fits) > 0 {
			faults = slices.Insert(rest, i, s.detail(fits[0], rest))
		}
	}
	return faults
}

// alternatives returns explanations without the i-th fault, the best first, and every cause that could replace it by itself.
func (s *search) alternatives(faults []*fit, i int) (others [][]*fit, rivals []Cause) {
	rest := without(faults, i)
	faults[i].gain = s.score(faults) - s.score(rest)
	best, all := s.fits(s.candidates, rest, faults[i], mostTried, faults[i].gain-margin)
	for _, c := range all {
		if !slices.Contains(rivals, c.Cause) {
			rivals = append(rivals, c.Cause)
		}
	}
	// Two plain faults may be the truth, although each alone explains less than some far-fetched one.
	plain, _ := s.fits(s.plain, rest, faults[i], mostTried, math.Inf(1))
	for _, c := range plain {
		if !slices.ContainsFunc(best, func(b *fit) bool { return b.Cause == c.Cause }) {
			best = append(best, c)
		}
	}
	for _, c := range best {
		others = append(others, s.complete(append(slices.Clip(rest), s.detail(c, rest)), faults[i]))
	}
	slices.SortStableFunc(others, func(a, b []*fit) int { return cmp.Compare(s.score(b), s.score(a)) })
	return others, rivals
}

func without(faults []*fit, i int) []*fit { return slices.Concat(faults[:i], faults[i+1:]) }
