package route

import (
	"slices"

	"dropsight/internal/topology"
)

const (
	// mostCached bounds the links of all priors. A fleet of 4,000 hosts has about 12 million.
	mostCached = 16 << 20
	// mostReweighed changes of weights are checked against a prior. After more, all priors are worked out anew.
	mostReweighed = 256
)

// priors are the ways of trains that were not traced, as far as they have been needed.
type priors struct {
	byRacks map[[2]int32]*Way // of any version
	links   int               // of all those
	// reweighed has the link that each of the latest versions has changed. Nothing else has changed since the oldest way.
	reweighed []topology.LinkID
}

// Prior returns the way of a train that was not traced, or nil if no path joins the racks.
func (f *Fabric) Prior(from, to int32) *Way {
	p, racks := &f.priors, [2]int32{from, to}
	w, known := p.byRacks[racks]
	switch {
	case !known:
		if p.links > mostCached || p.byRacks == nil {
			*p = priors{byRacks: map[[2]int32]*Way{}}
		}
		if w = f.walk(from, to, nil); w != nil {
			p.links += len(w.Links)
		}
	case w == nil || w.Version == f.version:
		return w
	case slices.ContainsFunc(p.reweighed[len(p.reweighed)-(f.version-w.Version):], w.has):
		w = f.walk(from, to, nil)
	default: // A prior has every link whose weight bears on it, even one that is out of use.
		w = new(*w)
		w.Version = f.version
	}
	p.byRacks[racks] = w
	return w
}

func (w *Way) has(l topology.LinkID) bool { return w.P(l) > 0 }
