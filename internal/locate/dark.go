package locate

import (
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// tracedTowards notes whether the traces of a report's unanswered visits reached the switches of their receivers.
// It does not matter where else a trace ends. Once a rack's prefix is withdrawn, the sender's own switch may drop it
// without an answer, or a default route may take it to another. Only a switch that has answered before can fall silent.
func (l *Locator) tracedTowards(r *api.SavedReport) {
	f := l.fabric
	for i := range r.Unanswered {
		v := &r.Unanswered[i]
		if v.Path == nil {
			continue
		}
		t, ok := f.Trace(v.Tuple, v.Path)
		if !ok {
			continue
		}
		host := &f.Devices[f.Ends[t.Dst].Host]
		reached := l.reachedSwitch(host, t, v.Path)
		asked := t.Hidden == 0 && v.Path.Asked>>(t.Way.Switches-1) != 0
		if reached || asked && f.HasAnswered(f.Links[host.In[0]].From) {
			l.hosts.Traced(host.Name, reached, min(v.Path.At, r.Saved))
		}
	}
}

// reachedSwitch reports whether a switch that a host is cabled to may have answered a trace.
// An address that the topology lacks stands for one, unless they are all known to answer from others.
func (l *Locator) reachedSwitch(host *topology.Device, t route.Trace, path *api.Path) bool {
	f := l.fabric
	later := path.Hops[min(1, len(path.Hops)):] // the first may answer from a gateway address that all racks share
	return slices.ContainsFunc(host.In, func(in topology.LinkID) bool {
		own := f.Links[in].From
		answered := func(hop netip.Addr) bool { return slices.Contains(f.Owners(hop), own) }
		return slices.ContainsFunc(later, answered) || t.Reached >= t.Way.Switches && !f.HasAnsweredFromAfar(own)
	})
}

// switchesOf returns the switches that the named host is cabled to.
func (l *Locator) switchesOf(host string) (names []string) {
	f := l.fabric
	if id, ok := f.Named(host); ok {
		for _, link := range f.Devices[id].In {
			names = append(names, f.Devices[f.Links[link].From].Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
