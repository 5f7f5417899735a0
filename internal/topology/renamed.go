package topology

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"
)

// Renamed returns the new names of the hosts and ToRs that have one, by their old names.
// A host is known by its address, and a ToR as successor says. If either name is in both topologies, and so has changed hands,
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
	hostsAt := map[DeviceID]map[DeviceID]int{} // for each ToR, how many of its hosts' cables lead to each switch now
	byOrder := map[DeviceID]DeviceID{}         // failing all else, where the same cable of a host's leads, going by their order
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
		for n, old := range was.Out {
			if out := to.Devices[host].Out; len(out) == len(was.Out) {
				byOrder[from.Links[old].To] = to.Links[out[n]].To
			}
			for _, l := range to.Devices[host].Out {
				// A host's NICs may be renamed in the same load.
				wasToR, isToR := from.Links[old].To, to.Links[l].To
				only := len(was.Out) == 1 && len(to.Devices[host].Out) == 1
				if hostsAt[wasToR] == nil {
					hostsAt[wasToR] = map[DeviceID]int{}
				}
				if only || fold(to.Links[l].FromPort) == fold(from.Links[old].FromPort) || shareAddress(from, to, &from.Devices[wasToR], &to.Devices[isToR]) {
					hostsAt[wasToR][isToR]++
				}
			}
		}
	}
	byLabel := switchesByFirstLabel(to)
	scores, claims := map[DeviceID]map[DeviceID]int{}, map[DeviceID]int{}
	for tor, hosts := range hostsAt {
		scores[tor] = likeness(from, to, &from.Devices[tor], hosts, byLabel)
		if is, ok := highest(scores[tor]); ok {
			claims[is] = max(claims[is], scores[tor][is])
		}
	}
	for tor, score := range scores {
		if is, ok := successor(from, to, &from.Devices[tor], score, claims); ok {
			note(&from.Devices[tor], &to.Devices[is])
		} else if is, ok := byOrder[tor]; ok {
			note(&from.Devices[tor], &to.Devices[is])
		}
	}
	return renamed
}

// successor returns the switch that is most like a ToR. If the ToR's name is gone, it passes over those that are
// other racks' if it can: one that keeps its name and has no address of the ToR's, or that another ToR claims with a higher score.
func successor(from, to *Topology, was *Device, score, claims map[DeviceID]int) (DeviceID, bool) {
	free := maps.Clone(score)
	maps.DeleteFunc(free, func(d DeviceID, n int) bool {
		_, existed := from.Named(to.Devices[d].Name)
		return n < claims[d] || existed && !shareAddress(from, to, was, &to.Devices[d])
	})
	if _, stays := to.Named(was.Name); stays || len(free) == 0 {
		return highest(score)
	}
	return highest(free)
}

// likeness scores switches by how many of a ToR's hosts and addresses they have. If the ToR's name is gone,
// that name under another domain counts for more than one of those, and less than two.
func likeness(from, to *Topology, was *Device, hosts map[DeviceID]int, byLabel map[string][]DeviceID) map[DeviceID]int {
	score := map[DeviceID]int{}
	for d, n := range hosts {
		score[d] = 2 * n
	}
	for _, a := range was.Addrs {
		if d, owned := to.Owner(a); owned && len(from.Owners(a)) == 1 && !to.Devices[d].Host {
			score[d] += 2
		}
	}
	if same, stays := to.Named(was.Name); stays {
		score[same]++
	} else {
		for _, d := range byLabel[firstLabel(was.Name)] {
			if _, existed := from.Named(to.Devices[d].Name); !existed {
				score[d] += 3
			}
		}
	}
	return score
}

func highest(score map[DeviceID]int) (best DeviceID, ok bool) {
	for d, n := range score {
		if !ok || n > score[best] || n == score[best] && d < best {
			best, ok = d, true
		}
	}
	return best, ok
}

func firstLabel(name string) string {
	label, _, _ := strings.Cut(fold(name), ".")
	return label
}

func switchesByFirstLabel(t *Topology) map[string][]DeviceID {
	index := map[string][]DeviceID{}
	for id, d := range t.Devices {
		if !d.Host {
			index[firstLabel(d.Name)] = append(index[firstLabel(d.Name)], DeviceID(id))
		}
	}
	return index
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
