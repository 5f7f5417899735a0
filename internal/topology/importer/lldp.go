package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// lldpOutput is what `lldpcli -f json0` prints for `show chassis` or `show neighbors`. Every element is a list.
type lldpOutput struct {
	Local []struct{ Chassis []lldpChassis } `json:"local-chassis"`
	LLDP  []struct{ Interface []lldpNeighbour }
}

type lldpNeighbour struct {
	Name    string // of the local port
	Chassis []lldpChassis
	Port    []struct{ ID, Descr []lldpValue }
}

type lldpChassis struct {
	ID, Name, Descr []lldpValue
	Management      []lldpValue `json:"mgmt-ip"`
	Capability      []lldpValue
}

type lldpValue struct {
	Type, Value string
	Enabled     bool
}

// ipInterface is an element of what `ip -j address` prints.
type ipInterface struct {
	Name      string                          `json:"ifname"`
	Master    string                          // the bond or bridge above it
	Link      string                          // the interface under a VLAN
	Addresses []struct{ Local, Scope string } `json:"addr_info"`
}

func first[T any](list []T) (item T) {
	if len(list) > 0 {
		item = list[0]
	}
	return item
}

// readLLDP reads what one device printed: its neighbours and, optionally, its chassis and its addresses.
// Without the chassis, the file's name is the device's.
func (d *draft) readLLDP(text []byte) error {
	var all lldpOutput
	var interfaces []ipInterface
	onSwitch := false
	for stream := json.NewDecoder(bytes.NewReader(text)); ; {
		var value json.RawMessage
		err := stream.Decode(&value)
		if errors.Is(err, io.EOF) {
			break
		}
		if bytes.HasPrefix(value, []byte("[")) {
			err = json.Unmarshal(value, &interfaces)
		} else if err == nil {
			var part struct {
				lldpOutput
				switchOutput
			}
			err = json.Unmarshal(value, &part)
			if neighbours, ok := part.neighbours(); ok {
				onSwitch, part.LLDP = true, []struct{ Interface []lldpNeighbour }{{neighbours}}
			}
			all.Local, all.LLDP = append(all.Local, part.Local...), append(all.LLDP, part.LLDP...)
		}
		if err != nil {
			return fmt.Errorf("not the output of `lldpcli -f json0`, or a switch's LLDP neighbours in JSON: %w", err)
		}
	}
	if len(all.LLDP) != 1 {
		return errors.New("want the output of `lldpcli -f json0 show neighbors` from one device, or SONiC's config_db.json, " +
			"or `show lldp neighbors detail` in JSON from EOS, NX-OS or Junos")
	}

	local := first(first(all.Local).Chassis)
	self := cmp.Or(first(local.Name).Value, strings.TrimSuffix(filepath.Base(d.file), filepath.Ext(d.file)))
	if err := d.claim("lldp", self); err != nil {
		return err
	}
	if id := first(local.ID).Value; id != "" {
		d.chassis[key(id)] = self
	}
	if d.addChassis(self, local); onSwitch {
		d.addClue(self, topology.RoleSwitch, platform)
	}
	cabled := map[string]bool{}
	for _, n := range all.LLDP[0].Interface {
		chassis := first(n.Chassis)
		peer := cmp.Or(first(chassis.Name).Value, first(chassis.ID).Value)
		if peer == "" || n.peerPort() == "" {
			return fmt.Errorf("the neighbour on %s has no chassis or port id", n.Name)
		}
		seen := d.cable(end{self, n.Name}, end{peer, n.peerPort()}, 0)
		d.sightings = append(d.sightings, seen)
		if id := first(first(n.Port).ID).Value; id != "" && id != seen.PeerPort {
			d.portIDs[seen] = id
		}
		d.addChassis(peer, chassis)
		cabled[n.Name] = true
	}
	d.addInterfaces(self, interfaces, cabled)
	return nil
}

// peerPort prefers the description where the id is a MAC address, as lldpd's is, or a bare number.
func (n lldpNeighbour) peerPort() string {
	id, description := first(first(n.Port).ID), first(first(n.Port).Descr).Value
	if id.Type == "mac" || id.Type == "local" && strings.Trim(id.Value, "0123456789") == "" {
		return cmp.Or(description, id.Value)
	}
	return id.Value
}

// dropSharedDescriptions names a port by its id where another port of its device has the same description.
func (d *draft) dropSharedDescriptions() {
	lastID, shared := map[end]string{}, map[end]bool{}
	for r, id := range d.portIDs {
		port := far(r).key()
		if other, seen := lastID[port]; seen && other != id {
			shared[port] = true
		}
		lastID[port] = id
	}
	for i, r := range d.sightings {
		if id, described := d.portIDs[r]; described && shared[far(r).key()] {
			d.sightings[i].PeerPort = id
			d.note("named ports by their LLDP ids, because several share a description: %s", far(r).String())
		}
	}
}

// addChassis takes no capability but Station for a clue: a server that runs containers says Bridge and Router too.
func (d *draft) addChassis(device string, c lldpChassis) {
	if id := key(first(c.ID).Value); id != "" && !slices.Contains(d.ids[key(device)], id) {
		d.ids[key(device)] = append(d.ids[key(device)], id)
	}
	if slices.Contains(c.Capability, lldpValue{Type: "Station", Enabled: true}) {
		d.addClue(device, topology.RoleHost, platform)
	} else if system := first(c.Descr).Value; networkOS.MatchString(system) {
		d.addClue(device, topology.RoleSwitch, platform)
	}
	for _, address := range c.Management {
		if !strings.HasPrefix(address.Value, "fe80:") {
			d.fallback = append(d.fallback, d.row(end{device, "lo"}, address.Value, 0))
		}
	}
}

// addInterfaces takes the addresses of the loopback, of cabled ports, and of the bonds, bridges and VLANs on those.
func (d *draft) addInterfaces(device string, interfaces []ipInterface, cabled map[string]bool) {
	onFabric := maps.Clone(cabled)
	for known := -1; known != len(onFabric); {
		known = len(onFabric)
		for _, i := range interfaces {
			if onFabric[i.Link] {
				onFabric[i.Name] = true
			}
			if onFabric[i.Name] && i.Master != "" {
				onFabric[i.Master] = true
			}
		}
	}
	for _, i := range interfaces {
		if i.Master != "" {
			d.stacks = append(d.stacks, stack{device, i.Master, i.Name})
		}
		if i.Link != "" && !cabled[i.Name] { // a veth's link is its peer
			d.stacks = append(d.stacks, stack{device, i.Name, i.Link})
		}
		for _, a := range i.Addresses {
			if a.Scope == "global" && (onFabric[i.Name] || i.Name == "lo") {
				d.observed = append(d.observed, d.row(end{device, i.Name}, a.Local, 0))
			}
		}
	}
}
