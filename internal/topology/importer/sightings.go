package importer

import (
	"cmp"
	"net"
	"regexp"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// matchSightings makes cables of what each device saw of its neighbours.
func (d *draft) matchSightings() {
	type pair struct{ from, to string }
	between := map[pair][]topology.Row{}
	var pairs []pair
	own := map[end]bool{} // ports as their own device names them
	for _, r := range d.onePerPort() {
		p := pair{key(r.Device), key(r.PeerDevice)}
		if between[p] == nil {
			pairs = append(pairs, p)
		}
		between[p], own[near(r).key()] = append(between[p], r), true
	}
	for _, p := range pairs {
		back := pair{p.to, p.from}
		ours, theirs := between[p], between[back]
		delete(between, p)
		if delete(between, back); p == back {
			theirs = nil
		}
		for _, r := range d.matchEnds(ours, theirs, own) {
			d.addCable(r)
		}
	}
}

// onePerPort chooses where a port has several neighbours, as when a server's BMC, NIC or virtual machines speak LLDP too.
func (d *draft) onePerPort() (chosen []topology.Row) {
	sees, byPort := map[[2]string]bool{}, map[end][]topology.Row{}
	for _, r := range d.sightings {
		sees[[2]string{key(r.Device), key(r.PeerDevice)}] = true
		if !slices.ContainsFunc(byPort[near(r).key()], func(o topology.Row) bool { return key(o.PeerDevice) == key(r.PeerDevice) }) {
			byPort[near(r).key()] = append(byPort[near(r).key()], r)
		}
	}
	known := d.roleClues()
	preferences := []func(topology.Row) bool{
		func(r topology.Row) bool { _, err := net.ParseMAC(r.PeerDevice); return err != nil },
		func(r topology.Row) bool { return key(r.PeerDevice) != key(r.Device) },
		func(r topology.Row) bool { return sees[[2]string{key(r.PeerDevice), key(r.Device)}] },
		func(r topology.Row) bool { return known[key(r.PeerDevice)].role == topology.RoleSwitch },
	}
	for _, first := range d.sightings {
		all := byPort[near(first).key()]
		delete(byPort, near(first).key())
		best := all
		for _, prefer := range preferences {
			if slices.ContainsFunc(best, prefer) {
				best = slices.DeleteFunc(slices.Clone(best), func(r topology.Row) bool { return !prefer(r) })
			}
		}
		if len(best) > 1 {
			d.note("left out the neighbours seen on %s: there are several, and none is sure to be the cable's other end; --exclude the wrong ones", near(first).String())
			continue
		}
		for _, r := range all {
			if _, err := net.ParseMAC(r.PeerDevice); r != best[0] && err == nil {
				d.note("left out a second, nameless neighbour: %s", r.PeerDevice+" on "+near(r).String())
			} else if r != best[0] {
				d.note("left out a second neighbour: %s", r.PeerDevice+" on "+near(r).String())
			}
		}
		chosen = append(chosen, best...)
	}
	return chosen
}

// matchEnds joins two devices' sightings of each other. A device may advertise a port under another name than its own.
func (d *draft) matchEnds(ours, theirs []topology.Row, own map[end]bool) (cables []topology.Row) {
	var unmatched []topology.Row
	for _, r := range ours {
		i := slices.IndexFunc(theirs, func(o topology.Row) bool {
			there, here := far(r).key() == near(o).key(), far(o).key() == near(r).key()
			return there && (here || !own[far(o).key()]) || here && !own[far(r).key()]
		})
		if i < 0 {
			unmatched = append(unmatched, r)
			continue
		}
		r.PeerPort = theirs[i].Port
		cables, theirs = append(cables, r), slices.Delete(theirs, i, i+1)
	}
	rest := slices.Concat(unmatched, theirs)
	if len(unmatched) != len(theirs) || slices.ContainsFunc(rest, func(r topology.Row) bool { return own[far(r).key()] }) {
		return append(cables, rest...)
	}
	// Both ends use aliases, and those run in the order of the ports.
	slices.SortFunc(unmatched, func(a, b topology.Row) int { return comparePorts(a.PeerPort, b.PeerPort) })
	slices.SortFunc(theirs, func(a, b topology.Row) int { return comparePorts(a.Port, b.Port) })
	for i, r := range unmatched {
		if r.PeerPort = theirs[i].Port; len(unmatched) > 1 {
			d.note("both ends advertise aliases, so parallel cables were matched in the order of their ports: %s", r.Device+" to "+r.PeerDevice)
		}
		cables = append(cables, r)
	}
	return cables
}

var number = regexp.MustCompile(`\d+`)

// comparePorts puts etp9 before etp10.
func comparePorts(a, b string) int {
	padded := func(port string) string {
		return number.ReplaceAllStringFunc(port, func(n string) string { return strings.Repeat("0", max(0, 8-len(n))) + n })
	}
	return cmp.Compare(padded(a), padded(b))
}
