package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// draft gathers rows. Their roles are set last, since any file may state one.
type draft struct {
	file    string // being read
	rows    []topology.Row
	roles   map[string]string // by key, where a file states it
	skipped map[string]bool   // by key: devices that a file says are outside the fabric
	notes   []string

	observed []topology.Row // addresses found on a device, which may be anycast
	fallback []topology.Row // addresses to use if a device has no other
}

func key(device string) string { return strings.ToLower(device) }

type end struct{ device, port string }

func (d *draft) row(e end, address string, line int) topology.Row {
	return topology.Row{Device: e.device, Port: e.port, Address: address, File: d.file, Line: line}
}

func (d *draft) addCable(a, b end, line int) {
	near, far := d.row(a, "", line), d.row(b, "", line)
	near.PeerDevice, near.PeerPort, far.PeerDevice, far.PeerPort = b.device, b.port, a.device, a.port
	d.rows = append(d.rows, near, far)
}

func (d *draft) addAddress(e end, address string, line int) {
	if address != "" {
		d.rows = append(d.rows, d.row(e, address, line))
	}
}

// describe takes a device's role from the word that another tool has for it, if that settles it.
func (d *draft) describe(device, word string) {
	switch word = strings.ToLower(word); word {
	case "host", "server", "client":
		d.roles[key(device)] = topology.RoleHost
	case "switch", "router", "tor", "leaf", "agg", "spine", "superspine", "core", "exit", "border":
		d.roles[key(device)] = topology.RoleSwitch
	case "oob-switch", "oob-server", "fake":
		d.skipped[key(device)] = true
	}
}

func (d *draft) notef(format string, args ...any) {
	d.notes = append(d.notes, fmt.Sprintf(format, args...))
}

// noteNames fills format's one %s with the first few names, if there are any.
func (d *draft) noteNames(names []string, format string) {
	const shown = 5
	switch {
	case len(names) > shown:
		d.notef(format, fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown))
	case len(names) > 0:
		d.notef(format, strings.Join(names, ", "))
	}
}

// joinShortNames renames leaf1 to leaf1.example.com, where just one such name is in use.
func (d *draft) joinShortNames() {
	long := map[string]string{} // "" if there are several
	for _, r := range d.rows {
		if short, _, dotted := strings.Cut(key(r.Device), "."); dotted {
			if other, seen := long[short]; !seen {
				long[short] = r.Device
			} else if key(other) != key(r.Device) {
				long[short] = ""
			}
		}
	}
	for _, rows := range [][]topology.Row{d.rows, d.observed, d.fallback} {
		for i := range rows {
			for _, name := range []*string{&rows[i].Device, &rows[i].PeerDevice} {
				if full := long[key(*name)]; full != "" {
					if role := d.roles[key(*name)]; role != "" {
						d.roles[key(full)] = role
					}
					*name = full
				}
			}
		}
	}
}

func (d *draft) exclude(pattern *regexp.Regexp) {
	out := func(device, port string) bool {
		return device != "" && (d.skipped[key(device)] || pattern != nil && (pattern.MatchString(device) || pattern.MatchString(device+":"+port)))
	}
	gone := map[end]bool{} // the far ends too, with their addresses
	for _, r := range d.rows {
		if out(r.PeerDevice, r.PeerPort) {
			gone[end{key(r.Device), key(r.Port)}] = true
		}
	}
	for _, rows := range []*[]topology.Row{&d.rows, &d.observed, &d.fallback} {
		*rows = slices.DeleteFunc(*rows, func(r topology.Row) bool {
			return out(r.Device, r.Port) || gone[end{key(r.Device), key(r.Port)}]
		})
	}
}

// setRoles guesses where it must: a device is a host if it has one neighbour, or is named like one.
func (d *draft) setRoles(hosts *regexp.Regexp) {
	neighbours := map[string][]string{}
	for _, r := range d.rows {
		if known := neighbours[key(r.Device)]; r.PeerDevice != "" && len(known) < 2 && !slices.Contains(known, key(r.PeerDevice)) {
			neighbours[key(r.Device)] = append(known, key(r.PeerDevice))
		}
	}
	hostLike := regexp.MustCompile(`(?i)^(host|server|srv|client|compute|worker|storage|h\d)`)
	guessed := map[string][]string{}
	for i := range d.rows {
		r := &d.rows[i]
		role := topology.RoleSwitch
		switch stated := d.roles[key(r.Device)]; {
		case hosts != nil:
			if hosts.MatchString(r.Device) {
				role = topology.RoleHost
			}
		case stated != "":
			role = stated
		default:
			if len(neighbours[key(r.Device)]) == 1 || hostLike.MatchString(r.Device) {
				role = topology.RoleHost
			}
			guessed[role] = append(guessed[role], r.Device)
		}
		r.Role, d.roles[key(r.Device)] = role, role
	}
	d.noteNames(guessed[topology.RoleHost], "took %s for hosts; --hosts settles it")
	d.noteNames(guessed[topology.RoleSwitch], "took %s for switches; --hosts settles it")
}

// settleAddresses adds the observed addresses that belong to one device alone, and then the fallbacks.
func (d *draft) settleAddresses() {
	present, numbered := map[string]bool{}, map[string]bool{}
	for _, r := range d.rows {
		present[key(r.Device)] = true
		numbered[key(r.Device)] = numbered[key(r.Device)] || r.Address != ""
	}
	add := func(rows []topology.Row) (devices []string) {
		owner, shared := map[string]string{}, map[string]bool{}
		for _, r := range rows {
			shared[r.Address] = shared[r.Address] || owner[r.Address] != "" && owner[r.Address] != key(r.Device)
			owner[r.Address] = key(r.Device)
		}
		for _, r := range rows {
			if present[key(r.Device)] && !shared[r.Address] {
				r.Role, numbered[key(r.Device)] = d.roles[key(r.Device)], true
				d.rows, devices = append(d.rows, r), append(devices, r.Device)
			}
		}
		slices.Sort(devices)
		return slices.Compact(devices)
	}
	add(d.observed)
	d.fallback = slices.DeleteFunc(d.fallback, func(r topology.Row) bool { return numbered[key(r.Device)] })
	d.noteNames(add(d.fallback), "only a management address is known for %s; replace it if the fabric does not use it")
}
