package clos

import (
	"fmt"
	"net/netip"

	"dropsight/internal/api"
)

// Tier is a device's height in the fabric.
type Tier int

// The tiers, from the bottom.
const (
	Host Tier = iota
	ToR
	Agg
	Spine
	Core
)

// Device is a host or a switch.
type Device struct {
	Name     string
	Tier     Tier
	Addrs    []netip.Addr // a host's own, or a switch's loopback; one per family, IPv4 first
	Up, Down []int        // its outgoing links, as indexes into Clos.Links
	Rack     int          // of a host or ToR, counted across the whole fabric; otherwise -1
	Service  bool         // a host that runs no agent

	at place
}

// Link is one direction of a cable. Even indexes lead up, and index^1 is the other direction.
type Link struct {
	From, To int          // indexes into Clos.Devices
	Port     string       // at From
	Addrs    []netip.Addr // of that port; empty if it is unnumbered

	at place
}

// Clos is a built fabric. It is immutable.
type Clos struct {
	Spec     Spec // with its defaults filled in, and 0 for the uplinks of the top tier
	Devices  []Device
	Links    []Link
	Agents   []int // the hosts that run one, in the order of Spec.Hosts
	Services []int
	Racks    int

	named  map[string]int
	owners []int32 // by address number; -1 where there is none
}

// New builds the fabric that s describes. One rack gets no aggregation switches,
// one pod no spines and one cluster no cores, since no traffic would cross them.
func New(s Spec) (*Clos, error) {
	s, err := s.resolved()
	if err != nil {
		return nil, fmt.Errorf("topology: %w", err)
	}
	c := &Clos{Spec: s, named: map[string]int{}}
	var racks [][]int
	for cl, pods := range s.Hosts {
		for p, sizes := range pods {
			for r, n := range sizes {
				racks = append(racks, c.addRack(nowhere.with(cluster, cl).with(pod, p).with(rack, r), n))
			}
		}
	}
	for i := range s.Services {
		h := c.addHost(fmt.Sprintf("service-%d", i), nowhere, racks[i*len(racks)/s.Services])
		c.Devices[h].Service = true
		c.Services = append(c.Services, h)
	}
	for _, tors := range racks {
		for _, t := range tors {
			c.addUplinks(t)
		}
	}
	if err := c.number(); err != nil {
		return nil, fmt.Errorf("topology: %w", err)
	}
	return c, nil
}

// addRack adds a rack's ToRs and hosts, and returns the ToRs.
func (c *Clos) addRack(at place, hosts int) (tors []int) {
	id := fmt.Sprintf("%d-%d-%d", at[cluster], at[pod], at[rack])
	for t := range c.Spec.tors() {
		name := "tor-" + id
		if c.Spec.DualHomed {
			name += "ab"[t : t+1]
		}
		tors = append(tors, c.add(Device{Name: name, Tier: ToR, Rack: c.Racks, at: at.with(tor, t)}))
	}
	c.Racks++
	for h := range hosts {
		c.Agents = append(c.Agents, c.addHost(fmt.Sprintf("host-%s-%d", id, h), at.with(host, h), tors))
	}
	return tors
}

func (c *Clos) addHost(name string, at place, tors []int) int {
	h := c.add(Device{Name: name, Tier: Host, Rack: c.Devices[tors[0]].Rack, at: at})
	for i, t := range tors {
		c.connect(h, t, at.with(tor, i), c.Spec.Bond)
	}
	return h
}

// addUplinks connects switch d to the tier above, which it builds as needed.
func (c *Clos) addUplinks(d int) {
	below := c.Devices[d]
	for u := range c.Spec.Uplinks(below.Tier) {
		above := Device{Tier: below.Tier + 1, Rack: -1, at: nowhere.with(cluster, below.at[cluster])}
		switch at := below.at; above.Tier {
		case Agg:
			above.Name = fmt.Sprintf("agg-%d-%d-%d", at[cluster], at[pod], u)
			above.at = above.at.with(pod, at[pod]).with(agg, u)
		case Spine:
			above.Name = fmt.Sprintf("spine-%d-%d-%d", at[cluster], at[agg], u)
			above.at = above.at.with(plane, at[agg]).with(spine, u)
		default:
			above.Name = fmt.Sprintf("core-%d-%d-%d", at[plane], at[spine], u)
		}
		a, built := c.named[above.Name]
		if !built {
			a = c.add(above)
		}
		c.connect(d, a, below.at.with(uplink, u), c.Spec.Parallel)
		if !built {
			c.addUplinks(a)
		}
	}
}

func (c *Clos) add(d Device) int {
	c.named[d.Name] = len(c.Devices)
	c.Devices = append(c.Devices, d)
	return len(c.Devices) - 1
}

// connect lays cables from a device to one above it.
func (c *Clos) connect(below, above int, at place, cables int) {
	lo, hi := &c.Devices[below], &c.Devices[above]
	for m := range cables {
		id := len(c.Links)
		c.Links = append(c.Links,
			Link{From: below, To: above, Port: lo.nextPort(), at: at.with(member, m)},
			Link{From: above, To: below, Port: hi.nextPort()})
		lo.Up, hi.Down = append(lo.Up, id), append(hi.Down, id+1)
	}
}

// nextPort names a new port.
func (d *Device) nextPort() string {
	if d.Tier == Host {
		return fmt.Sprintf("eth%d", len(d.Up))
	}
	return fmt.Sprintf("swp%d", len(d.Up)+len(d.Down)+1)
}

// Named returns the index of the device with that name.
func (c *Clos) Named(name string) (int, bool) {
	d, ok := c.named[name]
	return d, ok
}

// API names a link.
func (c *Clos) API(link int) api.Link {
	l := &c.Links[link]
	return api.Link{
		FromDevice: c.Devices[l.From].Name, FromPort: l.Port,
		ToDevice: c.Devices[l.To].Name, ToPort: c.Links[link^1].Port,
	}
}

// Find is the inverse of API.
func (c *Clos) Find(l api.Link) (int, bool) {
	if d, ok := c.named[l.FromDevice]; ok {
		for _, links := range [][]int{c.Devices[d].Up, c.Devices[d].Down} {
			for _, id := range links {
				if c.Links[id].Port == l.FromPort {
					return id, c.API(id) == l
				}
			}
		}
	}
	return 0, false
}

// Serves reports whether a link is a service's, and so missing from the topology file.
func (c *Clos) Serves(link int) bool { return c.Devices[c.Links[link&^1].From].Service }
