package discover

import (
	"maps"
	"net/netip"
	"slices"
)

// A switch that answers from its loopback has one address. One that answers from the ingress port has one for each
// cable, and whatever answers just before such an address is the one switch at that cable's other end.
// So each switch that is known gives away its neighbours, from the leaves upwards. See journal/discovery.md.

// findAliases joins the addresses of each switch above the leaves.
func (m *Map) findAliases() {
	after := map[node][]node{}
	for i := range m.walks {
		w := &m.walks[i]
		for hop := range w.steps {
			from, to := m.of(w.nodes[0]), w.nodes[hop]
			if hop > 1 {
				from = w.nodes[hop-1]
			}
			a := m.addresses[to]
			if a.before[from]++; a.before[from] == 1 {
				after[from] = append(after[from], to)
			}
			a.latest = from
		}
	}
	leaves := m.leaves()
	for m.markLoopbacks(leaves) {
	}
	for joined := true; joined; {
		joined = false
		answering := m.answering()
		for _, s := range slices.Sorted(maps.Keys(answering)) {
			oneCable := leaves[s] != nil && len(after[s]) == 1 && len(answering[s]) == 1
			if oneCable || m.tellsPorts(answering[s]) {
				joined = m.joinNeighbours(answering[s]) || joined
			}
		}
		joined = joined || m.joinBySubnets(after)
	}
}

// markLoopbacks reports whether it found any more addresses that follow two switches which certainly differ.
func (m *Map) markLoopbacks(leaves map[node][]*host) (found bool) {
	for _, n := range slices.Sorted(maps.Keys(m.addresses)) {
		a, certain := m.addresses[n], 0
		for from, times := range a.before {
			isLoopback := m.addresses[from] != nil && m.addresses[from].loopback
			if times > 1 && (leaves[from] != nil || isLoopback) { // a rack may still be in pieces, which are seen seldom
				certain++
			}
		}
		if certain > 1 && !a.loopback {
			a.loopback, found = true, true
		}
	}
	return found
}

// answering returns each switch's addresses that have answered after another switch.
func (m *Map) answering() map[node][]*address {
	answering := map[node][]*address{}
	for n := range node(len(m.parent)) {
		if a := m.addresses[n]; a != nil && len(a.before) > 0 {
			answering[m.of(n)] = append(answering[m.of(n)], a)
		}
	}
	return answering
}

// tellsPorts reports whether a switch's addresses divide what comes before it into separate groups.
func (m *Map) tellsPorts(addresses []*address) bool {
	var groups switches
	first, separate := map[node]node{}, len(addresses)
	for _, a := range addresses {
		group := groups.add(unknown)
		for from := range a.before {
			if other, seen := first[m.of(from)]; !seen {
				first[m.of(from)] = group
			} else if groups.join(group, other) {
				separate--
			}
		}
	}
	return separate > 1
}

// joinNeighbours makes one switch of all that answer before each port's address.
func (m *Map) joinNeighbours(ports []*address) (joined bool) {
	for _, a := range ports {
		before := slices.Sorted(maps.Keys(a.before))
		if a.loopback || slices.ContainsFunc(before, m.isLoopback) {
			continue
		}
		for _, from := range before[1:] {
			joined = m.join(before[0], from) || joined
		}
	}
	return joined
}

func (m *Map) isLoopback(n node) bool { return m.addresses[n] != nil && m.addresses[n].loopback }

// joinBySubnets is for a switch with only two neighbours, before whose ports there is one address each.
// The two ends of a cable share a small subnet, which joins the way there with the way back if it fits at both cables.
func (m *Map) joinBySubnets(after map[node][]node) (joined bool) {
	for n := range node(len(m.parent)) {
		port := m.addresses[n]
		if port == nil || port.loopback || port.latest == silent || !m.follows(port, port.latest) {
			continue
		}
		for _, mate := range m.matesOf(port) {
			leadsBack := func(far node) bool {
				ours := func(end node) bool { return m.of(end) == m.of(port.latest) }
				return slices.ContainsFunc(m.matesOf(m.addresses[far]), ours)
			}
			if m.follows(m.addresses[mate], n) && slices.ContainsFunc(after[mate], leadsBack) {
				joined = m.join(port.latest, mate) || joined
			}
		}
	}
	return joined
}

// follows reports whether an address has answered after the switch of a node, and after no other.
func (m *Map) follows(a *address, n node) bool {
	for from := range a.before {
		if m.of(from) != m.of(n) {
			return false
		}
	}
	return len(a.before) > 0
}

// matesOf returns the addresses that may be at the other end of a port's cable.
func (m *Map) matesOf(port *address) (mates []node) {
	for _, a := range subnetMates(port.addr) {
		if n, seen := m.nodeAt[a]; seen && !m.isLoopback(n) {
			mates = append(mates, n)
		}
	}
	return mates
}

// subnetMates returns the other address of a subnet of two, and then that of a subnet of four if there is one.
func subnetMates(a netip.Addr) []netip.Addr {
	switch a.As16()[15] % 4 {
	case 0:
		return []netip.Addr{a.Next()}
	case 1:
		return []netip.Addr{a.Prev(), a.Next()}
	case 2:
		return []netip.Addr{a.Next(), a.Prev()}
	}
	return []netip.Addr{a.Prev()}
}
