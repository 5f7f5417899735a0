package hostnet

import (
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"time"
)

// The kernel does not announce all that moves probes: not a redirect, a change to another IPv6 router,
// or the renewal of a route that had expired. So while anything is wrong, the monitor asks again.

// recheckEvery is the least time between two such rounds.
const recheckEvery = 500 * time.Millisecond

// Suspect gives some pairs whose acks are late, for the next Read. It must not be called during one.
func (m *Monitor) Suspect(pairs []Pair) { m.suspects = pairs }

// recheck reports whether the kernel now routes otherwise than the latest survey found.
func (m *Monitor) recheck() (moved bool) {
	began := time.Now()
	if began.Before(m.nextRecheck) {
		return false
	}
	asked, g := false, &m.gateways
	failing := func(h hop) bool { return g.lapsed[h] || g.silent(h) }
	for _, l := range m.routing.lookups {
		if !moved && (len(l.found.hops) == 0 || slices.ContainsFunc(l.found.hops, failing)) {
			found := m.rtnl.lookup(l.src, l.peers[0], m.layout.Bound[l.src], l.flow)
			asked, moved = true, !reflect.DeepEqual(found, l.found)
		}
	}
	for pair, h := range m.redirects {
		if failing(h) {
			asked, moved = true, moved || m.redirect(pair) != h
		}
	}
	for _, pair := range m.suspects {
		asked = true
		if h := m.redirect(pair); h != m.redirects[pair] {
			m.redirects[pair], moved = h, true
		}
	}
	if asked {
		m.nextRecheck = began.Add(min(max(recheckEvery, 100*time.Since(began)), 4*recheckEvery))
	}
	return moved
}

// redirect returns the gateway that a pair's packets go to, if none of the sender's routes has it.
func (m *Monitor) redirect(p Pair) hop {
	bound := m.layout.Bound[p.Src]
	for _, h := range m.rtnl.match(p.Src, p.Dst, bound, m.routing.anyFlow(), 0).hops {
		routed := func(w way) bool { return w.src == p.Src && w.gateway && h == hop{w.index, w.neighbours[0]} }
		link := m.routing.stack.links[h.index]
		if h.addr.IsValid() && (bound == 0 || h.index == bound) && link != nil && needsNeighbours(link) &&
			!slices.ContainsFunc(m.routing.ways, routed) {
			return h
		}
	}
	return hop{}
}

func (r *routing) anyFlow() flow {
	if len(r.lookups) == 0 {
		return flow{}
	}
	return r.lookups[0].flow
}

// redirectedWays follows a survey of the routes, and forgets the redirects that have ended.
func (m *Monitor) redirectedWays() []way {
	var found routing
	byPeer := func(a, b Pair) int { return a.Dst.Compare(b.Dst) }
	for _, pair := range slices.SortedFunc(maps.Keys(m.redirects), byPeer) {
		if h := m.redirect(pair); h.addr.IsValid() {
			m.redirects[pair] = h
			found.add(m.routing.stack.through(pair.Src, h, pair.Dst, []netip.Addr{pair.Dst}))
		} else {
			delete(m.redirects, pair)
		}
	}
	return found.ways
}
