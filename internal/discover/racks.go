package discover

import "slices"

const (
	// leastHops is the length of the shortest way between two racks. With fewer, a tunnel may hide the switches.
	leastHops = 3
	// enoughArrivals place a host.
	enoughArrivals = 2
)

// located reports whether anything says which leaf the host is under.
func (h *host) located() bool { return h.arrivals > 0 || h.was != silent }

// findRacks puts each host under the switch that answers last on the way to it.
// Hosts that share such an address share a leaf.
func (m *Map) findRacks() {
	longest := map[[2]*host]int{}
	for i := range m.walks {
		w := &m.walks[i]
		longest[[2]*host{w.src, w.dst}] = max(longest[[2]*host{w.src, w.dst}], len(w.nodes))
	}
	// A trace also ends where answers are lost. So an address is a leaf's only if most traces go no further.
	ends := make([]int, len(m.parent))
	for i := range m.walks {
		w := &m.walks[i]
		there, back := longest[[2]*host{w.src, w.dst}], longest[[2]*host{w.dst, w.src}]
		hops := len(w.nodes)
		short := hops < max(there, back)
		// The way up is as long as the way down unless a leaf hangs higher, which the way back must then bear out.
		borneOut := hops == back && w.src.gateway.IsValid() && w.dst.gateway.IsValid()
		w.arrived = !short && hops >= leastHops && (hops%2 == 1 || borneOut)
		for _, n := range w.nodes[1:] {
			switch {
			case n == silent:
			case n == w.last() && w.arrived:
				ends[n]++
			case n != w.last() || short:
				ends[n] -= 2
			}
		}
	}
	for i := range slices.Backward(m.walks) { // a host that has been moved goes by the latest
		w := &m.walks[i]
		if w.arrived = w.arrived && ends[w.last()] > 0; w.arrived {
			m.join(w.dst.leaf, w.last())
			if m.of(w.dst.leaf) == m.of(w.last()) {
				w.dst.arrivals++
			}
		}
	}
	for _, h := range m.hosts {
		if h.arrivals == 0 && h.was != silent {
			m.join(h.leaf, h.was)
		}
	}
}

// leaves returns the hosts of each switch that has any.
func (m *Map) leaves() map[node][]*host {
	leaves := map[node][]*host{}
	for _, h := range m.hosts {
		if h.located() {
			leaves[m.of(h.leaf)] = append(leaves[m.of(h.leaf)], h)
		}
	}
	return leaves
}
