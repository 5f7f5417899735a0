package importer

import (
	"cmp"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// alias is another name of a port, as SONiC gives its neighbours.
type alias struct {
	end
	name string
}

func (d *draft) eachRow(do func(*topology.Row)) {
	for _, rows := range [][]topology.Row{d.rows, d.sightings, d.observed, d.fallback} {
		for i := range rows {
			do(&rows[i])
		}
	}
}

// settleNames gives each device and port one name.
func (d *draft) settleNames() {
	long := map[string]string{} // leaf1.example.com for leaf1; "" if there are several
	d.eachRow(func(r *topology.Row) {
		for _, name := range []string{r.Device, r.PeerDevice} {
			if short, _, dotted := strings.Cut(key(name), "."); dotted {
				if other, seen := long[short]; !seen {
					long[short] = name
				} else if key(other) != key(name) {
					long[short] = ""
				}
			}
		}
	})
	d.checkNamesakes(long)
	full := func(name string) string {
		name = cmp.Or(d.chassis[key(name)], name)
		return cmp.Or(long[key(name)], name)
	}
	for i := range d.clues {
		d.clues[i].device = full(d.clues[i].device)
	}
	for i := range d.stacks {
		d.stacks[i].device = full(d.stacks[i].device)
	}
	ports := map[end]string{}
	for _, a := range d.aliases {
		ports[end{full(a.device), a.port}.key()] = a.name
	}
	for _, a := range d.aliases { // one port's alias may be another's name
		delete(ports, end{full(a.device), a.name}.key())
	}
	d.eachRow(func(r *topology.Row) {
		r.Device, r.PeerDevice = full(r.Device), full(r.PeerDevice)
		r.Port, r.PeerPort = cmp.Or(ports[near(*r).key()], r.Port), cmp.Or(ports[far(*r).key()], r.PeerPort)
	})
}

// checkNamesakes looks at a short name that comes with its long one. They are two devices if one topology has both, or their chassis differ.
// Else they are one, which is worth a note if one file has both, or each has a file of the same format.
func (d *draft) checkNamesakes(long map[string]string) {
	type use struct{ file, name string }
	used := map[use]bool{}
	d.eachRow(func(r *topology.Row) { used[use{r.File, key(r.Device)}] = true })
	d.eachRow(func(r *topology.Row) {
		for _, short := range []string{r.Device, r.PeerDevice} {
			if name := long[key(short)]; name != "" && (d.verbatim[r.File] && short == r.Device && used[use{r.File, key(name)}] || d.otherChassis(short, name)) {
				delete(long, key(short))
			}
		}
	})
	d.eachRow(func(r *topology.Row) {
		if name := long[key(r.Device)]; name != "" && (used[use{r.File, key(name)}] || d.bothDescribed(r.Device, name)) {
			d.note("took these for one device, with and without its domain: %s", r.Device+" and "+name)
		}
	})
}

func (d *draft) otherChassis(a, b string) bool {
	x, y := d.ids[key(a)], d.ids[key(b)]
	return len(x) > 0 && len(y) > 0 && !slices.ContainsFunc(x, func(id string) bool { return slices.Contains(y, id) })
}

func (d *draft) bothDescribed(a, b string) bool {
	return slices.ContainsFunc([]string{"lldp/", "sonic/"}, func(format string) bool {
		return d.described[format+key(a)] != "" && d.described[format+key(b)] != ""
	})
}
