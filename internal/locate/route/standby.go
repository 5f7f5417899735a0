package route

import (
	"iter"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A host may use only one of its two leaves, while spines send its traffic to both. The standby leaf then routes that to the
// active one: over a peer link, or else through a tunnel over a spine, which takes no TTL. Traces show it, since both leaves answer.

// handoverLasts is how many traces in a row must end at a standby leaf before it is taken to deliver.
const handoverLasts = 30

// A handover is how an end's traffic gets from its standby leaf to the active one.
type handover struct {
	standby int // indexes the rack's Switches
	links   []Crossing
	missed  int // traces that have ended at the standby, since one went on
}

// lastLeaves returns which of the receiver's two leaves a trace came to, or -1, and whether it went on to the other.
// The first may answer from an address that both have. It may be silent only if the rack is known to have a standby.
func (f *Fabric) lastLeaves(r Route, path *api.Path) (first int, onward bool) {
	rack, n := &f.Racks[r.Prior.To], r.Prior.Switches
	if len(rack.Switches) != 2 || f.slack(r.Prior, n) > 0 {
		return -1, false
	}
	leaf := func(hop int) int {
		if hop >= len(path.Hops) || !f.names(path.Hops[hop]) {
			return -1
		}
		return slices.Index(rack.Switches, f.Owners(path.Hops[hop])[0])
	}
	first, second := leaf(n-1), leaf(n)
	switch {
	case second >= 0 && first == 1-second,
		second >= 0 && !f.names(path.Hops[n-1]) && (path.Hops[n-1].IsValid() || slices.ContainsFunc(rack.Ends, f.hasStandby)):
		return 1 - second, true
	case path.Asked>>n != 0:
		return -1, false
	}
	return first, false
}

func (f *Fabric) hasStandby(end EndID) bool { return f.Ends[end].handover != nil }

// learnStandby reports whether a trace changes what is known of its receiver's standby leaf.
func (f *Fabric) learnStandby(t Trace) bool {
	e := &f.Ends[t.Dst]
	known := e.handover != nil && e.handover.standby == t.lastLeaf
	switch {
	case t.Conflict != nil:
	case t.handedOver && known:
		e.handover.missed = 0
	case t.handedOver:
		e.handover = &handover{standby: t.lastLeaf, links: f.toOtherLeaf(e.Rack, t.lastLeaf)}
		for _, c := range e.handover.links {
			if !slices.Contains(f.handedOver[c.Link], t.Dst) {
				f.handedOver[c.Link] = append(f.handedOver[c.Link], t.Dst)
			}
		}
		return true
	case known:
		if e.handover.missed++; e.handover.missed > handoverLasts {
			e.handover = nil
			return true
		}
	}
	return false
}

// toOtherLeaf returns the links of the shortest ways from one of a rack's two switches to the other.
func (f *Fabric) toOtherLeaf(rack int32, from int) (links []Crossing) {
	standby, active := f.Racks[rack].Switches[from], f.Racks[rack].Switches[1-from]
	var spread func(d topology.DeviceID, p float32)
	spread = func(d topology.DeviceID, p float32) {
		next := slices.DeleteFunc(slices.Clone(f.Trunks(d)), func(l topology.LinkID) bool {
			return f.Distance(f.Links[l].To, active) >= f.Distance(d, active)
		})
		for _, l := range next {
			share := p / float32(len(next))
			links = append(links, Crossing{Link: l, P: share})
			spread(f.Links[l].To, share)
		}
	}
	spread(standby, 1)
	return links
}

// HandedOver gives the ends whose standby leaves pass their traffic on over a link, each with that link's part of the end's traffic.
func (f *Fabric) HandedOver(l topology.LinkID) iter.Seq2[EndID, float32] {
	return func(yield func(EndID, float32) bool) {
		for _, end := range f.handedOver[l] {
			if !f.hasStandby(end) {
				continue
			}
			for _, c := range f.Ends[end].handover.links {
				if c.Link == l && !yield(end, c.P/2) {
					return
				}
			}
		}
	}
}

// ActiveLeg reports whether one of an end's links leads to its active leaf, beside a standby.
func (f *Fabric) ActiveLeg(end EndID, up topology.LinkID) bool {
	e := &f.Ends[end]
	return e.handover != nil && f.Links[up].To != f.Racks[e.Rack].Switches[e.handover.standby]
}

// pastStandby calls visit for the links by which a route may go on from its receiver's standby leaf to the active one.
func (f *Fabric) pastStandby(r Route, visit func(l topology.LinkID, p float32)) {
	if h := f.Ends[r.Dst].handover; h != nil && r.Way.Last[h.standby] > 0 {
		for _, c := range h.links {
			visit(c.Link, c.P*r.Way.Last[h.standby])
		}
	}
}
