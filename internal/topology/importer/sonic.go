package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// sonicConfig is the tables of config_db.json that bear on the topology.
type sonicConfig struct {
	Metadata   map[string]struct{ Hostname string } `json:"DEVICE_METADATA"`
	Ports      map[string]sonicPort                 `json:"PORT"`
	Neighbours map[string]sonicNeighbour            `json:"DEVICE_NEIGHBOR"` // by local port
	Peers      map[string]sonicPeer                 `json:"DEVICE_NEIGHBOR_METADATA"`
	BGP        map[string]struct{ Name string }     `json:"BGP_NEIGHBOR"`       // by [VRF|]ADDRESS, or by port if unnumbered
	Members    map[string]any                       `json:"PORTCHANNEL_MEMBER"` // LAG|PORT

	// The keys of these are NAME or NAME|PREFIX.
	Routed    map[string]any `json:"INTERFACE"`
	LAGs      map[string]any `json:"PORTCHANNEL_INTERFACE"`
	VLANs     map[string]any `json:"VLAN_INTERFACE"`
	Subports  map[string]any `json:"VLAN_SUB_INTERFACE"`
	Loopbacks map[string]any `json:"LOOPBACK_INTERFACE"`
}

type sonicPort struct {
	Alias  string
	Status string `json:"admin_status"`
}

type sonicNeighbour struct {
	Name, Port string
	LocalPort  string `json:"local_port"` // where the table's key is the neighbour's name
}

type sonicPeer struct {
	Type string
	IPv4 string `json:"lo_addr"`
	IPv6 string `json:"lo_addr_v6"`
}

// readSONiC reads one switch's config_db.json.
func (d *draft) readSONiC(text []byte) error {
	var c sonicConfig
	if err := json.Unmarshal(text, &c); err != nil {
		return fmt.Errorf("not SONiC's config_db.json: %w", err)
	}
	self := c.Metadata["localhost"].Hostname
	if self == "" || self == "sonic" { // the factory's name
		self = sonicFileName(d.file)
	}
	if self == "" {
		return errors.New("DEVICE_METADATA gives no hostname; name the file after the switch, as in leaf1.json")
	}
	if err := d.claim("sonic", self); err != nil {
		return err
	}
	d.addClue(self, topology.RoleSwitch, platform)
	for name, port := range c.Ports {
		if port.Alias != "" && port.Alias != name {
			d.aliases = append(d.aliases, alias{end{self, port.Alias}, name})
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(c.Neighbours), comparePorts) {
		n := c.Neighbours[id]
		local, peer := end{self, id}, end{n.Name, n.Port}
		if n.LocalPort != "" {
			local.port, peer.device = n.LocalPort, cmp.Or(n.Name, id)
		}
		if c.Ports[local.port].Status == "down" || peer.device == "" || peer.port == "" {
			d.note("left out the neighbours of %s, which are shut down or lack a name or port", local.String())
			continue
		}
		d.sightings = append(d.sightings, d.cable(local, peer, 0))
		d.addSONiCPeer(peer.device, c.Peers[peer.device])
		if c.speaksBGP(local.port, peer.device) {
			d.addClue(peer.device, routing, stated)
			if strings.HasPrefix(peer.port, "Ethernet") {
				d.addClue(peer.device, topology.RoleSwitch, naming)
			}
		}
	}
	for _, table := range []map[string]any{c.Loopbacks, c.Routed, c.Subports, c.LAGs, c.VLANs} {
		for _, id := range slices.Sorted(maps.Keys(table)) {
			if port, prefix, ok := strings.Cut(id, "|"); ok {
				d.observed = append(d.observed, d.row(end{self, port}, prefix, 0))
			}
		}
	}
	return nil
}

// speaksBGP reports whether the switch has a session with the neighbour on a port.
func (c *sonicConfig) speaksBGP(port, neighbour string) bool {
	for id := range c.Members {
		if lag, member, _ := strings.Cut(id, "|"); member == port {
			port = lag
		}
	}
	var subnets []netip.Prefix
	for _, table := range []map[string]any{c.Routed, c.LAGs} {
		for id := range table {
			if name, text, _ := strings.Cut(id, "|"); name == port {
				subnet, _ := netip.ParsePrefix(text) // an invalid one contains nothing
				subnets = append(subnets, subnet)
			}
		}
	}
	for id, session := range c.BGP {
		peer := id[strings.LastIndex(id, "|")+1:]
		addr, _ := netip.ParseAddr(peer)
		if key(session.Name) == key(neighbour) || peer == port || slices.ContainsFunc(subnets, func(p netip.Prefix) bool { return p.Contains(addr) }) {
			return true
		}
	}
	return false
}

// sonicFileName finds leaf1 in leaf1.json, leaf1_config_db.json and leaf1/config_db.json.
func sonicFileName(path string) string {
	name := strings.Replace(strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), "config_db", "", 1)
	return cmp.Or(strings.Trim(name, "_-."), strings.Trim(filepath.Base(filepath.Dir(path)), "./"))
}

func (d *draft) addSONiCPeer(device string, peer sonicPeer) {
	if strings.Contains(peer.Type, "Mgmt") || strings.Contains(peer.Type, "Console") {
		d.addClue(device, outside, stated)
	}
	d.describe(device, peer.Type)
	for _, address := range []string{peer.IPv4, peer.IPv6} {
		if a, err := netip.ParseAddr(bare(address)); err == nil && !a.IsUnspecified() { // it may be "None"
			d.observed = append(d.observed, d.row(end{device, "lo"}, address, 0))
		}
	}
}
