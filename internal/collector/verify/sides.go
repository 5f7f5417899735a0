package verify

import (
	"cmp"
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	// Each side has up to hostsPerSide hosts, from as many racks as can be.
	hostsPerSide = 8
	// Of the racks on a side, only so many of the nearest are weighed.
	racksWeighed = 24
)

// sides returns ends behind a link and beyond it, between which some five-tuples cross it.
func (t *test) sides(link topology.LinkID) (near, far []route.EndID) {
	l := t.Topology.Links[link]
	switch {
	case t.isHost(l.From):
		return t.hostSides(link)
	case t.isHost(l.To):
		far, near = t.hostSides(l.Reverse)
		return near, far
	}
	behind, beyond := t.racksBehind(l.From, l.To), t.racksBehind(l.To, l.From)
	for _, first := range behind {
		to := slices.DeleteFunc(slices.Clone(beyond), func(rack int32) bool { return !t.joins(first, rack, link) })
		if len(to) > 0 {
			from := slices.DeleteFunc(behind, func(rack int32) bool { return !t.joins(rack, to[0], link) })
			return t.endsIn(from, -1), t.endsIn(to, -1)
		}
	}
	return nil, nil
}

// hostSides is sides for a link that leaves a host.
func (t *test) hostSides(link topology.LinkID) (near, far []route.EndID) {
	l := t.Topology.Links[link]
	for _, end := range t.fabric.EndsOf(l.From) {
		if e := t.fabric.Ends[end]; t.ready(end) && slices.Contains(e.Up, link) {
			racks := slices.DeleteFunc(t.racksNear(l.To, func(int32) bool { return true }), func(rack int32) bool { return !t.joins(e.Rack, rack, -1) })
			// Peers under the same switch give paths with only one other link.
			const enough = 3
			if far = t.endsIn(racks[:min(len(racks), 1)], l.From); len(far) < enough {
				far = t.endsIn(racks, l.From)
			}
			return []route.EndID{end}, far
		}
	}
	return nil, nil
}

func (t *test) ready(end route.EndID) bool {
	e := &t.fabric.Ends[end]
	return t.Spare[e.Host] > 0 && t.fabric.Network(e.Addr) == t.network
}

// racksBehind returns racks whose shortest way to one switch is through its neighbour.
func (t *test) racksBehind(through, to topology.DeviceID) []int32 {
	return t.racksNear(through, func(rack int32) bool { return t.fabric.Left(to, rack) == t.fabric.Left(through, rack)+1 })
}

// racksNear returns the nearest racks to a switch that fit and have a host that is ready, nearest first.
func (t *test) racksNear(d topology.DeviceID, fit func(rack int32) bool) (racks []int32) {
	for _, i := range t.random.Perm(len(t.fabric.Racks)) {
		if rack := int32(i); t.fabric.Left(d, rack) != topology.Unreachable && fit(rack) && slices.ContainsFunc(t.fabric.Racks[i].Ends, t.ready) {
			racks = append(racks, rack)
		}
	}
	slices.SortStableFunc(racks, func(a, b int32) int { return cmp.Compare(t.fabric.Left(d, a), t.fabric.Left(d, b)) })
	return racks[:min(len(racks), racksWeighed)]
}

// joins reports whether probes go from one rack to another, some of them by the link, unless that is -1.
func (t *test) joins(from, to int32, link topology.LinkID) bool {
	network := func(rack int32) topology.Network {
		return t.fabric.Network(t.fabric.Ends[t.fabric.Racks[rack].Ends[0]].Addr)
	}
	way := t.fabric.Prior(from, to)
	return network(from) == network(to) && way != nil && (link < 0 || way.P(link) > 0)
}

// endsIn takes ends from the racks in turn, other than one host's. Those with a faulty cable are taken only if there are no others.
func (t *test) endsIn(racks []int32, except topology.DeviceID) (ends []route.EndID) {
	turn := map[route.EndID]int{}
	var faulty []route.EndID
	for _, rack := range racks {
		members, taken := t.fabric.Racks[rack].Ends, 0
		for _, i := range t.random.Perm(len(members)) {
			e := t.fabric.Ends[members[i]]
			if !t.ready(members[i]) || e.Host == except {
				continue
			}
			if slices.ContainsFunc(e.Up, func(l topology.LinkID) bool { return t.Faulty[l] || t.Faulty[t.Topology.Links[l].Reverse] }) {
				faulty = append(faulty, members[i])
			} else {
				ends, turn[members[i]], taken = append(ends, members[i]), taken, taken+1
			}
		}
	}
	if len(ends) == 0 {
		ends = faulty
	}
	slices.SortStableFunc(ends, func(a, b route.EndID) int { return cmp.Compare(turn[a], turn[b]) })
	return ends[:min(len(ends), hostsPerSide)]
}
