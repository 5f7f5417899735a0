package plan

import (
	"fmt"
	"math"
	"slices"

	"dropsight/internal/topology"
)

// The planner's work grows with the square of the kinds of rack.
// Beyond fewKinds, racks of about the same size are planned alike, which costs a few percent more probes.
const fewKinds = 160

// likeCaps is the ratio within which the caps of racks that are planned alike must be.
const likeCaps = 1.05

// symmetry records which parts of the fabric can be swapped without changing it.
// Parts that can are given the same rates, so one of them can stand for all.
// A set of such devices or links is an orbit.
type symmetry struct {
	cohorts []*cohort
	kinds   int // of rack

	deviceOrbit []int32
	cellOf      []*cell // by device; nil unless the cell has a class
	linkOrbit   []int32 // -1 for the links of hosts that do not probe
	orbits      []orbit // of links
}

// class is cells with the same uplinks, the same groups and about as many live hosts in each.
type class struct {
	cells  []*cell
	wiring int // equal for classes that differ only in numbers of hosts
}

// cohort is the matching group of each cell in a class.
type cohort struct {
	class        *class
	groups       []*group // in the order of class.cells
	index        int      // among the class's cohorts
	firstKind    int      // its racks are of the kinds from here on
	fewest, most int      // live hosts in a group
	cap          float64  // the least of the groups'

	train, visit  int
	send, receive float64 // probes/s for a whole group
}

type orbit struct {
	example topology.LinkID
	links   int     // how many there are, if each group were of its cohort's most hosts
	cohort  *cohort // whose host links these are; nil between switches
}

func newSymmetry(t *topology.Topology, cells []*cell) *symmetry {
	wirings := make([]int, len(cells))
	known := map[string]int{}
	for i, c := range cells {
		wirings[i] = intern(known, c.wiring(t))
	}
	s := &symmetry{}
	for ratio := 1.0; ; ratio += 0.04 * ratio {
		if s.classify(cells, wirings, ratio); s.kinds <= fewKinds || ratio > 1.5 {
			break
		}
	}
	s.numberDevices(t)
	s.numberLinks(t)
	return s
}

// intern numbers keys from 0, in the order that they are first seen.
func intern[K comparable](known map[K]int, key K) int {
	n, ok := known[key]
	if !ok {
		n = len(known)
		known[key] = n
	}
	return n
}

func (c *cell) liveGroups() []*group {
	return slices.DeleteFunc(slices.Clone(c.groups), func(g *group) bool { return len(g.live) == 0 })
}

// wiring is equal for two cells if swapping them changes nothing but numbers of hosts.
func (c *cell) wiring(t *topology.Topology) string {
	var text []byte
	for _, d := range c.switches {
		var peers []int
		for _, l := range t.Trunks(d) {
			peers = append(peers, c.place(t.Links[l].To))
		}
		slices.Sort(peers)
		text = fmt.Append(text, peers)
	}
	for _, g := range c.liveGroups() {
		text = fmt.Append(text, "|", g.shape)
	}
	return string(text)
}

// classify sorts cells into classes, within which sizes differ by less than ratio.
func (s *symmetry) classify(cells []*cell, wirings []int, ratio float64) {
	s.cohorts, s.kinds = nil, 0
	known := map[string][]*cohort{}
	for i, c := range cells {
		groups := c.liveGroups()
		if len(groups) == 0 {
			continue
		}
		key := fmt.Sprint(wirings[i])
		for _, g := range groups {
			size := float64(len(g.live))
			if ratio > 1 {
				size = math.Floor(math.Log(size) / math.Log(ratio))
			}
			key += fmt.Sprint(" ", size, " ", math.Floor(math.Log(g.cap)/math.Log(max(ratio, likeCaps))))
		}
		if known[key] == nil {
			cl := &class{wiring: wirings[i]}
			for index, g := range groups {
				co := &cohort{class: cl, index: index, firstKind: s.kinds, fewest: len(g.live), cap: g.cap}
				known[key], s.cohorts = append(known[key], co), append(s.cohorts, co)
				s.kinds += len(g.racks)
			}
		}
		for index, co := range known[key] {
			g := groups[index]
			g.cohort, co.groups = co, append(co.groups, g)
			co.fewest, co.most = min(co.fewest, len(g.live)), max(co.most, len(g.live))
			co.cap = min(co.cap, g.cap)
		}
		c.class = known[key][0].class
		c.class.cells = append(c.class.cells, c)
	}
}

// numberDevices names each orbit of devices after one of its members.
func (s *symmetry) numberDevices(t *topology.Topology) {
	s.deviceOrbit, s.cellOf = make([]int32, len(t.Devices)), make([]*cell, len(t.Devices))
	for d := range s.deviceOrbit {
		s.deviceOrbit[d] = int32(d)
	}
	for _, co := range s.cohorts {
		for _, g := range co.groups {
			for i, d := range g.cell.switches {
				s.deviceOrbit[d], s.cellOf[d] = int32(co.class.cells[0].switches[i]), g.cell
			}
			for _, h := range g.live {
				s.deviceOrbit[h], s.cellOf[h] = int32(co.groups[0].live[0]), g.cell
			}
		}
	}
}

func (s *symmetry) numberLinks(t *topology.Topology) {
	s.linkOrbit = slices.Repeat([]int32{-1}, len(t.Links))
	known := map[[3]int32]int{}
	join := func(l topology.LinkID, hostPort int) *orbit {
		n := intern(known, [3]int32{s.deviceOrbit[t.Links[l].From], s.deviceOrbit[t.Links[l].To], int32(hostPort)})
		if n == len(s.orbits) {
			s.orbits = append(s.orbits, orbit{example: l})
		}
		s.linkOrbit[l] = int32(n)
		return &s.orbits[n]
	}
	for l := range topology.LinkID(len(t.Links)) {
		if !t.HostLink(l) {
			join(l, 0).links++
		}
	}
	for _, co := range s.cohorts {
		for _, g := range co.groups {
			for _, h := range g.live {
				for hostPort, up := range hostLinks(t, h) {
					for _, l := range [2]topology.LinkID{up, t.Links[up].Reverse} {
						o := join(l, hostPort)
						o.links, o.cohort = len(co.groups)*co.most, co
					}
				}
			}
		}
	}
}

// images counts the devices that d can be swapped with while link l stays in place, d included.
// It also tells whether d is in a cell that l touches, for then its images are too.
func (p *Plan) images(d topology.DeviceID, l topology.LinkID) (n int, near bool) {
	c := p.cellOf[d]
	if c == nil {
		return 1, false
	}
	link := &p.topo.Links[l]
	from, to := p.cellOf[link.From], p.cellOf[link.To]
	n, near = 1, c == from || c == to
	if !near {
		n = len(c.class.cells)
		if from != nil && from.class == c.class || to != nil && to.class == c.class {
			n--
		}
	}
	if !p.topo.Devices[d].Host {
		return n, near
	}
	co := p.groupOf[d].cohort
	if near && p.orbits[p.linkOrbit[l]].cohort == co {
		return co.fewest - 1, true
	}
	return n * co.fewest, near
}
