package importer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

type clabTopology struct {
	Defaults             clabNode
	Kinds, Groups, Nodes map[string]clabNode
	Links                []yaml.Node
}

type clabNode struct {
	Kind, Group string
	Labels      map[string]string
	Exec        []string
}

type clabLink struct {
	Endpoints  []clabEnd
	IPv4, IPv6 []string // in the order of Endpoints
}

type clabEnd struct{ Node, Interface, IPv4, IPv6 string }

// UnmarshalYAML takes the brief form, "leaf1:e1-1", as well as the extended one.
func (e *clabEnd) UnmarshalYAML(n *yaml.Node) error {
	if n.Kind == yaml.ScalarNode {
		e.Node, e.Interface, _ = strings.Cut(n.Value, ":")
		return nil
	}
	type extended clabEnd
	return n.Decode((*extended)(e))
}

func (d *draft) readContainerlab(text []byte) error {
	var file struct{ Topology clabTopology }
	if err := yaml.Unmarshal(text, &file); err != nil {
		return err
	}
	lab := file.Topology
	if len(lab.Nodes) == 0 {
		return errors.New("not a containerlab file: it has no topology.nodes")
	}
	for _, n := range lab.Links {
		var link clabLink
		if err := n.Decode(&link); err != nil {
			return err
		}
		if err := d.addClabLink(lab, link, n.Line); err != nil {
			return fmt.Errorf("line %d: %w", n.Line, err)
		}
	}
	// Linux nodes are usually numbered by a command.
	addressCommand := regexp.MustCompile(`\bip\s+(?:-[46]\s+)?a\w*\s+add\s+(\S+)\s+dev\s+([\w.-]+)`)
	for _, name := range slices.Sorted(maps.Keys(lab.Nodes)) {
		node := lab.Nodes[name]
		group := lab.Groups[cmp.Or(node.Group, lab.Defaults.Group)]
		kind := cmp.Or(node.Kind, group.Kind, lab.Defaults.Kind, "linux")
		if !slices.Contains([]string{"linux", "host", "ext-container", "generic_vm"}, kind) {
			d.describe(name, "switch")
		}
		d.describe(name, node.Group)
		for _, layer := range []clabNode{lab.Defaults, lab.Kinds[kind], group, node} {
			d.describe(name, layer.Labels["role"])
		}
		for _, found := range addressCommand.FindAllStringSubmatch(strings.Join(node.Exec, "\n"), -1) {
			d.observed = append(d.observed, d.row(end{name, found[2]}, found[1], 0))
		}
	}
	return nil
}

func (d *draft) addClabLink(lab clabTopology, link clabLink, line int) error {
	if len(link.Endpoints) == 0 { // one end only: macvlan, vxlan, dummy and the like
		return nil
	}
	if len(link.Endpoints) != 2 {
		return errors.New("a link needs two endpoints")
	}
	var ends [2]end
	for i, e := range link.Endpoints {
		if _, known := lab.Nodes[e.Node]; !known {
			if slices.Contains([]string{"host", "mgmt-net", "macvlan"}, e.Node) { // it leaves the lab
				return nil
			}
			return fmt.Errorf("node %q is not in topology.nodes", e.Node)
		}
		ends[i] = end{e.Node, e.Interface}
	}
	d.addCable(ends[0], ends[1], line)
	for i, e := range link.Endpoints {
		addresses := []string{e.IPv4, e.IPv6}
		for _, brief := range [][]string{link.IPv4, link.IPv6} {
			if i < len(brief) {
				addresses = append(addresses, brief[i])
			}
		}
		for _, address := range addresses {
			d.addAddress(ends[i], address, line)
		}
	}
	return nil
}
