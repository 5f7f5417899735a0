package discover

import "dropsight/internal/topology"

// A node is an address that answers traces, or a host's leaf. A switch is a set of nodes, and goes by one of them.
type node int32

// silent stands for a hop that gave no usable answer.
const silent node = -1

// unknown stands for a switch that the topology in use lacks.
const unknown topology.DeviceID = -1

// switches are the sets of nodes that have been found to be one switch.
type switches struct {
	parent []node
	known  []topology.DeviceID // by a set's own node: which switch of the topology in use it is
}

func (s *switches) add(known topology.DeviceID) node {
	n := node(len(s.parent))
	s.parent, s.known = append(s.parent, n), append(s.known, known)
	return n
}

// of returns the switch that a node belongs to.
func (s *switches) of(n node) node {
	for s.parent[n] != n {
		s.parent[n] = s.parent[s.parent[n]]
		n = s.parent[n]
	}
	return n
}

func (s *switches) isNew(n node) bool { return s.known[s.of(n)] == unknown }

// join reports whether it made one switch of two. Two switches of the topology in use stay apart.
func (s *switches) join(a, b node) bool {
	a, b = s.of(a), s.of(b)
	if a == b || !s.isNew(a) && !s.isNew(b) {
		return false
	}
	a, b = min(a, b), max(a, b)
	s.parent[b], s.known[a] = a, max(s.known[a], s.known[b])
	return true
}
