package discover

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// A draft is a topology in the making. Without names yet, its switches go by their nodes.
type draft struct {
	*Map
	leafOf   map[*host]node // lacks the hosts that are not placed
	switches map[node]*draftSwitch
}

type draftSwitch struct {
	name       string
	addrs      map[netip.Addr]node // the neighbour that each faces, or silent for a loopback or a gateway
	neighbours map[node]bool
}

// Topology returns the one in use with what the traces add.
// While there is a Doubt, that is only hosts under known leaves. It is nil as long as no switch is known.
func (m *Map) Topology(names Names) (*topology.Topology, error) {
	d := &draft{Map: m, leafOf: map[*host]node{}, switches: map[node]*draftSwitch{}}
	d.keepKnown()
	if m.Doubt == "" {
		d.addFound()
	}
	d.placeHosts()
	if len(d.leafOf) == 0 {
		return nil, nil
	}
	d.nameSwitches(names)
	return topology.New(slices.Concat(d.hostRows(names), d.switchRows()))
}

func (d *draft) device(s node) *draftSwitch {
	if d.switches[s] == nil {
		d.switches[s] = &draftSwitch{addrs: map[netip.Addr]node{}, neighbours: map[node]bool{}}
	}
	return d.switches[s]
}

func (d *draft) keepKnown() {
	t := d.inUse
	for id, n := range d.nodeOf {
		s := d.device(d.of(n))
		for _, a := range t.Devices[id].Addrs {
			s.addrs[a] = silent
			if l, ok := t.PortLink(a); ok {
				s.addrs[a] = d.of(d.nodeOf[t.Links[l].To])
			}
		}
		for _, l := range t.Trunks(id) {
			s.neighbours[d.of(d.nodeOf[t.Links[l].To])] = true
		}
	}
}

func (d *draft) addFound() {
	for s, v := range d.graph {
		for next := range v.out {
			if d.graph.cabled(s, next) {
				d.device(s).neighbours[next] = true
			}
		}
	}
	for s, addresses := range d.answering() {
		if device := d.switches[s]; device != nil {
			d.addAddresses(s, device, addresses)
		}
	}
}

// addAddresses puts each on the port that it has always answered by, if the switch has several such ports.
func (d *draft) addAddresses(s node, device *draftSwitch, addresses []*address) {
	faces, faced := map[netip.Addr]node{}, map[node]bool{}
	for _, neighbour := range device.addrs {
		faced[neighbour] = true
	}
	for _, a := range addresses {
		if neighbour := d.of(a.latest); device.neighbours[neighbour] && d.follows(a, neighbour) {
			faces[a.addr], faced[neighbour] = neighbour, true
		}
	}
	delete(faced, silent)
	for _, a := range addresses {
		was, known := device.addrs[a.addr]
		is, onPort := faces[a.addr]
		switch {
		case !known && onPort && len(faced) > 1:
			device.addrs[a.addr] = is
		case !known:
			device.addrs[a.addr] = silent
		case was != silent && onPort && is != was && !d.graph[s].out[is].known:
			device.addrs[a.addr] = is
			d.unplug(s, was)
		}
	}
}

// unplug removes the cable to a neighbour once none of the switch's ports leads there any more.
func (d *draft) unplug(s, neighbour node) {
	if slices.Contains(slices.Collect(maps.Values(d.switches[s].addrs)), neighbour) {
		return
	}
	delete(d.switches[s].neighbours, neighbour)
	delete(d.switches[neighbour].neighbours, s)
}

func (d *draft) placeHosts() {
	deserted := map[node]bool{}
	for _, h := range d.hosts {
		if h.was != silent {
			d.leafOf[h], deserted[d.of(h.was)] = d.of(h.was), true
		}
		if leaf := d.of(h.leaf); h.arrivals >= enoughArrivals && d.switches[leaf] != nil {
			d.leafOf[h] = leaf
		}
	}
	for h, leaf := range d.leafOf {
		delete(deserted, leaf)
		n, answers := d.nodeAt[h.gateway]
		another := answers && len(d.addresses[n].before) > 0 && d.of(n) != leaf
		if _, has := d.switches[leaf].addrs[h.gateway]; h.gateway.IsValid() && leaf == d.of(h.leaf) && !has && !another {
			d.switches[leaf].addrs[h.gateway] = silent
		}
	}
	for leaf := range deserted { // it has been replaced
		for neighbour := range d.switches[leaf].neighbours {
			delete(d.switches[neighbour].neighbours, leaf)
		}
		delete(d.switches, leaf)
	}
}

func (d *draft) hostRows(names Names) (rows []topology.Row) {
	for _, h := range d.hosts {
		was := d.inUse.API(d.inUse.Devices[h.id].Out[0])
		row := topology.Row{
			Device: was.FromDevice, Role: topology.RoleHost, Port: was.FromPort, Address: h.addr.String(),
			PeerDevice: Unplaced, PeerPort: topology.UnknownPort(was.FromDevice),
		}
		if leaf, placed := d.leafOf[h]; placed {
			row.PeerDevice = d.switches[leaf].name
			if h.was != silent && d.of(h.was) == leaf {
				row.PeerPort = was.ToPort
			}
			if heard := names.Neighbours[h.addr]; len(heard) == 1 && heard[0].Switch == row.PeerDevice {
				row.Port, row.PeerPort = cmp.Or(plain(heard[0].Interface), row.Port), cmp.Or(plain(heard[0].Port), row.PeerPort)
			}
		}
		rows = append(rows, row)
	}
	// Hosts behind one port, as guests of one machine are, each need a port of their own.
	users := map[[2]string]int{}
	for _, row := range rows {
		users[[2]string{row.PeerDevice, strings.ToLower(row.PeerPort)}]++
	}
	for i, row := range rows {
		if users[[2]string{row.PeerDevice, strings.ToLower(row.PeerPort)}] > 1 {
			rows[i].PeerPort = topology.UnknownPort(row.Device)
		}
	}
	for _, row := range rows {
		rows = append(rows, topology.Row{Device: row.PeerDevice, Role: topology.RoleSwitch, Port: row.PeerPort})
	}
	return rows
}

// An end is a cable's port on one switch.
type end struct {
	addrs []netip.Addr
	name  string
}

func (d *draft) switchRows() (rows []topology.Row) {
	byName := func(a, b node) int { return cmp.Compare(d.switches[a].name, d.switches[b].name) }
	for _, s := range slices.SortedFunc(maps.Keys(d.switches), byName) {
		device := d.switches[s]
		row := topology.Row{Device: device.name, Role: topology.RoleSwitch, Port: "lo"}
		for _, a := range slices.SortedFunc(maps.Keys(device.addrs), netip.Addr.Compare) {
			if row.Address = a.String(); !device.neighbours[device.addrs[a]] {
				rows = append(rows, row)
			}
		}
		for _, neighbour := range slices.SortedFunc(maps.Keys(device.neighbours), byName) {
			for _, cable := range d.cables(s, neighbour) {
				row.Port, row.PeerDevice, row.PeerPort, row.Address = cable[0].name, d.switches[neighbour].name, cable[1].name, ""
				rows = append(rows, row)
				for _, a := range cable[0].addrs {
					row.Address = a.String()
					rows = append(rows, row)
				}
			}
		}
	}
	return rows
}

// cables returns the two ends of each. Parallel cables are one, as a LAG is, unless their subnets pair their ends.
func (d *draft) cables(a, b node) (cables [][2]end) {
	near, far := d.portsTowards(a, b), d.portsTowards(b, a)
	for _, port := range near {
		mates := subnetMates(port)
		if i := slices.IndexFunc(mates, func(mate netip.Addr) bool { return slices.Contains(far, mate) }); i >= 0 {
			cables = append(cables, [2]end{{[]netip.Addr{port}, port.String()}, {mates[i : i+1], mates[i].String()}})
		}
	}
	farEnds := map[string]bool{}
	for _, cable := range cables {
		farEnds[cable[1].name] = true
	}
	if len(near) > 1 && len(farEnds) == len(near) && len(far) == len(near) {
		return cables
	}
	return [][2]end{{{near, d.portName(a, b, near)}, {far, d.portName(b, a, far)}}}
}

func (d *draft) portsTowards(s, neighbour node) (ports []netip.Addr) {
	for a, faces := range d.switches[s].addrs {
		if faces == neighbour {
			ports = append(ports, a)
		}
	}
	slices.SortFunc(ports, netip.Addr.Compare)
	return ports
}
