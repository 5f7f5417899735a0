package plan

import (
	"slices"

	"dropsight/internal/topology"
)

// route describes the paths between two racks.
type route struct {
	hops    int     // switches on the way
	keyHops uint16  // as in api.Share
	paths   float64 // from the first switch to the last
	rarest  float64 // the share of five-tuples on the least likely one
}

// newRoute returns nil if there are no stages.
func newRoute(t *topology.Topology, stages [][]topology.Crossing) *route {
	if stages == nil {
		return nil
	}
	r := &route{hops: len(stages) - 1, keyHops: keyHops(t, stages), rarest: 1}
	type reach struct{ paths, rarest, share float64 }
	at := map[topology.DeviceID]reach{}
	for _, c := range stages[0] {
		to := t.Links[c.Link].To
		share := at[to].share + c.Share
		at[to] = reach{1, share, share}
	}
	for _, stage := range stages[1:max(1, r.hops)] {
		next := map[topology.DeviceID]reach{}
		for _, c := range stage {
			link := &t.Links[c.Link]
			from, to := at[link.From], next[link.To]
			if rarest := from.rarest * c.Share / from.share; to.paths == 0 || rarest < to.rarest {
				to.rarest = rarest
			}
			next[link.To] = reach{to.paths + from.paths, to.rarest, to.share + c.Share}
		}
		at = next
	}
	for _, end := range at {
		r.paths, r.rarest = r.paths+end.paths, min(r.rarest, end.rarest)
	}
	return r
}

// keyHops picks the fewest hops that, once known, leave only one sequence of devices.
// It goes as far as it can from the last known hop, and asks just before two ways would meet.
func keyHops(t *topology.Topology, stages [][]topology.Crossing) uint16 {
	var keys uint16
	var origins map[topology.DeviceID][]topology.DeviceID // for each device, those at the last known hop that lead to it
	for i, stage := range stages {
		next, ambiguous := follow(t, stage, origins)
		if ambiguous {
			keys |= 1 << (i - 1)
			next, _ = follow(t, stage, nil)
		}
		origins = next
	}
	return keys
}

// follow carries origins across a stage, and tells whether any then has two ways to one device.
// With no origins, the stage starts at a known hop.
func follow(t *topology.Topology, stage []topology.Crossing, origins map[topology.DeviceID][]topology.DeviceID) (map[topology.DeviceID][]topology.DeviceID, bool) {
	next := map[topology.DeviceID][]topology.DeviceID{}
	taken := map[[2]topology.DeviceID]bool{} // parallel links are one way
	for _, c := range stage {
		from, to := t.Links[c.Link].From, t.Links[c.Link].To
		if taken[[2]topology.DeviceID{from, to}] {
			continue
		}
		taken[[2]topology.DeviceID{from, to}] = true
		if origins == nil {
			next[to] = append(next[to], from)
		} else {
			next[to] = append(next[to], origins[from]...)
		}
	}
	for _, arrived := range next {
		slices.Sort(arrived)
		if len(slices.Compact(arrived)) < len(arrived) {
			return nil, true
		}
	}
	return next, false
}
