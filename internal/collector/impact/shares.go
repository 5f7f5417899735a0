package impact

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Shares returns the hosts whose five-tuples cross any of the links, the largest share first. Every host talks to
// every other of its network alike, over shortest paths and even ECMP. No path takes a link that routes avoid,
// unless it is one of those asked about.
func Shares(t *topology.Topology, links []topology.LinkID, avoided func(topology.LinkID) bool) []api.HostShare {
	g := newGraph(t, links, avoided)
	groups, groupsOf := g.groups()
	tallies := make([]tally, len(t.Devices))
	chances := make([]float64, len(groups))
	for _, to := range groups {
		g.routeTo(to)
		for i, from := range groups {
			chances[i] = g.chance(from, to)
			from.sent.add(chances[i], len(to.hosts))
			to.received.add(chances[i], len(from.hosts))
		}
		for _, host := range to.hosts { // which does not talk to itself
			for _, i := range groupsOf[host] {
				tallies[host].sent.add(chances[i], -1)
				tallies[host].received.add(chances[i], -1)
			}
		}
	}
	shares := []api.HostShare{}
	for host, own := range tallies {
		for _, i := range groupsOf[host] {
			own.sent.join(groups[i].sent)
			own.received.join(groups[i].received)
		}
		s := api.HostShare{Host: t.Devices[host].Name, Sent: own.sent.share(), Received: own.received.share()}
		if s.Share = max(s.Sent, s.Received); s.Share > 0 {
			shares = append(shares, s)
		}
	}
	slices.SortStableFunc(shares, func(a, b api.HostShare) int { return cmp.Compare(b.Share, a.Share) })
	return shares
}

// noPath is the chance of crossing between addresses that no path joins.
const noPath = -1

// pairs counts pairs of addresses, and how many of them cross on average.
type pairs struct{ all, crossing float64 }

func (p *pairs) add(chance float64, n int) {
	if chance != noPath {
		p.join(pairs{float64(n), chance * float64(n)})
	}
}

func (p *pairs) join(other pairs) { p.all, p.crossing = p.all+other.all, p.crossing+other.crossing }

// share is rounded, so that what cancels out is 0.
func (p *pairs) share() float64 { return math.Round(1e8*p.crossing/max(p.all, 1)) / 1e8 }

type tally struct{ sent, received pairs }

// attachment is a host's cable. up and down say whether each direction is asked about.
type attachment struct {
	at       topology.DeviceID
	up, down bool
}

// group is the addresses that are attached alike, as those of a rack mostly are. Its tally is that of one of them.
type group struct {
	network     topology.Network
	attachments []attachment
	hosts       []topology.DeviceID // one for each address
	tally
}

// arc is a link in service, as seen from the switch that it enters.
type arc struct {
	from  topology.DeviceID
	asked bool
}

// state is what a switch does with packets for one group.
type state struct {
	distance int32 // 0 without a path, and 1 at the group's own switches
	ways     int32
	crossing float64 // summed over the ways
}

func (s *state) take(asked bool, chanceBeyond float64) {
	if asked {
		chanceBeyond = 1
	}
	s.ways, s.crossing = s.ways+1, s.crossing+chanceBeyond
}

func (s *state) chance() float64 { return s.crossing / float64(s.ways) }

type graph struct {
	*topology.Topology
	asked  []bool  // by link
	into   [][]arc // by device
	states []state // by device
	queue  []topology.DeviceID
}

func newGraph(t *topology.Topology, links []topology.LinkID, avoided func(topology.LinkID) bool) *graph {
	g := &graph{Topology: t, asked: make([]bool, len(t.Links))}
	g.into, g.states = make([][]arc, len(t.Devices)), make([]state, len(t.Devices))
	for _, l := range links {
		g.asked[l] = true
	}
	for l := range topology.LinkID(len(t.Links)) {
		if link := &t.Links[l]; !t.HostLink(l) && (g.asked[l] || !avoided(l)) {
			g.into[link.To] = append(g.into[link.To], arc{link.From, g.asked[l]})
		}
	}
	return g
}

// groups also returns, by device, the group of each of a host's addresses.
func (g *graph) groups() (groups []*group, groupsOf [][]int) {
	groupsOf = make([][]int, len(g.Devices))
	index := map[string]int{}
	for host := range topology.DeviceID(len(g.Devices)) {
		if !g.Devices[host].Host {
			continue
		}
		for _, a := range g.Probed(host) {
			own := &group{network: g.Network(a)}
			for _, l := range g.Uplinks(a) {
				link := &g.Links[l]
				own.attachments = append(own.attachments, attachment{link.To, g.asked[l], g.asked[link.Reverse]})
			}
			key := fmt.Sprint(own.network, own.attachments)
			if _, known := index[key]; !known {
				index[key], groups = len(groups), append(groups, own)
			}
			i := index[key]
			groups[i].hosts, groupsOf[host] = append(groups[i].hosts, host), append(groupsOf[host], i)
		}
	}
	return groups, groupsOf
}

// routeTo sets the switches' states. It searches by breadth, so a switch has all its ways before others use it.
func (g *graph) routeTo(to *group) {
	for _, d := range g.queue {
		g.states[d] = state{}
	}
	g.queue = g.queue[:0]
	reach := func(d topology.DeviceID, distance int32, asked bool, chanceBeyond float64) {
		s := &g.states[d]
		if s.distance == 0 {
			s.distance, g.queue = distance, append(g.queue, d)
		}
		if s.distance == distance {
			s.take(asked, chanceBeyond)
		}
	}
	for _, a := range to.attachments {
		reach(a.at, 1, a.down, 0)
	}
	for i := 0; i < len(g.queue); i++ {
		s := g.states[g.queue[i]]
		chance := s.chance()
		for _, a := range g.into[g.queue[i]] {
			reach(a.from, s.distance+1, a.asked, chance)
		}
	}
}

// chance returns the share of five-tuples that cross, on their way to the group that routeTo was last given.
func (g *graph) chance(from, to *group) float64 {
	var host state
	for _, a := range from.attachments {
		s := &g.states[a.at]
		if s.distance != 0 && (host.distance == 0 || s.distance < host.distance) {
			host = state{distance: s.distance}
		}
		if s.distance != 0 && s.distance == host.distance {
			host.take(a.up, s.chance())
		}
	}
	if host.ways == 0 || from.network != to.network {
		return noPath
	}
	return host.chance()
}
