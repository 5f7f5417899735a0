package place

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// NoDevice stands where a fault has no switch or no victim.
const NoDevice topology.DeviceID = -1

// Picks says which of the traffic at its place a fault harms.
type Picks uint8

// What a fault may pick.
const (
	All          Picks = iota
	Pairs              // some pairs of addresses, on all of their five-tuples
	Tuples             // some five-tuples
	Destinations       // all that is for one host or one rack: a black hole
)

// Fault is one cause of harm, with every place where the rows allow it to be.
type Fault struct {
	Kind api.Kind // Loss, Corruption or Delay
	// Whole says that most of its hits lost their whole train.
	Whole bool

	// Links are sorted. They are the union over all explanations that the rows do not exclude, so one link alone is
	// a name. A switch adds those of its links that the hits crossed.
	Links []topology.LinkID
	// Device is the switch that all of those explanations blame as a whole, or else NoDevice.
	Device topology.DeviceID
	// Cable says that Links are the two directions of one cable, and that both do harm.
	Cable bool
	// Site is that of the best explanation. It is where to look again, and no claim.
	Site Site
	// Picks is of the best explanation. For is the host or the rack's switch that Destinations means, or else NoDevice.
	Picks Picks
	For   topology.DeviceID

	// During reaches from its first hit to its last, in the time that was weighed.
	During interval.Interval
	// Rate is the chance that it harms a train which it picks. Trains and Probes are how many such crossed it.
	Rate, Trains, Probes float64
	// Hits are those of which it is the likeliest cause, oldest first.
	Hits []*row.Hit

	// Odds is the logarithm of the odds that there is a fault at all.
	Odds float64
	// Real says that those are enough to publish it. Otherwise it may be chance, one burst, or a few wrong paths.
	Real bool
	// Traced says that it would be real without the rows that are near a route change.
	Traced bool
	// Rivals are the nearest links that were excluded, nearest first.
	Rivals []Rival
	// Sharp says that no row tells its Links apart. Final says that it is sharp, or that no more evidence will come.
	Sharp, Final bool
	// Confirmed says that trains sent after the place was named were harmed as it predicts.
	Confirmed bool

	topology *topology.Topology
	weighed  api.Instant // no train after this had a part in its place
	rate     [grades]float64
	spared   map[api.Tuple]bool // the pairs or five-tuples that may cross its site, and were seen to come to no harm
}

// Chance returns the chance that the fault, while it is on, does harm like the hit's to such a train.
// A train that may have met it is taken to have: its hit is then no evidence of another fault.
func (f *Fault) Chance(h *row.Hit) float64 {
	if h.Kind != f.Kind || f.topology == nil {
		return 0
	}
	part := f.Site.Chance(f.topology, &h.Path, h.Dst)
	if part == 0 || f.spared[f.unit(h.Tuple)] {
		return 0
	}
	if !h.Path.Sprayed {
		part = 1
	}
	g := GradeOf(h)
	if g == One {
		return part * f.rate[g]
	}
	// What often does harm of one grade sometimes does worse, even if that has not been seen yet.
	return part * max(f.rate[g], f.rate[g-1]*f.rate[g-1]/10)
}

// Join adds the harm of another fault at the same site.
func (f *Fault) Join(o *Fault) {
	for g, q := range o.rate {
		f.rate[g] += (1 - f.rate[g]) * q
	}
}

func (f *Fault) unit(t api.Tuple) api.Tuple {
	if f.Picks == Pairs {
		return pairOf(t)
	}
	return t
}

// Rival is a link that some of a fault's hits crossed, and that the rows exclude.
type Rival struct {
	Link     topology.LinkID
	Explains int     // how many of the hits
	Behind   float64 // the logarithm of the odds against it
}
