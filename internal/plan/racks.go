package plan

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"dropsight/internal/topology"
)

// fleet sorts the hosts by how they are cabled.
type fleet struct {
	cells   []*cell
	racks   []*rack // in roster order, which absent hosts do not change
	groupOf map[topology.DeviceID]*group
	members map[netip.Addr]member // the probed addresses of live hosts
	absent  []netip.Addr          // those of the others
}

// cell is a top-of-rack switch with its hosts, or several that share hosts.
type cell struct {
	switches []topology.DeviceID
	groups   []*group // in order of shape
	class    *class   // nil if no host is live
}

// group is the hosts of a cell that are cabled and numbered alike.
type group struct {
	cell   *cell
	shape  string // the cabling, in terms that compare across cells
	live   []topology.DeviceID
	racks  []*rack // one for each probed address of a host
	cohort *cohort // nil if no host is live
	cap    float64 // the most probes/s that one of its hosts sends, and receives

	digest func() digest // of what its hosts send
}

// rack is the matching address of each host in a group.
type rack struct {
	number int
	group  *group
	index  int // in group.racks
	addrs  []netip.Addr
}

type member struct {
	host topology.DeviceID
	rack *rack
}

// peersIn counts the hosts of other that one host of g probes.
func (g *group) peersIn(other *group) int {
	if g == other {
		return len(g.live) - 1
	}
	return len(other.live)
}

func newFleet(t *topology.Topology, absentHosts []topology.DeviceID) (*fleet, error) {
	absent := make([]bool, len(t.Devices))
	for _, d := range absentHosts {
		if d < 0 || int(d) >= len(t.Devices) || !t.Devices[d].Host {
			return nil, fmt.Errorf("absent device %d is not a host of the topology", d)
		}
		absent[d] = true
	}
	f := &fleet{groupOf: map[topology.DeviceID]*group{}, members: map[netip.Addr]member{}}
	seen := make([]bool, len(t.Devices))
	for d := range t.Devices {
		if !t.Devices[d].Host || seen[d] {
			continue
		}
		c := &cell{}
		var hosts []topology.DeviceID
		hosts, c.switches = joinedByHostLinks(t, topology.DeviceID(d), seen)
		for _, h := range hosts {
			f.addHost(t, c, h, absent[h])
		}
		slices.SortFunc(c.groups, func(a, b *group) int { return cmp.Compare(a.shape, b.shape) })
		f.cells = append(f.cells, c)
	}
	return f, nil
}

// joinedByHostLinks marks and returns the devices that start reaches over host links alone.
func joinedByHostLinks(t *topology.Topology, start topology.DeviceID, seen []bool) (hosts, switches []topology.DeviceID) {
	seen[start] = true
	for queue := []topology.DeviceID{start}; len(queue) > 0; queue = queue[1:] {
		d := &t.Devices[queue[0]]
		if d.Host {
			hosts = append(hosts, queue[0])
		} else {
			switches = append(switches, queue[0])
		}
		for _, l := range d.Out {
			if to := t.Links[l].To; !seen[to] && t.HostLink(l) {
				queue, seen[to] = append(queue, to), true
			}
		}
	}
	slices.Sort(hosts)
	slices.Sort(switches)
	return hosts, switches
}

func (f *fleet) addHost(t *topology.Topology, c *cell, h topology.DeviceID, absent bool) {
	addrs := t.Probed(h)
	if len(addrs) == 0 {
		return
	}
	links := hostLinks(t, h)
	var shape []byte
	for _, l := range links {
		shape = fmt.Append(shape, c.place(t.Links[l].To), " ")
	}
	for _, a := range addrs {
		shape = fmt.Append(shape, "/", t.Network(a))
		for _, l := range t.Uplinks(a) {
			shape = fmt.Append(shape, " ", slices.Index(links, l))
		}
	}
	i := slices.IndexFunc(c.groups, func(g *group) bool { return g.shape == string(shape) })
	if i < 0 {
		g := &group{cell: c, shape: string(shape)}
		for index := range addrs {
			r := &rack{number: len(f.racks), group: g, index: index}
			g.racks, f.racks = append(g.racks, r), append(f.racks, r)
		}
		i, c.groups = len(c.groups), append(c.groups, g)
	}
	g := c.groups[i]
	for index, a := range addrs {
		g.racks[index].addrs = append(g.racks[index].addrs, a)
		if !absent {
			f.members[a] = member{h, g.racks[index]}
		}
	}
	if absent {
		f.absent = append(f.absent, addrs...)
	} else {
		g.live, f.groupOf[h] = append(g.live, h), g
	}
}

// place names a device in terms that compare across cells: below zero for the cell's own switches.
func (c *cell) place(d topology.DeviceID) int {
	if i, own := slices.BinarySearch(c.switches, d); own {
		return -1 - i
	}
	return int(d)
}

// hostLinks orders a host's links so that they match up within its group.
func hostLinks(t *topology.Topology, h topology.DeviceID) []topology.LinkID {
	links := slices.Clone(t.Devices[h].Out)
	slices.SortStableFunc(links, func(a, b topology.LinkID) int { return cmp.Compare(t.Links[a].To, t.Links[b].To) })
	return links
}
