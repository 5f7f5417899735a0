package topology

import (
	"maps"
	"slices"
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
