package route

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// weighing is what follows from the links' weights.
type weighing struct {
	version int
	unused  int // links
	// open holds, by rack and then by Fabric.index, 1 for a switch that has a way to the rack, -1 for one that has none, and 0 until known.
	open  [][]int8
	sides map[Site][2][]bool // see sidesOf
}

// Weight returns a link's part of its ECMP group, where 1 is an even part and 0 is none.
func (f *Fabric) Weight(l topology.LinkID) float32 { return f.weights[l] }

// SetWeight changes the routes that are worked out from now on.
func (f *Fabric) SetWeight(l topology.LinkID, weight float32) {
	if f.weights[l] == 0 {
		f.unused--
	}
	if f.weights[l] = weight; weight == 0 {
		f.unused++
	}
	if f.priors.reweighed = append(f.priors.reweighed, l); len(f.priors.reweighed) > mostReweighed {
		f.priors = priors{}
	}
	f.nextVersion()
}

// forgetPriors follows any change of the routes but that of a weight.
func (f *Fabric) forgetPriors() {
	f.priors, f.sides = priors{}, nil
	f.nextVersion()
}

func (f *Fabric) nextVersion() {
	f.open = make([][]int8, len(f.Racks))
	f.version++
}

// Version changes whenever routes would come out differently.
func (f *Fabric) Version() int { return f.version }

// InUse reports whether traffic for a rack takes a link that leads there. Routing avoids a link
// that is out of use, and every switch that has no other way on.
func (f *Fabric) InUse(l topology.LinkID, rack int32) bool {
	return f.weights[l] != 0 && (f.unused == 0 || f.isOpen(f.joins[l][1], rack))
}

// isOpen reports whether a switch has a way to a rack over links that are in use.
func (f *Fabric) isOpen(to topology.DeviceID, rack int32) bool {
	if f.open[rack] == nil {
		f.open[rack] = make([]int8, len(f.Switches))
	}
	open := &f.open[rack][f.index[to]]
	if *open == 0 {
		if *open = -1; f.Left(to, rack) == 0 || slices.ContainsFunc(f.Next(to, rack), func(l topology.LinkID) bool { return f.InUse(l, rack) }) {
			*open = 1
		}
	}
	return *open > 0
}

// Share returns a link's weight for the traffic to a rack. One that is out of use keeps a little, since it may have come back.
func (f *Fabric) Share(l topology.LinkID, rack int32) float64 {
	if f.InUse(l, rack) {
		return float64(f.weights[l])
	}
	return LeastWeight
}

// Reweigh returns a route as the fabric's weights give it now. path is the trace that it was laid by, if any.
// Routes and exposure must go by the same weights, or hits that were not traced would favour one sibling.
func (f *Fabric) Reweigh(r Route, tuple api.Tuple, path *api.Path) Route {
	if !r.Traced() {
		path = nil
	} else if len(r.Way.Links) < r.Way.Switches { // the weights have no say in it
		r.Prior = f.Prior(r.Way.From, r.Way.To)
		return r
	}
	t, _ := f.Trace(tuple, path)
	return t.Route
}
