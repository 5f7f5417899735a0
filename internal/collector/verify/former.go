package verify

import (
	"context"
	"maps"
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// The five-tuples that once crossed a dead link still go there, and vanish. Those of a drained one have moved to its siblings.

// So many five-tuples are kept for each pair of a sender and a switch's address, and so many pairs: about 20 MB.
const keptPerSender, keptSenders = 16, 1 << 14

// mostRetraced leaves a chance of 1 in 10,000 that a sibling which drops three in four drops them all.
const mostRetraced = 32

// visits holds the latest five-tuples whose traces drew an answer, by the address that answered and then by sender.
// Most routine traces ask one hop only, so they do not show both ends of a link.
type visits struct {
	tuples  map[netip.Addr]map[netip.Addr][]api.Tuple
	senders int
}

func (v *visits) note(hop netip.Addr, tuple api.Tuple) {
	switch kept := v.tuples[hop][tuple.Src]; {
	case !hop.IsValid(), slices.Contains(kept, tuple):
	case len(kept) == keptPerSender:
		copy(kept, kept[1:])
		kept[keptPerSender-1] = tuple
	case kept != nil:
		v.tuples[hop][tuple.Src] = append(kept, tuple)
	case v.senders < keptSenders:
		if v.tuples == nil {
			v.tuples = map[netip.Addr]map[netip.Addr][]api.Tuple{}
		}
		if v.tuples[hop] == nil {
			v.tuples[hop] = map[netip.Addr][]api.Tuple{}
		}
		v.tuples[hop][tuple.Src] = []api.Tuple{tuple}
		v.senders++
	}
}

// Visitors returns each sender's latest five-tuples that were traced to a switch, however long ago.
func (s *Surveys) Visitors(of *topology.Device) (tuples []api.Tuple) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, address := range of.Addrs {
		bySender := s.visits.tuples[address]
		for _, sender := range slices.SortedFunc(maps.Keys(bySender), netip.Addr.Compare) {
			tuples = append(tuples, bySender[sender]...)
		}
	}
	return tuples
}

// formerFlows adds five-tuples that were once traced to a link's far end, and had no other way there.
func (t *test) formerFlows(d *direction) (flows []*flow) {
	if t.Visitors == nil {
		return nil
	}
	links := t.Topology.Links
	link := links[d.link]
	for _, tuple := range t.Visitors(&t.Topology.Devices[link.To]) {
		trace, onlyWay := t.fabric.Trace(tuple, nil)
		if !onlyWay || t.chance(trace.Route, d.link) == 0 {
			continue
		}
		for _, c := range trace.Prior.Links {
			onlyWay = onlyWay && (links[c.Link].To != link.To || links[c.Link].From == link.From)
		}
		if !onlyWay || t.fabric.Network(tuple.Src) != t.network {
			continue
		}
		if f := t.add(d, tuple); f != nil {
			flows = append(flows, f)
		}
		if len(flows) == mostRetraced {
			break
		}
	}
	return flows
}

// routesHaveLeft reports whether five-tuples that once crossed a direction's link now go on to another switch.
func (t *test) routesHaveLeft(ctx context.Context, d *direction) bool {
	link, flows := t.Topology.Links[d.link], t.formerFlows(d)
	near := &t.Topology.Devices[link.From]
	moved := func(f *flow) bool {
		return slices.ContainsFunc(near.Out, func(l topology.LinkID) bool {
			return t.Topology.Links[l].To != link.To && t.crossed(f.trace, l)
		})
	}
	pending := func() []*flow {
		if slices.ContainsFunc(flows, moved) {
			return nil
		}
		return slices.DeleteFunc(slices.Clone(flows), func(f *flow) bool { return t.silentHops(f) == 0 })
	}
	insist(pending, func(flows []*flow) { t.traceAll(ctx, flows, t.silentHops, api.Task{TraceWait: searchWait}) })
	return slices.ContainsFunc(flows, moved)
}
