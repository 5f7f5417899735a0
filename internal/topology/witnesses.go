package topology

import (
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/api"
)

// nobody is what a witness says that knows of no device.
const nobody DeviceID = -1

// witnesses are the devices of the new topology that have an old one's name, its address, and its place in the cabling.
// Any one of the three may change in a load, so a match is clear only if two agree.
type witnesses struct{ name, address, place DeviceID }

func (w witnesses) majority() DeviceID {
	switch {
	case w.name != nobody && (w.name == w.address || w.name == w.place):
		return w.name
	case w.address == w.place:
		return w.address
	}
	return nobody
}

// candidates returns the devices that any of them speaks for.
func (w witnesses) candidates() []DeviceID {
	all := slices.DeleteFunc([]DeviceID{w.name, w.address, w.place}, func(d DeviceID) bool { return d == nobody })
	slices.Sort(all)
	return slices.Compact(all)
}

// ballot counts signs for devices.
type ballot map[DeviceID]int

// winner returns the device that has over half of them.
func (b ballot) winner() DeviceID {
	total := 0
	for _, n := range b {
		total += n
	}
	for d, n := range b {
		if 2*n > total {
			return d
		}
	}
	return nobody
}

func (m *matching) witnesses(was DeviceID) witnesses {
	return witnesses{m.byName(was), m.byAddress(was), m.byPlace(was)}
}

func (m *matching) byName(was DeviceID) DeviceID {
	if is, stays := m.to.Named(m.from.Devices[was].Name); stays && m.sameRole(pairing{was, is}) {
		return is
	}
	return nobody
}

// byAddress goes by a switch's loopback, or else by its other addresses, or else by those of its hosts.
func (m *matching) byAddress(was DeviceID) DeviceID {
	loopbacks, others, hosts := ballot{}, ballot{}, ballot{}
	namesake := m.byName(was)
	for port, addrs := range m.from.portAddrs[was] {
		for _, a := range addrs {
			is, owned := m.to.Owner(a)
			switch {
			case !owned || len(m.from.Owners(a)) > 1 || !m.sameRole(pairing{was, is}):
			case strings.HasPrefix(fold(port), "lo"):
				loopbacks[is]++
			case namesake != nobody && namesake != is && m.from.onTrunk(a): // it may have stayed with the far port, which byPlace counts
			default:
				others[is]++
			}
		}
	}
	switch {
	case len(loopbacks) > 0:
		return loopbacks.winner()
	case len(others) > 0 || m.from.Devices[was].Host:
		return others.winner()
	}
	for _, in := range m.from.Devices[was].In {
		if host := m.from.Links[in].From; m.from.Devices[host].Host {
			m.voteForFarEnd(hosts, in, m.byAddress(host))
		}
	}
	return hosts.winner()
}

// onTrunk reports whether an address is that of a cable between switches.
func (t *Topology) onTrunk(a netip.Addr) bool {
	links := t.addresses[a].links
	return len(links) > 0 && !slices.ContainsFunc(links, t.HostLink)
}

// byPlace goes by the ports of the switches that a device was cabled to.
func (m *matching) byPlace(was DeviceID) DeviceID {
	ends := ballot{}
	for _, in := range m.from.Devices[was].In {
		neighbour := m.from.Links[in].From
		is, matched := m.devices[neighbour]
		switch d := &m.from.Devices[neighbour]; {
		case d.Host:
		case matched:
			m.voteForFarEnd(ends, in, is)
		case len(d.Addrs) == 0 && d.Tier > 1: // it has nothing but a name
			m.voteForFarEnd(ends, in, m.byName(neighbour))
		}
	}
	return ends.winner()
}

// voteForFarEnd counts the device to which an old link's port leads now. near is what has become of the port's owner.
func (m *matching) voteForFarEnd(b ballot, old LinkID, near DeviceID) {
	link := &m.from.Links[old]
	if is, cabled := m.farEnds[portKey{near, fold(link.FromPort)}]; cabled && m.sameRole(pairing{link.To, is}) {
		b[is]++
	}
}

// joinClear matches the hosts, or the switches, on which two witnesses agree. It reports whether there were any.
// Those that have kept both name and address come first.
func (m *matching) joinClear(hosts bool) (joined bool) {
	for _, withPlace := range []bool{false, true} {
		for id, d := range m.from.Devices {
			was := DeviceID(id)
			if _, matched := m.devices[was]; matched || d.Host != hosts {
				continue
			}
			w := witnesses{m.byName(was), m.byAddress(was), nobody}
			if withPlace {
				w.place = m.byPlace(was)
			}
			if p := (pairing{was, w.majority()}); p.is != nobody && m.free(p) {
				m.join(p)
				joined = true
			}
		}
	}
	return joined
}

// findReturned sets aside the devices that are back with the name and an address that they left with.
// Whatever stood in for them meanwhile was another machine.
func (m *matching) findReturned() {
	for id, d := range m.to.Devices {
		if _, inUse := m.from.Named(d.Name); inUse {
			continue
		}
		last := m.from.LastNamed(d.Name)
		if _, present := m.from.DeviceByStable(last); present || last == "" {
			continue
		}
		tenures := m.from.Tenures(last)
		left := tenures[len(tenures)-1]
		if fold(left.Name) == fold(d.Name) && left.Host == d.Host && m.hasAgain(DeviceID(id), left.Addrs) {
			m.returned[DeviceID(id)], m.taken[DeviceID(id)] = last, true
		}
	}
}

// hasAgain reports whether a device's own addresses have one of some former ones, and none that another device has brought along.
func (m *matching) hasAgain(is DeviceID, former []netip.Addr) (again bool) {
	for _, a := range m.to.Devices[is].Addrs {
		switch {
		case len(m.to.Owners(a)) > 1:
		case slices.Contains(former, a) && !m.inherited(a, is):
			again = true
		case len(m.from.Owners(a)) == 1:
			return false
		}
	}
	return again
}

// inherited reports whether an address has passed to a device that had others before, and is cabled as the new one is.
// A stand-in would have come with the address.
func (m *matching) inherited(a netip.Addr, is DeviceID) bool {
	was, owned := m.from.Owner(a)
	return owned && m.samePort(pairing{was, is}) && !slices.Contains(m.from.Tenures(m.from.StableDevice(was))[0].Addrs, a)
}

// Doubt is a device whose name, addresses and cables disagree about what a load has made of it.
type Doubt struct {
	ID         api.StableID
	Name       string   // before the load
	Candidates []string // after it
}

// Doubts returns those that loading a topology after another would leave.
func Doubts(from, to *Topology) (doubts []Doubt) {
	m := match(from, to)
	said, settled := make([]witnesses, len(from.Devices)), map[DeviceID]bool{}
	for was := range said {
		said[was] = m.witnesses(DeviceID(was))
		if is, matched := m.devices[DeviceID(was)]; matched && said[was].majority() == is {
			settled[is] = true
		}
	}
	for was, w := range said {
		is, matched := m.devices[DeviceID(was)]
		rival := func(d DeviceID) bool { return !settled[d] && (!matched || d != is) }
		disputed := len(w.candidates()) > 1 || w.majority() != nobody
		if matched && settled[is] || !disputed || !slices.ContainsFunc(w.candidates(), rival) {
			continue
		}
		doubt := Doubt{ID: from.StableDevice(DeviceID(was)), Name: from.Devices[was].Name}
		for _, d := range w.candidates() {
			doubt.Candidates = append(doubt.Candidates, to.Devices[d].Name)
		}
		doubts = append(doubts, doubt)
	}
	return doubts
}
