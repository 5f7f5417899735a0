package discover

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// RoundEvery is the least time between an Explorer's rounds. A Linux router answers each host once a second.
const RoundEvery = time.Second

const (
	// Every trace asks so many hops, which is one more than four tiers take.
	// The rest reach the receiver, which ignores them.
	askedHops = 8
	// tuplesEachWay are traced between two hosts in a round, so that one lost answer does not pass for the way's end.
	tuplesEachWay = 2
	// A host is in one such pair for each few uplinks of its leaf.
	uplinksPerPair, mostPairs = 3, 4
	// One pair in so many may be of neighbouring racks. Their traces join a switch's way up with its way down.
	nearOneIn = 4
	// replyShare of what a switch answers in a second may go to discovery. Traces of harmed trains may take half.
	replyShare = 0.4
	// mostPerRound keeps the leader's work in bounds.
	mostPerRound = 4096
)

// An Explorer chooses the five-tuples that a Map lacks.
type Explorer struct {
	Ports rotation.Ports
	// TraceRate is what a switch answers in a second.
	TraceRate float64
	Random    *rand.Rand
}

// round is the traces that have been chosen so far.
type round struct {
	*Map
	tasks  map[netip.Addr][]api.TraceTask
	budget int
	asked  map[[2]node]bool // a host's own node, and a leaf that it asks
}

// Round returns what each host is to trace next, by its address. It is empty if nothing would help.
func (e *Explorer) Round(m *Map) map[netip.Addr][]api.TraceTask {
	r := &round{Map: m, tasks: map[netip.Addr][]api.TraceTask{}, asked: map[[2]node]bool{}}
	r.budget = min(int(replyShare*e.TraceRate*RoundEvery.Seconds()/m.busiestShare()), mostPerRound)
	for _, i := range e.Random.Perm(len(m.again)) {
		if t := m.again[i]; r.budget > 0 && r.hasRoom(m.hostAt[t.Src]) {
			r.add(t)
		}
	}
	partners, order := e.partners(m), e.Random.Perm(len(m.wanted))
	for range mostPairs {
		for _, i := range order {
			h := m.hostAt[m.wanted[i]]
			if r.budget <= 0 || !r.hasRoom(h) {
				continue
			}
			for len(partners) > 0 && !r.hasRoom(partners[0]) {
				partners = partners[1:]
			}
			p := r.partnerFor(h, partners, e.Random.IntN(nearOneIn) > 0)
			for n := 0; p != nil && n < tuplesEachWay; n++ {
				r.add(e.Ports.Slot(h.addr, p.addr, e.Random.Uint32()).Tuple)
				r.add(e.Ports.Slot(p.addr, h.addr, e.Random.Uint32()).Tuple)
			}
		}
	}
	return r.tasks
}

func (r *round) add(t api.Tuple) {
	src, hops := r.hostAt[t.Src], uint16(1<<askedHops-1)
	if src.gateway.IsValid() || r.tasks[t.Src] != nil { // its leaf's answers are scarce, and all alike
		hops &^= 1
	}
	r.tasks[t.Src] = append(r.tasks[t.Src], api.TraceTask{Tuple: t, Ask: hops})
	r.asked[[2]node{src.leaf, r.of(r.hostAt[t.Dst].leaf)}] = true
	r.budget--
}

// hasRoom reports whether a host may trace more.
// The more uplinks its leaf has, the fewer of its traces each switch gets.
func (r *round) hasRoom(h *host) bool {
	traces := len(r.tasks[h.addr])
	if v := r.graph[r.of(h.leaf)]; v != nil && traces >= tuplesEachWay {
		return traces/tuplesEachWay < min(len(v.out)/uplinksPerPair, mostPairs)
	}
	return traces < tuplesEachWay
}

// partnerFor returns a host under another leaf, or nil. Only one that is far shows the upper tiers.
func (r *round) partnerFor(h *host, partners []*host, far bool) (found *host) {
	const enoughNear = 64 // to suggest that none is far
	leaf, near := r.of(h.leaf), 0
	for _, p := range partners {
		theirs := r.of(p.leaf)
		askedAlready := r.asked[[2]node{h.leaf, theirs}] || r.asked[[2]node{p.leaf, leaf}]
		if p.addr.Is4() != h.addr.Is4() || theirs == leaf || askedAlready || !r.hasRoom(p) {
			continue
		}
		if !far || !r.graph.shareANeighbour(leaf, theirs) {
			return p
		}
		if found, near = cmp.Or(found, p), near+1; near == enoughNear {
			break
		}
	}
	return found
}

func (g graph) shareANeighbour(a, b node) bool {
	if g[a] != nil && g[b] != nil {
		for next := range g[a].out {
			if g[b].out[next] != nil {
				return true
			}
		}
	}
	return false
}

// partners returns the running hosts in random order.
// Those that have yet to be placed come first, since a trace serves both its ends.
func (e *Explorer) partners(m *Map) []*host {
	var unplaced, others []*host
	for _, i := range e.Random.Perm(len(m.hosts)) {
		switch h := m.hosts[i]; {
		case !h.running:
		case !h.located() && h.sought == 0:
			unplaced = append(unplaced, h)
		default:
			others = append(others, h)
		}
	}
	return append(unplaced, others...)
}

// busiestShare is the most of the latest traces that one switch may have had to answer.
// Addresses that have yet to be joined with their switches may all be one switch's.
func (m *Map) busiestShare() float64 {
	const latest, enough = 1000, 100
	walks := m.walks[max(0, len(m.walks)-latest):]
	if len(walks) < enough {
		return 1
	}
	answers, whole, most, unjoined := map[node]int{}, map[node]bool{}, 0, 0
	for s := range m.graph {
		whole[s] = m.graph.twoWay(s)
	}
	for _, w := range walks {
		joined := len(w.nodes) > 1
		for _, n := range w.nodes[1:] {
			if n != silent {
				answers[m.of(n)]++
				most, joined = max(most, answers[m.of(n)]), joined && (whole[m.of(n)] || n == w.last())
			}
		}
		if !joined {
			unjoined++
		}
	}
	return min(1, float64(most+unjoined)/float64(len(walks)))
}
