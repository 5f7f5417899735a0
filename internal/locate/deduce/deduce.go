// Package deduce says where five-tuples die, given which of them get through and which switches answer their traces.
// It is a pure function, and needs no rates: a total loss takes every train of a five-tuple, or none.
//
// A lost five-tuple died beyond the last switch that answered for it. A delivered one shows that every site on its path
// spares the likes of it. The fewest faults that fit both are the explanation, and any others that fit nearly as well are rivals.
// Where a trace leaves the path open, each link counts by its chance.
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
	// Surveyed is its way in an earlier survey, or nil.
	Surveyed *route.Way
	// Reported says that it was chosen because it was lost, so it does not show how many are.
	Reported bool
}

// A Grain is what a fault tells apart. It takes all or none of the five-tuples that are alike in that.
type Grain uint8

// The grains.
const (
	All Grain = iota
	Family
	ToRack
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

// A Fault is a cause in the explanation.
type Fault struct {
	Cause
	// Rows are the lost ones that it accounts for better than any other fault does.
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
	// unanswered is the chance that a switch which is Mum had the probe, and stale that a survey no longer holds.
	unanswered, stale = 0.05, 0.2
	// A reported row is not put down to a site just because that carries under leastShare of its like.
	leastShare = 1.0 / 64
	// A site is tried only if some lost row got to it with leastChance.
	leastChance = 1.0 / 100
	// Faults that each have leastPart of its paths may have them all between them.
	leastPart = 1.0 / 8
	// A fault that picks five-tuples takes tupleShare of them.
	tupleShare = 0.2
	// A fault that began after the first round costs lateStart more.
	lateStart = 2
	// A known fault costs continued less, and a site that carries more or less than its weight says costs skewed more.
	continued, skewed = 9, 1
	// A switch that picks pairs of hosts forwards the others. It costs unseen more if none was traced through it.
	unseen     = 10
	mostFaults = 12
	// Of the causes that could replace a fault, so many are tried together with further faults.
	mostTried = 3
)

// groupCosts are for each group that a fault takes.
var groupCosts = [Tuple]float64{Family: 1, ToRack: 3, ToEnd: 2, Pair: 2}

const reportedCost = 0.5

// skews are how much more a site may carry than its weight says, as when a sibling has been withdrawn.
var skews = [...]float64{1, 0.4, 2, 4}

// Explain returns the faults that best explain the rows. Causes that are known to be on cost less.
func Explain(f *route.Fabric, rows []Row, known []Cause) (faults []Fault) {
	s := newSearch(f, rows, known)
	best := s.complete(nil, nil)
	for i, tries := 0, 0; i < len(best) && tries < 2*mostFaults; i, tries = i+1, tries+1 {
		others, _ := s.alternatives(best, i)
		if len(others) > 0 && s.score(others[0]) > s.score(best)+0.01 {
			best, i = others[0], -1
		}
	}
	odds := s.odds(best)
	for i, c := range best {
		fault := Fault{Cause: c.Cause}
		for _, t := range c.takes {
			if t.odds == odds[t.row] {
				fault.Rows = append(fault.Rows, int(t.row))
			}
		}
		slices.Sort(fault.Rows)
		others, rivals := s.alternatives(best, i)
		for _, other := range others {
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
		}
	}
	return faults
}

// complete adds faults to an explanation while they gain, but none in the place of a banned one. It then drops those that are not needed.
func (s *search) complete(faults []*fit, banned *fit) []*fit {
	for len(faults) < mostFaults {
		fits, _ := s.fits(faults, banned, 1, math.Inf(1))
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
	return faults
}

// alternatives returns explanations without the i-th fault, the best first, and every cause that could replace it by itself.
func (s *search) alternatives(faults []*fit, i int) (others [][]*fit, rivals []Cause) {
	rest := without(faults, i)
	faults[i].gain = s.score(faults) - s.score(rest)
	best, all := s.fits(rest, faults[i], mostTried, faults[i].gain-margin)
	for _, c := range all {
		if !slices.Contains(rivals, c.Cause) {
			rivals = append(rivals, c.Cause)
		}
	}
	for _, c := range best {
		others = append(others, s.complete(append(slices.Clip(rest), s.detail(c, rest)), faults[i]))
	}
	slices.SortStableFunc(others, func(a, b []*fit) int { return cmp.Compare(s.score(b), s.score(a)) })
	return others, rivals
}

func without(faults []*fit, i int) []*fit { return slices.Concat(faults[:i], faults[i+1:]) }
