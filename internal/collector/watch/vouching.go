package watch

import (
	"net/netip"
	"slices"
	"sync"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	// blink is the longest break that still counts as watched. It cannot hide a fault of the promised 2 s.
	blink = second
	// unsettled is how much of the latest time that an agent vouches for may rest on warnings. If its run ends, no report of those follows.
	unsettled = 3 * second
	// maxVouched bounds the spans of one address in one direction.
	maxVouched = 64
)

// Vouching is the times in which agents lately say that they sent and listened. Its spans are on the fleet timeline.
// The zero value is ready, and it is safe for concurrent use.
type Vouching struct {
	mu    sync.Mutex
	addrs map[netip.Addr]*[2][]span // sent, heard
}

// Hear takes in the tallies of a host's heartbeat.
func (v *Vouching) Hear(host *topology.Device, tallies []api.Tally) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.addrs == nil {
		v.addrs = map[netip.Addr]*[2][]span{}
	}
	for _, t := range tallies {
		if !slices.Contains(host.Addrs, t.Addr) {
			continue
		}
		known := v.addrs[t.Addr]
		if known == nil {
			known = new([2][]span)
			v.addrs[t.Addr] = known
		}
		known[0], known[1] = overwritten(known[0], t.Sent), overwritten(known[1], t.Heard)
	}
}

// overwritten returns the known spans, with the fresh ones in their place from the first of those on.
// Only a run that saw both sides of a break can say that it was a blink, so any between two runs is kept.
func overwritten(known []span, fresh []api.Span) []span {
	if len(fresh) == 0 {
		return known
	}
	for i := range known {
		known[i].until = min(known[i].until, moment(fresh[0].From))
	}
	var run []span
	for _, s := range fresh[max(len(fresh)-maxVouched, 0):] {
		run = append(run, span{moment(s.From), moment(s.Until)})
	}
	known = append(known, merged(slices.DeleteFunc(run, span.empty), blink)...)
	known = merged(slices.DeleteFunc(known, span.empty), 0)
	return slices.Delete(known, 0, max(len(known)-maxVouched, 0))
}

// breaks returns the parts of a span in which any of a host's addresses did not both send and listen.
func (v *Vouching) breaks(addrs []netip.Addr, during span) (all []span) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(addrs) == 0 {
		return []span{during}
	}
	for _, a := range addrs {
		known := v.addrs[a]
		if known == nil {
			return []span{during}
		}
		all = slices.Concat(all, holes(known[0], during), holes(known[1], during))
	}
	return merged(all, 0)
}
