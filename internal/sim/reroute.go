package sim

import (
	"slices"
	"time"

	"dropsight/internal/topology"
)

// Reroute moves routes before a campaign's first fault, without loss, and puts the faults where they moved.
type Reroute struct {
	Cables    int // uplinks, each of another switch
	Tier      int // of those switches
	Resilient bool
	// Back has the cables down from the start and come back, and the faults are on them.
	// Otherwise they go down, and the faults are on their siblings.
	Back bool
	Lead time.Duration // from the change to the first fault
}

// schedule returns the links that may have faults.
func (r Reroute) schedule(f *Fleet) (links []topology.LinkID) {
	t := f.cfg.Topology
	if r.Cables == 0 {
		for l := range t.Links {
			links = append(links, topology.LinkID(l))
		}
		return links
	}
	left := r.Cables
	for _, d := range f.random.Perm(len(t.Devices)) {
		if t.Devices[d].Host || t.Devices[d].Tier != r.Tier || left == 0 {
			continue
		}
		left--
		up := slices.DeleteFunc(slices.Clone(t.Devices[d].Out), func(l topology.LinkID) bool { return t.Devices[t.Links[l].To].Tier < r.Tier })
		i := f.random.IntN(len(up))
		cable := up[i]
		if up = slices.Delete(up, i, i+1); r.Back {
			up = []topology.LinkID{cable}
			f.network.setWithdrawn(cable, true, r.Resilient)
		}
		f.At(warmUp, func() { f.network.setWithdrawn(cable, !r.Back, r.Resilient) })
		for _, l := range up {
			links = append(links, l, t.Links[l].Reverse)
		}
	}
	return links
}
