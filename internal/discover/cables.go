package discover

import (
	"maps"
	"slices"

	"dropsight/internal/topology"
)

// graph is the switches that have a cable or a host.
type graph map[node]*vertex

type vertex struct {
	hosts []*host // that are cabled to it
	tier  int     // 1 for a leaf, and 0 if no host is known to reach it
	out   map[node]*link
}

// A link is one direction of the cables between two switches. It always has a reverse.
type link struct {
	known     bool // to the topology in use
	dead      bool // nothing crosses it, but traces end on both its sides
	sightings int
	tuples    int           // different ones among those
	first     *walk         // that crossed it
	answers   map[node]bool // the addresses that its far switch answered from
	portNames map[string]bool
}

func (g graph) vertex(s node) *vertex {
	if g[s] == nil {
		g[s] = &vertex{out: map[node]*link{}}
	}
	return g[s]
}

func (g graph) link(from, to node) *link {
	if g.vertex(from).out[to] == nil {
		g[from].out[to] = &link{answers: map[node]bool{}, portNames: map[string]bool{}}
		g.vertex(to).out[from] = &link{answers: map[node]bool{}, portNames: map[string]bool{}}
	}
	return g[from].out[to]
}

// cabled reports whether two switches are certainly neighbours.
// One trace may join two true paths into a false one, if routes change under it.
func (g graph) cabled(a, b node) bool {
	there, back := g[a].out[b], g[b].out[a]
	return there != nil && (there.known || there.dead || there.sightings+back.sightings > 1)
}

func (g graph) sorted() []node { return slices.Sorted(maps.Keys(g)) }

func (v *vertex) neighbours() []node { return slices.Sorted(maps.Keys(v.out)) }

func (m *Map) findCables() {
	m.graph = graph{}
	for s, hosts := range m.leaves() {
		m.graph.vertex(s).hosts = hosts
	}
	for id, l := range m.inUse.Links {
		if !m.inUse.HostLink(topology.LinkID(id)) {
			m.graph.link(m.of(m.nodeOf[l.From]), m.of(m.nodeOf[l.To])).known = true
		}
	}
	for i := range m.walks {
		w := &m.walks[i]
		for hop := range w.steps {
			if from, to := m.of(w.nodes[hop-1]), m.of(w.nodes[hop]); from != to {
				m.graph.link(from, to).note(w, hop)
			}
		}
	}
	m.graph.setTiers()
}

func (l *link) note(w *walk, hop int) {
	if l.sightings++; l.first == nil {
		l.first = w
	}
	if !w.repeat {
		l.tuples++
	}
	l.answers[w.nodes[hop]] = true
	if hop < len(w.PortNames) && w.PortNames[hop] != "" {
		l.portNames[w.PortNames[hop]] = true
	}
}

func (g graph) setTiers() {
	var queue []node
	for s, v := range g {
		if v.hosts != nil {
			queue, v.tier = append(queue, s), 1
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for next := range g[queue[0]].out {
			if g[next].tier == 0 {
				queue, g[next].tier = append(queue, next), g[queue[0]].tier+1
			}
		}
	}
}

// under returns the switches that are reached from any of some by going down, those included.
func (g graph) under(tops ...node) map[node]bool {
	found := map[node]bool{}
	for queue := slices.Clone(tops); len(queue) > 0; queue = queue[1:] {
		if s := queue[0]; !found[s] {
			found[s] = true
			for next := range g[s].out {
				if g[next].tier < g[s].tier {
					queue = append(queue, next)
				}
			}
		}
	}
	return found
}

// twoWay reports whether a switch has been seen to send to a neighbour that it also receives from.
// An address that has yet to be joined with the rest of its switch only ever leads onwards.
func (g graph) twoWay(s node) bool {
	for next, l := range g[s].out {
		if l.known || l.sightings > 0 && g[next].out[s].sightings > 0 {
			return true
		}
	}
	return false
}
