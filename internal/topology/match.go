package topology

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/api"
)

// The weights of the signs that two switches are one. See journal/stable-ids.md.
const (
	loopbackWeight = 1 << 20
	addressWeight  = 1 << 10 // of an address that does not face a host, unless the name says otherwise
	nameWeight     = 3       // of the same name, under any domain
	cableWeight    = 2       // of a neighbour's cable, or of any other address
)

// matching says which devices of one topology are which of the next. A file has no ids, so it goes by evidence.
type matching struct {
	from, to *Topology
	devices  map[DeviceID]DeviceID     // of to, by those of from
	taken    map[DeviceID]bool         // the values of devices, and the keys of returned
	returned map[DeviceID]api.StableID // devices of to that had left before from
	farEnds  map[portKey]DeviceID      // where each port of to leads
}

// pairing is a device of the old topology and one of the new.
type pairing struct{ was, is DeviceID }

// match takes the clear cases first. The weaker signs that follow may leave Doubts.
func match(from, to *Topology) *matching {
	m := &matching{
		from: from, to: to, devices: map[DeviceID]DeviceID{}, taken: map[DeviceID]bool{},
		returned: map[DeviceID]api.StableID{}, farEnds: make(map[portKey]DeviceID, len(to.Links)),
	}
	for _, l := range to.Links {
		m.farEnds[portKey{l.From, fold(l.FromPort)}] = l.To
	}
	m.findReturned()
	for joined := true; joined; { // each tier is evidence for the next
		joined = m.joinClear(false)
	}
	m.joinClear(true)
	m.joinByName(m.unchanged)
	m.joinClear(true)
	m.joinHostsByAddress(func(p pairing) bool { return m.freshName(p) || m.samePort(p) })
	m.joinByName(func(p pairing) bool { return from.Devices[p.was].Host })
	m.joinHostsByAddress(func(pairing) bool { return true })
	for joined := true; joined; {
		joined = m.joinSwitches()
	}
	return m
}

// free reports whether two devices have one role, and neither has a match.
func (m *matching) free(p pairing) bool {
	_, matched := m.devices[p.was]
	return !matched && !m.taken[p.is] && m.sameRole(p)
}

func (m *matching) sameRole(p pairing) bool {
	return m.from.Devices[p.was].Host == m.to.Devices[p.is].Host
}

func (m *matching) join(p pairing) { m.devices[p.was], m.taken[p.is] = p.is, true }

func (m *matching) joinByName(accept func(pairing) bool) {
	for was, d := range m.from.Devices {
		is, stays := m.to.Named(d.Name)
		if p := (pairing{DeviceID(was), is}); stays && m.free(p) && accept(p) {
			m.join(p)
		}
	}
}

func (m *matching) joinHostsByAddress(accept func(pairing) bool) {
	for was, d := range m.from.Devices {
		for _, a := range d.Addrs {
			is, owned := m.to.Owner(a)
			if p := (pairing{DeviceID(was), is}); d.Host && owned && m.free(p) && accept(p) {
				m.join(p)
			}
		}
	}
}

// unchanged reports whether a switch has kept most of its cables, names and all.
func (m *matching) unchanged(p pairing) bool {
	was := &m.from.Devices[p.was]
	if was.Host {
		return false
	}
	kept := 0
	for _, l := range was.Out {
		if _, found := m.to.Find(m.from.API(l)); found {
			kept++
		}
	}
	return 2*kept > len(was.Out)
}

// freshName reports whether the old name is gone, and the new one was nobody's.
func (m *matching) freshName(p pairing) bool {
	_, stays := m.to.Named(m.from.Devices[p.was].Name)
	_, existed := m.from.Named(m.to.Devices[p.is].Name)
	return !stays && !existed
}

func (m *matching) sameName(p pairing) bool {
	return fold(m.from.Devices[p.was].Name) == fold(m.to.Devices[p.is].Name)
}

// sameAddress reports whether the two have an address that no other device has in either topology.
func (m *matching) sameAddress(p pairing) bool {
	for _, a := range m.from.Devices[p.was].Addrs {
		if is, owned := m.to.Owner(a); owned && is == p.is && len(m.from.Owners(a)) == 1 {
			return true
		}
	}
	return false
}

// plausible reports whether two switches can be one. A name changes hands only along with an address.
func (m *matching) plausible(p pairing) bool {
	return m.sameName(p) || m.freshName(p) || m.sameAddress(p)
}

// samePort reports whether two hosts are cabled to one port of a switch that has yet to be matched.
func (m *matching) samePort(p pairing) bool {
	for _, old := range m.from.Devices[p.was].Out {
		for _, l := range m.to.Devices[p.is].Out {
			was, is := &m.from.Links[old], &m.to.Links[l]
			above := pairing{was.To, is.To}
			if fold(was.ToPort) == fold(is.ToPort) && m.free(above) && m.plausible(above) {
				return true
			}
		}
	}
	return false
}

// joinSwitches matches the likeliest switches first, and reports whether it matched any.
func (m *matching) joinSwitches() (joined bool) {
	byLabel := map[string][]DeviceID{}
	for _, is := range m.to.switchID {
		if label := firstLabel(m.to.Devices[is].Name); !m.taken[is] {
			byLabel[label] = append(byLabel[label], is)
		}
	}
	scores := map[pairing]int{}
	for _, was := range m.from.switchID {
		if _, matched := m.devices[was]; !matched {
			m.scoreName(was, byLabel[firstLabel(m.from.Devices[was].Name)], scores)
			m.scoreAddresses(was, scores)
			m.scoreCables(was, scores)
		}
	}
	likeliest := func(a, b pairing) int {
		return cmp.Or(cmp.Compare(scores[b], scores[a]), cmp.Compare(a.was, b.was), cmp.Compare(a.is, b.is))
	}
	for _, p := range slices.SortedFunc(maps.Keys(scores), likeliest) {
		if m.free(p) && m.plausible(p) {
			m.join(p)
			joined = true
		}
	}
	return joined
}

// scoreName is given the unmatched switches that have the same name under any domain. Several of those say nothing.
func (m *matching) scoreName(was DeviceID, namesakes []DeviceID, scores map[pairing]int) {
	if is, stays := m.to.Named(m.from.Devices[was].Name); stays {
		scores[pairing{was, is}] += nameWeight
	} else if len(namesakes) == 1 {
		scores[pairing{was, namesakes[0]}] += nameWeight
	}
}

func (m *matching) scoreAddresses(was DeviceID, scores map[pairing]int) {
	namesake, nameStays := m.to.Named(m.from.Devices[was].Name)
	for port, addrs := range m.from.portAddrs[was] {
		for _, a := range addrs {
			is, owned := m.to.Owner(a)
			switch {
			case !owned || len(m.from.Owners(a)) > 1:
			case strings.HasPrefix(fold(port), "lo"):
				scores[pairing{was, is}] += loopbackWeight
			case slices.ContainsFunc(m.from.addresses[a].links, m.from.HostLink), nameStays && namesake != is:
				scores[pairing{was, is}] += cableWeight
			default:
				scores[pairing{was, is}] += addressWeight
			}
		}
	}
}

// scoreCables looks at where the cables of a switch's matched neighbours lead now.
// A host's NICs may be renamed in the same load, so their order counts too.
func (m *matching) scoreCables(was DeviceID, scores map[pairing]int) {
	for _, in := range m.from.Devices[was].In {
		old := &m.from.Links[in]
		neighbour, matched := m.devices[old.From]
		if !matched {
			continue
		}
		before, now := m.from.Devices[old.From].Out, m.to.Devices[neighbour].Out
		i := slices.IndexFunc(now, func(l LinkID) bool { return strings.EqualFold(m.to.Links[l].FromPort, old.FromPort) })
		if i < 0 && m.to.Devices[neighbour].Host && len(before) == len(now) {
			i = slices.Index(before, in)
		}
		if i >= 0 {
			scores[pairing{was, m.to.Links[now[i]].To}] += cableWeight
		}
	}
}

// portsLost counts, for a device of the new topology and a neighbour, its ports that no longer lead there.
func (m *matching) portsLost() map[[2]DeviceID]int {
	lost := map[[2]DeviceID]int{}
	for _, link := range m.from.Links {
		from, fromStays := m.devices[link.From]
		to, toStays := m.devices[link.To]
		if end, cabled := m.farEnds[portKey{from, fold(link.FromPort)}]; fromStays && toStays && (!cabled || end != to) {
			lost[[2]DeviceID{from, to}]++
		}
	}
	return lost
}

// links matches the cables between matched devices: by both ports, then by those of the end that has kept more,
// then by the other's, and then the only one left, unless that is a cable that has returned.
func (m *matching) links() map[LinkID]LinkID {
	type ends struct {
		from, to         DeviceID
		fromPort, toPort string
	}
	matched, taken := m.linksByAddress(), map[LinkID]bool{}
	for _, is := range matched {
		taken[is] = true
	}
	ignore, lost := func(string) string { return "" }, m.portsLost()
	passes := [][2]func(string) string{{fold, fold}, {fold, ignore}, {ignore, fold}, {ignore, ignore}}
	for pass, port := range passes {
		if pass == len(passes)-1 {
			maps.Copy(taken, m.replugged())
		}
		keyOf := func(from, to DeviceID, link *Link) ends {
			if lost[[2]DeviceID{from, to}] > lost[[2]DeviceID{to, from}] {
				return ends{from, to, port[1](link.FromPort), port[0](link.ToPort)}
			}
			return ends{from, to, port[0](link.FromPort), port[1](link.ToPort)}
		}
		// Each cable is taken in one direction, which is the same on both sides.
		before, now := map[ends][]LinkID{}, map[ends][]LinkID{}
		for l, link := range m.from.Links {
			from, fromStays := m.devices[link.From]
			to, toStays := m.devices[link.To]
			if _, done := matched[LinkID(l)]; !done && fromStays && toStays && from < to {
				key := keyOf(from, to, &link)
				before[key] = append(before[key], LinkID(l))
			}
		}
		for l, link := range m.to.Links {
			if !taken[LinkID(l)] && link.From < link.To {
				key := keyOf(link.From, link.To, &link)
				now[key] = append(now[key], LinkID(l))
			}
		}
		for key, was := range before {
			if is := now[key]; len(was) == 1 && len(is) == 1 {
				matched[was[0]], taken[is[0]] = is[0], true
				matched[m.from.Links[was[0]].Reverse] = m.to.Links[is[0]].Reverse
			}
		}
	}
	return matched
}

// linksByAddress matches the cables whose ports went by their addresses, as those do that traces have found.
func (m *matching) linksByAddress() map[LinkID]LinkID {
	matched := map[LinkID]LinkID{}
	for was, link := range m.from.Links {
		near, _ := netip.ParseAddr(link.FromPort) // no port has the zero address
		far, _ := netip.ParseAddr(link.ToPort)
		is, found := m.to.PortLink(near)
		back, foundBack := m.to.PortLink(far)
		from, fromStays := m.devices[link.From]
		to, toStays := m.devices[link.To]
		sameCable := found && foundBack && m.to.Links[is].Reverse == back
		if sameCable && fromStays && toStays && m.to.Links[is].From == from && m.to.Links[is].To == to {
			matched[LinkID(was)] = is
		}
	}
	return matched
}

func firstLabel(name string) string {
	label, _, _ := strings.Cut(fold(name), ".")
	return label
}
