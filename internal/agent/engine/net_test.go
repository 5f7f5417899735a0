package engine

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/agent/wire/wiretest"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

const (
	tick = 20 * time.Millisecond
	hops = 3
)

// testNet runs engines in virtual time, each on a clock of its own.
type testNet struct {
	random *rand.Rand
	now    time.Duration
	roster api.Roster
	nodes  []*node
	// fate returns when the copies of a packet arrive, from now. It may change the packet.
	fate func(from, to int, out *wire.Outgoing, packet []byte) []time.Duration
	// reply, if set, returns the switch that answers a trace probe, if any does.
	reply func(*wire.Outgoing) netip.Addr
}

type node struct {
	*Engine
	net     *testNet
	index   int
	addr    netip.Addr
	offset  api.Instant
	inbox   []delivery
	found   api.Report
	paused  bool
	full    bool  // the ring drops arrivals
	dropped int   // since the last tick
	refuse  error // of sends
	leaks   uint64
	// counters, if set, fills in each reading.
	counters func(*Check)
	checked  api.Instant
	traces   int
	adjust   func(*api.Assignment)
	bytes    int // sent
	// Each message takes perMessage to send, and each train perTrain. The node has spent that long of its tick.
	perMessage, perTrain, spent, mostSpent time.Duration
}

type delivery struct {
	at     time.Duration
	packet []byte
}

var onTime = []time.Duration{100 * time.Microsecond}

func newNet(seed uint64, hosts int) *testNet {
	n := &testNet{random: rand.New(rand.NewPCG(seed, 1)), roster: api.Roster{Racks: make([][]netip.Addr, 1)}}
	for i := range hosts {
		addr := netip.AddrFrom4([4]byte{198, 18, byte(3 * i), byte(5*i + 2)})
		n.roster.Racks[0] = append(n.roster.Racks[0], addr)
		// Each clock's low 32 bits wrap at some point in the first 20 s.
		offset := api.Instant(1+i)<<32 - api.Instant(n.random.IntN(20e6))
		n.nodes = append(n.nodes, &node{net: n, index: i, addr: addr, offset: offset})
	}
	for _, nd := range n.nodes {
		nd.start()
	}
	n.run(3 * time.Second)
	return n
}

func (nd *node) Now() api.Instant { return nd.offset.Add(nd.net.now + nd.spent) }

func (nd *node) start() {
	nd.Engine = New(nd, rotation.Ports{First: api.DefaultPort}, nd.net.random.Uint32(), nd.Now())
	nd.inbox, nd.checked = nil, nd.Now()
	nd.assign(2000, api.ProbeKey{1})
}

func (nd *node) assign(rate float64, keys ...api.ProbeKey) {
	a := &api.Assignment{
		Keys: keys, MTU: 600, Tick: tick, Train: 8, Visit: 4, TraceRate: 20, TraceBurst: 40, Survey: 4,
		Sources: []api.Source{{Addr: nd.addr, Shares: []api.Share{{Rate: rate / float64(len(nd.net.nodes)-1), Hops: hops, KeyHops: 2}}}},
	}
	if nd.adjust != nil {
		nd.adjust(a)
	}
	nd.Assign(&nd.net.roster, a)
}

// reassign gives the nodes new orders, changed by adjust.
func reassign(adjust func(*api.Assignment), nodes ...*node) {
	for _, nd := range nodes {
		nd.adjust = adjust
		nd.assign(2000, nd.plan.Keys...)
	}
}

func (*node) MaxSegments() int { return wire.MaxCount }

func router(t api.Tuple, distance uint8) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 19, distance, byte(t.SrcPort % 4)})
}

func (nd *node) Send(out wire.Outgoing) error {
	n := nd.net
	if nd.refuse != nil {
		return nd.refuse
	}
	if isProbe(&out) {
		nd.spent += nd.perTrain
	} else {
		nd.spent += nd.perMessage
	}
	nd.bytes += len(out.Payload) + wire.Overhead(nd.addr)*len(out.Payload)/cmp.Or(out.Segment, len(out.Payload))
	if out.TTL <= hops {
		nd.traces++
		hop := router(out.Tuple, out.TTL)
		if n.reply != nil {
			hop = n.reply(&out)
		}
		if hop.IsValid() {
			nd.inbox = append(nd.inbox, delivery{n.now + time.Millisecond, wiretest.TimeExceeded(hop, out)})
		}
		return nil
	}
	to := slices.Index(n.roster.Racks[0], out.Tuple.Dst)
	if to < 0 {
		return errors.New("no route")
	}
	for _, packet := range wiretest.Split(out, hops) {
		delays := onTime
		if n.fate != nil {
			delays = n.fate(nd.index, to, &out, packet)
		}
		for _, d := range delays {
			n.nodes[to].inbox = append(n.nodes[to].inbox, delivery{n.now + d, packet})
		}
	}
	return nil
}

func isProbe(out *wire.Outgoing) bool { return out.Tuple.DstPort < api.DefaultPort+rotation.SinkPorts }

func (n *testNet) run(d time.Duration) {
	for end := n.now + d; n.now < end; {
		for _, nd := range n.nodes {
			if n.now += tick / time.Duration(len(n.nodes)); !nd.paused {
				nd.tick()
			}
		}
	}
}

func (nd *node) tick() {
	now := nd.Now()
	nd.Begin(now)
	slices.SortStableFunc(nd.inbox, func(a, b delivery) int { return int(a.at - b.at) })
	for len(nd.inbox) > 0 && nd.inbox[0].at <= nd.net.now {
		if d := nd.inbox[0]; nd.full && nd.net.random.IntN(3) == 0 {
			nd.dropped++
		} else {
			nd.Packet(d.packet, nd.offset.Add(d.at), false)
		}
		nd.inbox = nd.inbox[1:]
	}
	if nd.dropped > 0 {
		nd.Overflowed(nd.dropped, now)
	}
	if nd.WantsCheck() || now.Sub(nd.checked) >= CheckEvery {
		c := Check{From: nd.checked, Began: now, Until: now, Outbound: nd.leaks}
		if nd.counters != nil {
			nd.counters(&c)
		}
		nd.Checked(c)
		nd.checked, nd.leaks = now, 0
	}
	nd.Finish(now)
	r := nd.Evidence()
	nd.dropped, nd.spent, nd.mostSpent = 0, 0, max(nd.mostSpent, nd.spent)
	nd.found.Hits = append(nd.found.Hits, r.Hits...)
	nd.found.TestLosses = append(nd.found.TestLosses, r.TestLosses...)
	nd.found.Recalls = append(nd.found.Recalls, r.Recalls...)
	nd.found.Unanswered = append(nd.found.Unanswered, r.Unanswered...)
	nd.found.Unheard = append(nd.found.Unheard, r.Unheard...)
	nd.found.Tallies = append(nd.found.Tallies, r.Tallies...)
	nd.found.Surveys = append(nd.found.Surveys, r.Surveys...)
	nd.found.Host = append(nd.found.Host, r.Host...)
}

// drain stops the probes and lets every verdict fall.
func (n *testNet) drain() {
	n.fate = nil
	for _, nd := range n.nodes {
		nd.assign(0, nd.plan.Keys...)
	}
	n.run(13 * time.Second)
}

func (n *testNet) hits(kind api.Kind) (hits []api.Hit, harmed int) {
	for _, nd := range n.nodes {
		for _, h := range nd.found.Hits {
			if h.Kind == kind {
				h.At -= nd.offset // on the network's clock
				hits, harmed = append(hits, h), harmed+h.Harmed
			}
		}
	}
	return hits, harmed
}

func (nd *node) causes() (causes []api.Cause) {
	for _, ev := range nd.found.Host {
		causes = append(causes, ev.Cause)
	}
	slices.Sort(causes)
	return slices.Compact(causes)
}
