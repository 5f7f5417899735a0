package exposure

import (
	"fmt"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// Surveys take many seconds to show that a link is unused, and weights have no past. But a cable whose total loss has
// ended, and that no trace has crossed since, is known to be out of use from that moment. Routes and loads of that time avoid it.

// An outage is a time in which routes avoided a cable.
type outage struct {
	cable route.Site
	interval.Interval
}

// Avoided notes that a cable's total loss ended at the given time. It is out of use from then until a trace crosses it.
func (m *Meter) Avoided(cable route.Site, from api.Instant) {
	const same = 500 * time.Millisecond
	m.outages = slices.DeleteFunc(m.outages, func(o outage) bool { return m.weighed.Sub(o.From) > 3*crossingsLast })
	if m.weighed.Sub(from) > crossingsLast/2 || slices.ContainsFunc(m.outages, func(o outage) bool { return o.cable == cable && o.From.Sub(from).Abs() < same }) {
		return
	}
	o := outage{cable, interval.Of(from.Add(interval.Grain), from.Add(crossingsLast))}
	for _, l := range m.fabric.Members(cable) {
		if s := &m.links[l]; s.since(o.From) < len(s.crossings) {
			o.Until = min(o.Until, s.crossings[s.since(o.From)].at)
		}
	}
	m.outages = append(m.outages, o)
	m.outdate(o.From)
}

// returned ends the outages of a link that a trace has crossed.
func (m *Meter) returned(l topology.LinkID, at api.Instant) {
	for i := range m.outages {
		if o := &m.outages[i]; o.From <= at && at < o.Until && m.fabric.Has(o.cable, l) {
			o.Until = at
			m.outdate(at)
		}
	}
}

// FabricAt returns the fabric as routes used it at t. It is for laying routes only, and holds until anything more is learnt.
func (m *Meter) FabricAt(t api.Instant) *route.Fabric {
	const mostViews = 16
	var unused []topology.LinkID
	for _, o := range m.outages {
		// It was last known to be avoided some time before the trace that found it back.
		if o.From <= t && t < o.Until.Add(-interval.Grain) {
			unused = append(unused, m.fabric.Members(o.cable)...)
		}
	}
	if unused == nil {
		return m.fabric
	}
	key := fmt.Sprint(m.fabric.Version(), unused)
	if m.views[key] == nil {
		if m.views == nil || len(m.views) >= mostViews {
			m.views = map[string]*route.Fabric{}
		}
		m.viewed++
		m.views[key] = m.fabric.Without(unused, -m.viewed)
	}
	return m.views[key]
}
