package locate

import (
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// channels holds when each address could read the probes of each channel. The times of one channel do not meet.
// Orders take a while to reach a fleet, and do not reach a host that is cut off. Two hosts may then be deaf to each other over a sound path.
type channels map[netip.Addr][]api.OpenChannel

func (cs channels) take(tallies []api.Tally) {
	const most = 32
	for _, t := range tallies {
		if n := len(t.Heard); len(t.Channels) == 0 && n > 0 && len(cs[t.Addr]) > 0 { // it has gone back to a version that states none
			t.Channels = []api.OpenChannel{{From: t.Heard[0].From, Until: t.Heard[n-1].Until}}
		}
		for _, c := range t.Channels {
			others := slices.DeleteFunc(cs[t.Addr], func(old api.OpenChannel) bool {
				meets := old.Channel == c.Channel && old.From <= c.Until && c.From <= old.Until
				if meets {
					c.From, c.Until = min(c.From, old.From), max(c.Until, old.Until)
				}
				return meets
			})
			cs[t.Addr] = append(others[max(0, len(others)+1-most):], c)
		}
	}
}

// open reports whether an address could read a channel all through v. Agents that do not state theirs are taken to agree.
func (cs channels) open(addr netip.Addr, channel api.Channel, v interval.Interval) bool {
	return channel == 0 || len(cs[addr]) == 0 || slices.ContainsFunc(cs[addr], func(c api.OpenChannel) bool {
		return (c.Channel == channel || c.Channel == 0) && c.From <= v.From && v.Until <= c.Until
	})
}
