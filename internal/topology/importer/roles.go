package importer

import (
	"fmt"
	"maps"
	"regexp"
	"slices"

	"dropsight/internal/topology"
)

// node is a device while its role is being settled.
type node struct {
	name       string
	role       string // empty while unknown
	sure       bool
	routes     bool
	neighbours map[*node]bool
}

// setRoles gives every row its device's role, or fails if one that matters cannot be told.
// A server taken for a switch is never probed, and a switch taken for a server cuts the paths through it.
func (d *draft) setRoles(hosts *regexp.Regexp) error {
	d.addNaming()
	d.addImageClues()
	nodes := d.graph()
	for id, c := range d.roleClues() {
		if n := nodes[id]; n != nil {
			n.role, n.sure = c.role, c.weight >= platform
		}
	}
	for id := range d.devicesWith(routing) {
		if n := nodes[id]; n != nil {
			n.routes = true
		}
	}
	if hosts != nil {
		for _, n := range nodes {
			if n.role, n.sure = topology.RoleSwitch, true; hosts.MatchString(n.name) {
				n.role = topology.RoleHost
			}
		}
	}
	if unknown := inferRoles(slices.Collect(maps.Values(nodes))); len(unknown) > 0 {
		return fmt.Errorf("cannot tell whether these are hosts or switches: %s; give --hosts a pattern that matches every host and no switch, such as --hosts '^(web|gpu)'",
			someNames(unknown))
	}
	for i := range d.rows {
		n := nodes[key(d.rows[i].Device)]
		if d.rows[i].Role = n.role; !n.sure {
			d.note(map[string]string{
				topology.RoleHost: "took %s for hosts; --hosts settles it", topology.RoleSwitch: "took %s for switches; --hosts settles it",
			}[n.role], n.name)
			n.sure = true
		}
	}
	return nil
}

func (d *draft) graph() map[string]*node {
	nodes := map[string]*node{}
	get := func(name string) *node {
		if nodes[key(name)] == nil {
			nodes[key(name)] = &node{name: name, neighbours: map[*node]bool{}}
		}
		return nodes[key(name)]
	}
	for _, r := range d.rows {
		if n := get(r.Device); r.PeerDevice != "" {
			n.neighbours[get(r.PeerDevice)] = true
		}
	}
	return nodes
}

// inferRoles fills in what the cabling shows, and returns the names of the devices that remain in doubt.
// A device that is cabled only to several switches is among them: a spine and a multi-homed server look alike.
func inferRoles(nodes []*node) (unknown []string) {
	for _, n := range nodes {
		switch {
		case len(n.neighbours) > 1 || n.role != "":
		case n.routes:
			unknown = append(unknown, n.name)
		default: // nothing passes through it
			n.role = topology.RoleHost
		}
	}
	settled := map[*node]string{}
	for _, n := range nodes {
		if len(n.neighbours) <= 1 || n.sure {
			continue
		}
		hosts, dependent := 0, false
		for other := range n.neighbours {
			if other.role == topology.RoleHost {
				hosts++
				dependent = dependent || len(other.neighbours) == 1
			}
		}
		switch {
		case n.role == "" && (dependent || hosts > 1):
			settled[n] = topology.RoleSwitch
		case n.role == "", n.role == topology.RoleHost && dependent: // it looks like a host, but is another's only way out
			unknown = append(unknown, n.name)
		}
	}
	for n, role := range settled {
		n.role = role
	}
	return unknown
}
