package discover

import (
	"net/netip"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Unplaced is the made-up switch of the hosts whose leaf has yet to be found. Nobody probes them.
const Unplaced = "unplaced"

// A Map is what some traces add to the topology in use. It takes nothing away for going unseen,
// since a drained or dead cable shows in no trace.
type Map struct {
	// Doubt says why the switches and cables cannot be relied on yet. It is empty if they can.
	Doubt string
	// wanted are the running hosts from and to which more five-tuples must be traced.
	wanted []netip.Addr
	// again are five-tuples whose traces left a question that another trace may settle.
	again []api.Tuple
	// lost are the running hosts that many traces have failed to place.
	lost []netip.Addr

	inUse *topology.Topology
	switches
	hosts     []*host // in the order of inUse
	hostAt    map[netip.Addr]*host
	addresses map[node]*address
	nodeAt    map[netip.Addr]node
	nodeOf    map[topology.DeviceID]node // the switches of inUse
	walks     []walk
	graph     graph
}

type host struct {
	id      topology.DeviceID
	addr    netip.Addr
	running bool
	leaf    node
	was     node       // its leaf in the topology in use, or silent
	gateway netip.Addr // that last answered its first hop

	sought   int // traces towards it
	arrivals int // those of them that ended at its leaf
}

// address is one that has answered after another switch, or that the topology in use has.
type address struct {
	addr   netip.Addr
	before map[node]int // how often each node answered just before it
	latest node         // of those
	// loopback says that it has answered after two different switches, so it is no port's address.
	loopback bool
}

// A walk is a trace between two of the hosts.
type walk struct {
	*Trace
	src, dst *host
	nodes    []node // up to the last answer; the first is the leaf of src
	arrived  bool   // the last is the leaf of dst
	repeat   bool   // an earlier walk has its five-tuple
}

// Infer lays traces over the topology in use, which must be a list of hosts or have come from a Map.
func Infer(inUse *topology.Topology, running map[netip.Addr]bool, traces []Trace) *Map {
	m := &Map{
		inUse: inUse, hostAt: map[netip.Addr]*host{},
		addresses: map[node]*address{}, nodeAt: map[netip.Addr]node{}, nodeOf: map[topology.DeviceID]node{},
	}
	m.readTopology(running)
	m.readTraces(traces)
	m.findRacks()
	m.findAliases()
	m.findCables()
	m.judge()
	return m
}

// readTopology passes over made-up switches, which are those without an address.
func (m *Map) readTopology(running map[netip.Addr]bool) {
	t := m.inUse
	for id := range topology.DeviceID(len(t.Devices)) {
		if d := &t.Devices[id]; !d.Host && len(d.Addrs) > 0 {
			m.nodeOf[id] = m.add(id)
			for _, a := range d.Addrs {
				if _, unshared := t.Owner(a); unshared {
					m.join(m.nodeOf[id], m.intern(a))
				}
			}
		}
	}
	for id := range topology.DeviceID(len(t.Devices)) {
		if d := &t.Devices[id]; d.Host {
			h := &host{id: id, addr: d.Addrs[0], running: running[d.Addrs[0]], leaf: m.add(unknown), was: silent}
			if leaf, placed := m.nodeOf[t.Links[d.Out[0]].To]; placed {
				h.was = leaf
			}
			m.hosts, m.hostAt[h.addr] = append(m.hosts, h), h
		}
	}
}

func (m *Map) intern(a netip.Addr) node {
	n, seen := m.nodeAt[a]
	if !seen {
		n = m.add(unknown)
		m.nodeAt[a], m.addresses[n] = n, &address{addr: a, before: map[node]int{}, latest: silent}
	}
	return n
}

// usable reports whether an answer can be a switch's own address.
func usable(a netip.Addr) bool {
	none := netip.AddrFrom4([4]byte{192, 0, 0, 8}) // RFC 7600
	return a.IsGlobalUnicast() && a.Zone() == "" && !a.Is4In6() && a != none
}

func (m *Map) readTraces(traces []Trace) {
	seen := make(map[api.Tuple]bool, len(traces))
	for i := range traces {
		t := &traces[i]
		w := walk{Trace: t, src: m.hostAt[t.Tuple.Src], dst: m.hostAt[t.Tuple.Dst], repeat: seen[t.Tuple]}
		if w.src == nil || w.dst == nil || w.src == w.dst {
			continue
		}
		seen[t.Tuple] = true
		w.nodes = append(make([]node, 0, len(t.Hops)), w.src.leaf)
		for hop, a := range t.Hops {
			switch {
			case !usable(a) || m.hostAt[a] != nil:
			case hop == 0: // the address may be every leaf's, so the sender stands for its leaf
				w.src.gateway = a
			default:
				for len(w.nodes) < hop {
					w.nodes = append(w.nodes, silent)
				}
				w.nodes = append(w.nodes, m.intern(a))
			}
		}
		w.dst.sought++
		m.walks = append(m.walks, w)
	}
}

// steps yields each two switches that answered one after the other, as the hop of the second.
func (w *walk) steps(yield func(hop int) bool) {
	for hop := 1; hop < len(w.nodes); hop++ {
		from, to := w.nodes[hop-1], w.nodes[hop]
		if from != silent && to != silent && (hop > 1 || w.src.located()) && !yield(hop) {
			return
		}
	}
}

func (w *walk) last() node { return w.nodes[len(w.nodes)-1] }
