package topology

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"
)

// Change is what one topology has and another lacks, of one kind. Both lists are sorted.
type Change struct{ Added, Removed []string }

// Diff is how two topologies differ. Letter case does not count, and nor do the addresses of devices that come or go.
type Diff struct{ Hosts, Switches, Cables, Addresses Change }

// Compare returns what changes from one topology to the next.
func Compare(from, to *Topology) (d Diff) {
	had, has := from.inventory(to), to.inventory(from)
	for kind, change := range [...]*Change{&d.Hosts, &d.Switches, &d.Cables, &d.Addresses} {
		change.Added, change.Removed = has[kind].without(had[kind]), had[kind].without(has[kind])
	}
	return d
}

// names is a set, by folded name.
type names map[string]string

func (n names) add(name string) { n[fold(name)] = name }

func (n names) without(other names) (rest []string) {
	for _, folded := range slices.Sorted(maps.Keys(n)) {
		if other[folded] == "" {
			rest = append(rest, n[folded])
		}
	}
	return rest
}

// inventory lists the kinds in the order of Diff's fields.
func (t *Topology) inventory(other *Topology) [4]names {
	hosts, switches, cables, addresses := names{}, names{}, names{}, names{}
	for id, d := range t.Devices {
		if d.Host {
			hosts.add(d.Name)
		} else {
			switches.add(d.Name)
		}
		for _, l := range d.Out {
			if link := t.API(l); fold(link.FromDevice) < fold(link.ToDevice) {
				cables.add(link.FromDevice + ":" + link.FromPort + " to " + link.ToDevice + ":" + link.ToPort)
			}
		}
		if _, stays := other.Named(d.Name); !stays {
			continue
		}
		for port, addrs := range t.portAddrs[id] {
			for _, a := range addrs {
				name := d.Name + ":" + port + " " + a.String()
				if vrf := t.addresses[a].vrf; vrf != "" {
					name += " in " + vrf
				}
				addresses.add(name)
			}
		}
	}
	return [...]names{hosts, switches, cables, addresses}
}

// Renamed returns the new names of the hosts and ToRs that have one, by their old names.
// A host is known by its address, and a ToR by its hosts. If either name is in both topologies, and so has changed hands,
// it takes more: a host must keep its cable too, and a ToR an address.
func Renamed(from, to *Topology) map[string]string {
	renamed := map[string]string{}
	note := func(was, is *Device) {
		same, stays := to.Named(was.Name)
		_, existed := from.Named(is.Name)
		if _, noted := renamed[was.Name]; noted || was.Host != is.Host || fold(was.Name) == fold(is.Name) {
			return
		}
		if stays && shareAddress(from, to, was, &to.Devices[same]) {
			return
		}
		if !stays && !existed || was.Host && sameCable(from, to, was, is) || !was.Host && shareAddress(from, to, was, is) {
			renamed[was.Name] = is.Name
		}
	}
	for i := range from.Devices {
		was := &from.Devices[i]
		if !was.Host {
			continue
		}
		for _, a := range was.Addrs {
			if owner, ok := to.Owner(a); ok {
				note(was, &to.Devices[owner])
			}
		}
		host, stays := to.Named(cmp.Or(renamed[was.Name], was.Name))
		if !stays {
			continue
		}
		for _, old := range was.Out {
			for _, l := range to.Devices[host].Out {
				// A host's NICs may be renamed in the same load.
				wasToR, isToR := &from.Devices[from.Links[old].To], &to.Devices[to.Links[l].To]
				only := len(was.Out) == 1 && len(to.Devices[host].Out) == 1
				if only || fold(to.Links[l].FromPort) == fold(from.Links[old].FromPort) || shareAddress(from, to, wasToR, isToR) {
					note(wasToR, isToR)
				}
			}
		}
	}
	return renamed
}

// Reassigned returns, in lower case, the names that both topologies have, and that a renaming gives to another device.
func Reassigned(from, to *Topology, renamed map[string]string) map[string]bool {
	names := map[string]bool{}
	for was, is := range renamed {
		if _, stays := to.Named(was); stays {
			names[strings.ToLower(was)] = true
		}
		if _, existed := from.Named(is); existed {
			names[strings.ToLower(is)] = true
		}
	}
	return names
}

// shareAddress reports whether devices of two topologies have an address that no other has in either.
func shareAddress(from, to *Topology, was, is *Device) bool {
	return slices.ContainsFunc(was.Addrs, func(a netip.Addr) bool {
		return len(from.Owners(a)) == 1 && len(to.Owners(a)) == 1 && slices.Contains(is.Addrs, a)
	})
}

// sameCable reports whether devices of two topologies are on one port of a third, which may have been renamed too.
func sameCable(from, to *Topology, was, is *Device) bool {
	return slices.ContainsFunc(was.Out, func(old LinkID) bool {
		return slices.ContainsFunc(is.Out, func(l LinkID) bool {
			a, b := &from.Devices[from.Links[old].To], &to.Devices[to.Links[l].To]
			_, stays := to.Named(a.Name)
			_, existed := from.Named(b.Name)
			return fold(from.Links[old].ToPort) == fold(to.Links[l].ToPort) && (fold(a.Name) == fold(b.Name) || !stays && !existed || shareAddress(from, to, a, b))
		})
	})
}
