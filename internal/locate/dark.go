package locate

import (
	"slices"

	"dropsight/internal/api"
)

// tracedTowards notes whether the traces of a report's unanswered visits reached the switches of their receivers.
// Only a switch that has answered before can have fallen silent.
func (l *Locator) tracedTowards(r *api.SavedReport) {
	f := l.fabric
	for i := range r.Unanswered {
		v := &r.Unanswered[i]
		if v.Path == nil {
			continue
		}
		t, ok := f.Trace(v.Tuple, v.Path)
		if !ok || t.Conflict != nil || t.Hidden > 0 || t.Reached == 0 || v.Path.Asked>>(t.Way.Switches-1) == 0 {
			continue
		}
		host := &f.Devices[f.Ends[t.Dst].Host]
		if f.HasAnswered(f.Links[host.In[0]].From) {
			l.hosts.Traced(host.Name, t.Reached >= t.Way.Switches, min(v.Path.At, r.Saved))
		}
	}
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
