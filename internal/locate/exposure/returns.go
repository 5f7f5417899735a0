package exposure

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// No trace crosses a link that returns dead from a drain, so it looks as unused as before, and its losses would go to its siblings.
// A link therefore counts as left only until there is a sign of its return: the other direction of its cable is back, or trains vanish where it begins.
// Siblings that drop some five-tuples make trains vanish just so. Until a trace shows the cable in use, its return is therefore only Supposed.

// returnShows is how long after a return its first sign may come.
const returnShows = 3 * time.Second

// left reports whether routes seem to have left a link. Its weight comes to 0 only some time later.
func (m *Meter) left(l topology.LinkID) bool {
	return m.fabric.Weight(l) == 0 || m.links[l].missed >= unusedAfter/2
}

// taken notes that a trace took a link, before that is recorded. Chance can make one direction of a cable seem left, but hardly both.
func (m *Meter) taken(l topology.LinkID, at api.Instant) {
	back := m.fabric.Links[l].Reverse
	both := at > m.links[l].last && m.left(l) && m.left(back)
	if last := m.links[l].last; both || last != 0 && at.Sub(last) > max(leastLapse, at.Sub(m.links[back].last)/2) {
		m.links[back].woken = at
	}
	if both {
		m.reopenCable(l, at)
	} else if m.fabric.Weight(l) == 0 {
		m.reopen(l, at)
	}
}

// Supposed reports whether a link that routes had left was taken to be back by the given time, while no trace has shown that.
func (m *Meter) Supposed(l topology.LinkID, by api.Instant) bool {
	s := &m.links[l]
	return s.returned != 0 && s.returned <= by && max(s.last, s.woken) < s.returned.Add(-returnShows)
}

// reopen gives a link that was left its even part again, on a sign of the given time.
// That does not show it to be in use, so its lapse goes on.
func (m *Meter) reopen(l topology.LinkID, sign api.Instant) {
	if !m.left(l) {
		return
	}
	s := &m.links[l]
	s.estimator, s.missed, s.returned, m.lastReturn = estimator{}, 0, sign, max(m.lastReturn, sign)
	m.Hold(l, sign) // the surveys that wait are from the drain
	if m.fabric.Weight(l) == 0 && s.shown < sign {
		s.avoidedAt(sign)
	}
	if m.fabric.Weight(l) < 1 {
		m.setWeight(l, 1)
	}
}

// Returned reports whether a link that a route could take may have been reopened during v. A trace from before that says nothing of it.
func (m *Meter) Returned(r route.Route, v interval.Interval) bool {
	return m.lastReturn > v.From && slices.ContainsFunc(r.Prior.Links, func(c route.Crossing) bool {
		sign := m.links[c.Link].returned
		return sign > v.From && sign.Add(-returnShows) < v.Until
	})
}

// A Loss is a train that was lost whole, and whose trace went dark.
type Loss struct {
	Route   route.Route
	At      api.Instant
	Reached int // as in route.Trace
}

// Vanished takes in the latest losses, in order of time. It reopens a link that was left before them if their traces
// end at its switch, and all of that switch's other ways on are known to work.
func (m *Meter) Vanished(losses []Loss) {
	const several, mostly = 3, 3
	f, ended, passed := m.fabric, map[topology.LinkID][]Loss{}, map[topology.LinkID]int{}
	for _, loss := range losses {
		for _, c := range loss.Route.Prior.Links {
			switch {
			case int(c.Into) > loss.Reached || f.Through(f.Links[c.Link].From, loss.Route) < route.Certain || !m.shut(c.Link, loss.Route.Way.To):
			case int(c.Into) == loss.Reached:
				ended[c.Link] = append(ended[c.Link], loss)
			default:
				passed[c.Link]++
			}
		}
	}
	// A sibling that drops only some five-tuples gives the same sign. So the cable's other direction must be in use, or trains must vanish at its far end too, or on another way there.
	seconded := func(l topology.LinkID) bool {
		link := &f.Links[l]
		return m.left(l) && m.links[link.Reverse].last > ended[l][0].At.Add(-returnShows) || len(ended[link.Reverse]) >= several ||
			slices.ContainsFunc(f.Devices[link.To].In, func(in topology.LinkID) bool { return f.Links[in].From != link.From && len(ended[in]) >= several })
	}
	for _, l := range slices.Sorted(maps.Keys(ended)) {
		if own := ended[l]; len(own) >= max(several, mostly*passed[l]) && seconded(l) && own[0].At.Sub(m.links[l].last) > leastLapse && m.othersWork(l, own) {
			for _, loss := range own {
				m.reopenTowards(l, loss.Route.Way.To, own[0].At)
			}
		}
	}
}

// shut reports whether routes to a rack have left a link, or all the links beyond it.
func (m *Meter) shut(l topology.LinkID, rack int32) bool {
	return m.left(l) || !m.fabric.InUse(l, rack)
}

// othersWork reports whether traces crossed every link that is in use beside l, for the likes of some losses and while those went on.
func (m *Meter) othersWork(l topology.LinkID, losses []Loss) bool {
	f, first := m.fabric, losses[0].Route
	var scope route.Scope
	for _, by := range [...]route.By{route.ToRack, route.ToEnd} {
		if !slices.ContainsFunc(losses, func(loss Loss) bool { return loss.Route.Scope(by) != first.Scope(by) }) {
			scope = first.Scope(by)
		}
	}
	during := interval.Of(losses[0].At.Add(interval.Grain), losses[len(losses)-1].At)
	others := slices.DeleteFunc(slices.Clone(f.Next(f.Links[l].From, first.Way.To)), func(k topology.LinkID) bool { return m.shut(k, first.Way.To) })
	return len(others) > 0 && !slices.ContainsFunc(others, func(k topology.LinkID) bool {
		return m.Crossed(route.Site{Kind: route.Link, Link: k, Scope: scope}, during) == 0
	})
}

// reopenTowards reopens a link's cable, and those beyond a switch that has no other way to a rack.
func (m *Meter) reopenTowards(l topology.LinkID, rack int32, sign api.Instant) {
	if next := m.fabric.Next(m.fabric.Links[l].To, rack); !slices.ContainsFunc(next, func(k topology.LinkID) bool { return !m.shut(k, rack) }) {
		for _, k := range next {
			m.reopenTowards(k, rack, sign)
		}
	}
	m.reopenCable(l, sign)
}

// reopenCable reopens both directions of a link's cable. A switch that was drained as a whole returns so, with its other cables.
func (m *Meter) reopenCable(l topology.LinkID, sign api.Instant) {
	const nearlyAll = 0.75
	f, cables := m.fabric, []topology.LinkID{l}
	for _, d := range [...]topology.DeviceID{f.Links[l].From, f.Links[l].To} {
		left := slices.DeleteFunc(slices.Clone(f.Trunks(d)), func(k topology.LinkID) bool { return !m.left(k) && !m.left(f.Links[k].Reverse) })
		if float64(len(left)) >= nearlyAll*float64(len(f.Trunks(d))) {
			cables = append(cables, left...)
		}
	}
	for _, k := range cables {
		m.reopen(k, sign)
		m.reopen(f.Links[k].Reverse, sign)
	}
}
