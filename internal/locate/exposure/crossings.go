package exposure

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A link keeps its crossings for as long as a fault may be weighed again, up to a number.
const crossingsLast, mostCrossings = 30 * time.Second, 1024

// A crossing is a trace that got across a link.
type crossing struct {
	at  api.Instant
	dst route.EndID
}

// since returns the index of the first crossing at or after t.
func (s *share) since(t api.Instant) int {
	i, _ := slices.BinarySearchFunc(s.crossings, t, func(c crossing, t api.Instant) int { return cmp.Compare(c.at, t) })
	return i
}

func (s *share) cross(c crossing) {
	s.crossings = slices.Insert(s.crossings, s.since(c.at), c)
	s.crossings = s.crossings[max(s.since(c.at.Add(-crossingsLast)), len(s.crossings)-mostCrossings):]
}

// Cross notes the links that any trace, made at the given time, is known to have got across.
// One that was pieced together may have got its later answers by another path.
func (m *Meter) Cross(t route.Trace, at api.Instant, pieced bool) {
	m.countTraces(t.Way, 1)
	for _, c := range t.Way.Links {
		if c.P < route.Certain && (len(t.Way.Links) > 4*t.Way.Switches || m.fabric.BundleP(t.Way, c.Link) < route.Certain) {
			continue
		}
		s := &m.links[c.Link]
		// Beyond the last answer the path is only inferred, which shows that it is in use but not that it works.
		m.show(c.Link, at)
		m.taken(c.Link, at)
		s.last, s.missed = max(s.last, at), 0
		if c.P >= route.Certain {
			s.singled = max(s.singled, at)
		}
		if int(c.Into) < t.Reached && c.P >= route.Certain && !pieced {
			s.cross(crossing{at, t.Dst})
		}
	}
}

// LastCrossed returns the time of the latest trace whose path took a link.
func (m *Meter) LastCrossed(l topology.LinkID) api.Instant { return m.links[l].last }

// LastWorked returns the time of the latest trace that shows a link to carry traffic, or 0. One that may have taken a parallel cable does not.
// Few traces ask the last hop, so one that only led to the link counts, unless that is suspected of total loss.
func (m *Meter) LastWorked(l topology.LinkID) api.Instant {
	s := &m.links[l]
	if s.singled > s.held {
		return s.singled
	} else if len(s.crossings) > 0 {
		return s.crossings[len(s.crossings)-1].at
	}
	return 0
}

// Down notes that a cable lost everything until the given time. Routes have moved off it then, unless it works again.
func (m *Meter) Down(l topology.LinkID, until api.Instant) {
	m.links[l].down, m.links[m.fabric.Links[l].Reverse].down = until, until
	m.linkChanged(l, interval.At(until))
	for _, way := range m.fabric.Members(m.fabric.CableSite(l)) {
		m.links[way].avoidedAt(until.Add(2 * time.Second)) // by then the traces that died on it are over
	}
}

// inUse reports whether a link carried traffic during v, as far as traces show.
// A cable that went down in its first half did not, unless it has been crossed since.
func (m *Meter) inUse(l topology.LinkID, v interval.Interval) bool {
	s, middle := &m.links[l], v.Middle()
	since := interval.Of(s.down.Add(2*interval.Grain), v.Until)
	return s.last >= v.From && (s.down == 0 || s.down > middle || since.Length() > crossingsLast/2 || m.Crossed(m.fabric.CableSite(l), since) > 0)
}

// Crossed counts the traces that got across a site during v. A switch that discards traffic may still answer
// the traces that end at it, so only those that got beyond it count.
func (m *Meter) Crossed(s route.Site, v interval.Interval) int {
	return m.crossed(s, v, func(route.EndID) bool { return true })
}

// A Family is a Meter that counts only the traces of one address family. A link can be dead for one, and pass the other.
type Family struct {
	*Meter
	IPv4 bool
}

// Families returns each address family's share of the fleet's trains around t.
func (m *Meter) Families(t api.Instant) (v4, v6 float64) {
	for i, r := range m.PresumedAt(t).racks {
		if m.fabric.Ends[m.fabric.Racks[i].Ends[0]].Addr.Is4() {
			v4 += r.sent
		} else {
			v6 += r.sent
		}
	}
	all := max(v4+v6, 1)
	return v4 / all, v6 / all
}

// Crossed is as Meter.Crossed.
func (m Family) Crossed(s route.Site, v interval.Interval) int {
	return m.crossed(s, v, func(dst route.EndID) bool { return m.fabric.Ends[dst].Addr.Is4() == m.IPv4 })
}

func (m *Meter) crossed(s route.Site, v interval.Interval, counts func(dst route.EndID) bool) (n int) {
	f := m.fabric
	links := f.LinksOf(s)
	if s.Kind == route.Switch {
		links = f.Devices[s.Device].Out
	}
	for _, l := range links {
		link := &m.links[l]
		first := link.since(v.From)
		for _, c := range link.crossings[first:max(first, link.since(v.Until+1))] {
			if counts(c.dst) && (s.Scope.By == route.All || s.Scope == (route.Scope{By: route.ToEnd, ID: int32(c.dst)}) ||
				s.Scope == (route.Scope{By: route.ToRack, ID: f.Ends[c.dst].Rack})) {
				n++
			}
		}
	}
	return n
}
