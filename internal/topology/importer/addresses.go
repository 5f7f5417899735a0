package importer

import (
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// stack says that a bond, bridge or VLAN of a device rests on another of its interfaces.
type stack struct{ device, upper, lower string }

// settleAddresses adds the observed addresses, and then the fallbacks for devices that still have none.
func (d *draft) settleAddresses() {
	roles, numbered := map[string]string{}, map[string]bool{}
	for _, r := range d.rows {
		roles[key(r.Device)] = r.Role
		numbered[key(r.Device)] = numbered[key(r.Device)] || r.Address != ""
	}
	add := func(rows []topology.Row) []topology.Row {
		rows = slices.DeleteFunc(rows, func(r topology.Row) bool { return roles[key(r.Device)] == "" })
		for i, r := range rows {
			rows[i].Role = roles[key(r.Device)]
		}
		rows = d.withoutClashes(rows)
		for _, r := range rows {
			numbered[key(r.Device)] = true
		}
		d.rows = append(d.rows, rows...)
		return rows
	}
	for _, r := range d.observed {
		if roles[key(r.Device)] == "" {
			d.note("left out %s, for want of any cable", r.Device)
		}
	}
	add(d.onTheirPorts(d.observed, roles))
	for _, r := range add(slices.DeleteFunc(d.fallback, func(r topology.Row) bool { return numbered[key(r.Device)] })) {
		d.note("only a management address is known for %s; replace it if the fabric does not use it", r.Device)
	}
}

// bare drops the prefix length, and spells an address one way.
func bare(address string) string {
	address, _, _ = strings.Cut(address, "/")
	if a, err := netip.ParseAddr(address); err == nil {
		return a.String()
	}
	return address
}

// withoutClashes drops the addresses that a host shares with another device. Switches may share one.
func (d *draft) withoutClashes(rows []topology.Row) []topology.Row {
	first, clash := map[string]topology.Row{}, map[string]bool{}
	for _, r := range slices.Concat(d.rows, rows) {
		a := bare(r.Address)
		if other, seen := first[a]; !seen {
			first[a] = r
		} else if key(other.Device) != key(r.Device) && (r.Role == topology.RoleHost || other.Role == topology.RoleHost) {
			clash[a] = true
		}
	}
	return slices.DeleteFunc(rows, func(r topology.Row) bool {
		if clash[bare(r.Address)] {
			d.note("left out %s, which a host shares with another device", bare(r.Address))
		}
		return clash[bare(r.Address)]
	})
}

// onTheirPorts drops the addresses of bonds, bridges and VLANs that rest on no cable. It moves those that rest on
// only some of a host's cables to those ports, since the topology takes an address with no port to use them all.
func (d *draft) onTheirPorts(observed []topology.Row, roles map[string]string) (rows []topology.Row) {
	cabled, cables, lower := map[end]bool{}, map[string]int{}, map[end][]string{}
	for _, r := range d.rows {
		if r.PeerDevice != "" && !cabled[near(r).key()] {
			cabled[near(r).key()] = true
			cables[key(r.Device)]++
		}
	}
	for _, s := range d.stacks {
		upper := end{s.device, s.upper}.key()
		lower[upper] = append(lower[upper], s.lower)
	}
	for _, r := range observed {
		var ports []string
		for under, i := []string{r.Port}, 0; i < len(under); i++ {
			e := end{r.Device, under[i]}.key()
			if cabled[e] {
				ports = append(ports, under[i])
			}
			for _, port := range lower[e] {
				if !slices.Contains(under, port) {
					under = append(under, port)
				}
			}
		}
		switch stacked := lower[near(r).key()] != nil; {
		case stacked && len(ports) == 0:
		case stacked && len(ports) < cables[key(r.Device)] && roles[key(r.Device)] == topology.RoleHost:
			for _, r.Port = range ports {
				rows = append(rows, r)
			}
		default:
			rows = append(rows, r)
		}
	}
	return rows
}
