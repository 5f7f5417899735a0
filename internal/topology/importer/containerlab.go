package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"dropsight/internal/topology"
)

type clabTopology struct {
	Defaults             clabNode
	Kinds, Groups, Nodes map[string]clabNode
	Links                []yaml.Node
}

type clabNode struct {
	Kind, Group, Image string
	Labels             map[string]string
	Exec, Binds        []string
	Sysctls            map[string]string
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
	if err := yaml.Unmarshal(text, &file); err != nil && bytes.Contains(text, []byte("{{")) {
		return fmt.Errorf("%w; if this is a template, import the file that containerlab renders from it", err)
	} else if err != nil {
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
	for _, name := range slices.Sorted(maps.Keys(lab.Nodes)) {
		d.addClabNode(lab, name)
	}
	return nil
}

var (
	// Nodes of other kinds run a network operating system, or are bridges.
	generalKind = regexp.MustCompile(`^(linux|host|ext-container|generic_vm|k8s-kind|\w+bsd)$`)
	testerKind  = regexp.MustCompile(`ixia|spirent`)

	forwards  = regexp.MustCompile(`forward(ing)?['"]?\s*[=:]\s*['"]?1|type bridge|addbr`)
	ipCommand = regexp.MustCompile(`\bip\s+(?:-\w+\s+)*(a|l)\w*\s+(add|replace|set)\s+([^;&|'"\n]+)`)
)

func (d *draft) addClabNode(lab clabTopology, name string) {
	node := lab.Nodes[name]
	group := lab.Groups[cmp.Or(node.Group, lab.Defaults.Group)]
	kind := cmp.Or(node.Kind, group.Kind, lab.Defaults.Kind, "linux")
	var image, role, settings string
	for _, layer := range []clabNode{lab.Defaults, lab.Kinds[kind], group, node} {
		image, role = cmp.Or(layer.Image, image), cmp.Or(layer.Labels["role"], role)
		settings += fmt.Sprintln(layer.Exec, layer.Binds, layer.Sysctls)
	}
	d.describe(name, role)
	// A group may be a role, but also a rack, as leaf1 is, or a row of the drawing. So the node's own name can offset it, as can forwarding.
	if strings.ContainsAny(node.Group, "0123456789") || forwards.MatchString(settings) {
		d.addWords(name, node.Group, setup)
	} else if hostWord.MatchString(node.Group) || switchWord.MatchString(node.Group) {
		d.addWords(name, node.Group+" "+name, platform)
	}
	switch {
	case testerKind.MatchString(kind):
		d.addClue(name, topology.RoleHost, platform)
	case !generalKind.MatchString(kind):
		d.addClue(name, topology.RoleSwitch, platform)
	default:
		if forwards.MatchString(settings) || routingSuite.MatchString(settings) {
			d.addClue(name, topology.RoleSwitch, setup)
		}
		if strings.Contains(settings, "type bond") {
			d.addClue(name, topology.RoleHost, setup)
		}
		d.addImage(name, image)
	}
	for _, command := range ipCommand.FindAllStringSubmatch(strings.Join(node.Exec, "\n"), -1) {
		d.addIPCommand(name, command[1] == "a", strings.Fields(command[3]))
	}
}

// addIPCommand reads the arguments of `ip address add`, `ip link add` or `ip link set`, which come in any order.
func (d *draft) addIPCommand(device string, isAddress bool, args []string) {
	named, unnamed := map[string]string{}, ""
	for i := 0; i < len(args); i++ {
		if slices.Contains([]string{"dev", "name", "link", "master", "local", "peer", "type", "brd", "broadcast"}, args[i]) && i+1 < len(args) {
			named[args[i]] = args[i+1]
			i++
		} else {
			unnamed = cmp.Or(unnamed, args[i])
		}
	}
	switch self := cmp.Or(named["dev"], named["name"], unnamed); {
	case isAddress:
		address := cmp.Or(named["local"], unnamed)
		if _, err := netip.ParseAddr(bare(address)); err == nil && named["dev"] != "" { // it may be a shell variable
			d.observed = append(d.observed, d.row(end{device, self}, address, 0))
		}
	case named["master"] != "":
		d.stacks = append(d.stacks, stack{device, named["master"], self})
	case named["link"] != "":
		d.stacks = append(d.stacks, stack{device, self, named["link"]})
	}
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
	d.addCable(d.cable(ends[0], ends[1], line))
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
