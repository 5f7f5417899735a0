package route

import (
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A chassis is several routers under one name, and each that a probe crosses takes one off its TTL. The topology cannot say so.
// Traces can: the switch answers more than once. How often may depend on the ports, so only the most is kept, for its whole tier.

// A repeat is a switch that answered again, so many TTLs after its first answer.
type repeat struct {
	device topology.DeviceID
	extra  int
}

// repeats returns those of a trace that neither a route change nor a loop can have caused.
func (f *Fabric) repeats(path *api.Path) (found []repeat) {
	if path.Pieced {
		return nil
	}
	var passed []topology.DeviceID
	first, last := 0, 0
	for i, a := range path.Hops {
		if !f.names(a) {
			continue
		}
		switch d, _ := f.Owner(a); {
		case !slices.Contains(passed, d):
			passed, first = append(passed, d), i
		case d != passed[len(passed)-1]:
			return nil
		case i == last+1 || slices.ContainsFunc(path.Hops[i:], func(later netip.Addr) bool { return f.names(later) && !f.owns(d, later) }):
			found = append(found, repeat{d, i - first})
		}
		last = i
	}
	return found
}

func (f *Fabric) owns(d topology.DeviceID, a netip.Addr) bool { return slices.Contains(f.Owners(a), d) }

// LearnChassis takes note of the switches that took several off the TTL of a trace. It reports whether that was news.
func (f *Fabric) LearnChassis(t Trace) (news bool) {
	for _, r := range t.repeats {
		if tier := f.Devices[r.device].Tier; r.extra > f.replies.extra[tier] {
			f.replies.extra[tier], news = r.extra, true
		}
	}
	return news
}

// slack returns how many more TTLs than one each the first switches of a way may take.
func (f *Fabric) slack(w *Way, switches int) (ttls int) {
	if len(f.replies.extra) == 0 || switches == 0 {
		return 0
	}
	extra := make([]int, switches)
	extra[0] = f.replies.extra[f.Devices[f.Racks[w.From].Switches[0]].Tier]
	for _, c := range w.Links {
		if int(c.Into) < switches {
			extra[c.Into] = max(extra[c.Into], f.replies.extra[f.Devices[f.Links[c.Link].To].Tier])
		}
	}
	for _, n := range extra {
		ttls += n
	}
	return ttls
}

// Asking returns the TTLs that reach the given places of a way. Both are as in Path.Asked.
func (f *Fabric) Asking(w *Way, places uint16) uint16 {
	ttls := places
	for place := range w.Switches {
		for extra := range f.slack(w, place) {
			ttls |= places & (1 << place) << (extra + 1)
		}
	}
	return ttls
}
