package rotation

import (
	"container/heap"
	"math"
	"net/netip"
)

// Peer is a pair of addresses and its share of the visits.
type Peer struct {
	Src, Dst netip.Addr
	Weight   float64 // above zero
}

// Order hands out peers in proportion to their weights, each at even intervals (stride scheduling).
// Every pair has a phase of its own, so that senders do not converge on one receiver.
type Order struct {
	now   float64
	turns turns
}

// Set replaces the peers. One whose weight is unchanged keeps its turn.
func (o *Order) Set(peers []Peer) {
	o.turns = make(turns, len(peers))
	for i, p := range peers {
		phase := float64(pairHash(p.Src, p.Dst)>>11) / (1 << 53)
		const slack = 1e-6 // keeps rounding from repeating the turn just taken
		next := math.Floor(o.now*p.Weight-phase+slack) + 1 + phase
		o.turns[i] = turn{due: next / p.Weight, period: 1 / p.Weight, peer: i}
	}
	heap.Init(&o.turns)
}

// Next returns the index of the peer to visit. There must be at least one.
func (o *Order) Next() int {
	t := &o.turns[0]
	peer := t.peer
	o.now = t.due
	t.due += t.period
	heap.Fix(&o.turns, 0)
	return peer
}

type turn struct {
	due, period float64
	peer        int
}

// turns is a heap of fixed size.
type turns []turn

func (t turns) Len() int           { return len(t) }
func (t turns) Less(i, j int) bool { return t[i].due < t[j].due }
func (t turns) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (turns) Push(any)             { panic("rotation: the order has a fixed size") }
func (turns) Pop() any             { panic("rotation: the order has a fixed size") }
