package exposure

import (
	"slices"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// trickle is the trains/s below which a load is only what is left of a link that is out of use.
const trickle = 1e-4

// Sight is what is known of a site for some time. With the zero value, nothing can be said of it.
type Sight struct {
	// Trains crossed it, both of their hosts have vouched for them, and their reports are in.
	Trains float64
	// Bypassed says that such trains went between the racks on its two sides, and that routes led them round it.
	// It also holds where the topology has no path across it.
	Bypassed bool
}

// Watch says what is known of a site during v.
func (m *Meter) Watch(s route.Site, v interval.Interval) (sight Sight) {
	load := m.ConfirmedDuring(v)
	if rate := load.Through(s); rate > trickle {
		sight.Trains = rate * v.Length().Seconds()
	}
	members := m.fabric.Members(s)
	trunks := slices.DeleteFunc(slices.Clone(members), m.fabric.HostLink)
	left := !slices.ContainsFunc(members, func(l topology.LinkID) bool { return m.fabric.HostLink(l) || !m.Avoided(l) })
	sight.Bypassed = (left || sight.Trains == 0) && slices.ContainsFunc(trunks, load.across) ||
		sight.Trains == 0 && s.Kind != route.Everywhere && !slices.ContainsFunc(members, m.onAPath)
	return sight
}

// onAPath reports whether the topology has two hosts that probe each other, and whose shortest paths may take a link.
func (m *Meter) onAPath(l topology.LinkID) bool {
	f := m.fabric
	if link := &f.Links[l]; f.HostLink(l) {
		return slices.ContainsFunc(slices.Concat(f.EndsOf(link.From), f.EndsOf(link.To)), func(id route.EndID) bool {
			own := &f.Ends[id]
			return slices.ContainsFunc(f.Ends, func(e route.End) bool { return e.Host != own.Host && f.Network(e.Addr) == f.Network(own.Addr) })
		})
	}
	senders, receivers := f.Sides(nil, nil, []topology.LinkID{l})
	for from, a := range f.Racks {
		for to, b := range f.Racks {
			if senders[from] && receivers[to] && (from != to || len(f.Hairpin(int32(to))) > 0) && f.Network(f.Ends[a.Ends[0]].Addr) == f.Network(f.Ends[b.Ends[0]].Addr) {
				return true
			}
		}
	}
	return false
}

// across reports whether trains went between racks whose shortest paths take a link.
func (l *Load) across(trunk topology.LinkID) (went bool) {
	senders, receivers := l.m.fabric.Sides(nil, nil, []topology.LinkID{trunk})
	l.pairs(func(from, to int32) {
		went = went || from != to && senders[from] && receivers[to] && l.Between(from, to) > trickle
	})
	return went
}

// Heard reports whether one end vouches that it sent during v, and the other that trains reached it.
func (m *Meter) Heard(src, dst route.EndID, v interval.Interval) bool {
	load := m.ConfirmedDuring(v)
	return load.sends(src) > 0 && load.listens(dst) > 0
}

// Measures reports whether agents tell of their traffic, or are expected to. If not, there is nothing to wait for.
func (m *Meter) Measures() bool {
	return m.tallied || m.began != 0 || slices.ContainsFunc(m.ends, func(e end) bool { return e.expected && !e.beating })
}
