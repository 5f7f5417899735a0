package exposure

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/topology"
)

// Loads go by the present weights, and those follow a change of routes only after several seconds. So the loads around a switch
// are wrong from the change until then, and afterwards for the time before it. This is the record of when and where that is.

const (
	// movesBack is how long after routes have moved they may move back without a sign.
	movesBack = 30 * time.Second
	// keptChanges is for each switch. Those that overlap count as one.
	keptChanges = 4
)

// Changed notes that routes through a switch were seen to have changed at some time in v.
func (m *Meter) Changed(d topology.DeviceID, v interval.Interval) {
	v.Until = v.Until.Add(movesBack)
	changes := m.changes[d]
	if i := slices.IndexFunc(changes, v.Meets); i >= 0 {
		changes[i] = changes[i].Join(v)
		return
	}
	m.changes[d] = append(changes[max(0, len(changes)+1-keptChanges):], v)
}

// linkChanged notes that traffic has left a link or come back to it.
func (m *Meter) linkChanged(l topology.LinkID, v interval.Interval) {
	if link := &m.fabric.Links[l]; !m.fabric.HostLink(l) {
		m.Changed(link.From, v)
		m.Changed(link.To, v)
	}
}

// reweighed notes a new weight, which changes the loads of all the times that may yet be weighed.
func (m *Meter) reweighed(l topology.LinkID, now api.Instant) {
	m.linkChanged(l, interval.Of(now.Add(-shareMemory), now))
}

// Unsettled reports whether the loads around a switch cannot be trusted for v.
func (m *Meter) Unsettled(d topology.DeviceID, v interval.Interval) bool {
	return slices.ContainsFunc(m.changes[d], v.Meets)
}
