// Package loop names a lossy link while it is still losing probes, by measuring it. It does no I/O and reads no clock.
//
//	counters.go  each warning adds to a counter on every link of its path; the links that lead become suspects
//	fullsize.go  a second counter looks for bit errors, whose suspects get full-size probes
//	choose.go    witnesses are five-tuples across a suspect, and controls cross the witnesses' other links but not the suspect
//	round.go     agents send on those for a moment, and then trace each again
//	explain.go   a few faults explain what all tests nearby have lost
//	judge.go     a link among those is named if no other sites would do (rivals.go, warned.go), or is tested again
//
// A test rests on its own counts and traces. It needs no tallies, and no weights of links.
package loop

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/locate/survey"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// Fleet is what a Loop has to work with.
type Fleet struct {
	Fabric  *route.Fabric
	Surveys *survey.Book
	Ports   rotation.Ports
	MTU     int // the IP length of full-size probes
	// Baseline returns the chance that a healthy fabric costs a train on a route a probe.
	Baseline func(route.Route) float64
	// Learnt reports whether the baseline has been measured. It may be nil, and no test is then full-size.
	Learnt func() bool
	// Loads returns the trains/s of each link, and the probes in a train.
	Loads func() (byLink []float32, trainLength float64)
	// Faulty returns the links that findings name now.
	Faulty func() map[topology.LinkID]bool
	// Settled reports whether many of those have lasted. It may be nil.
	Settled func() bool
	// Visible returns the share of a link's warnings that the ledger leaves. It may be nil.
	Visible func(topology.LinkID) float64
	// Losing returns the likeliest site of each finding that has lately had hits. It may be nil.
	Losing func() []Belief
	// Trickles returns the links that lose too little to page. It may be nil.
	Trickles func() []Trickle
	// Moves returns, for each switch, the spans in which surveys have seen it move a five-tuple. It may be nil.
	Moves func() map[topology.DeviceID][]interval.Interval
	// Unsettled reports whether there are other signs that routes through a switch have lately changed. It may be nil.
	Unsettled func(topology.DeviceID) bool
	// Returned reports whether a drained link that a route could take came back during a time. It may be nil.
	Returned func(route.Route, interval.Interval) bool
	// Followed reports whether traces are known to take their probes' paths.
	Followed func() bool
	// Agreed takes the odds for that which the test of a link gives.
	Agreed func(link topology.LinkID, odds float64)
}

// A Loop is not safe for concurrent use.
type Loop struct {
	Fleet
	counters
	faulty map[topology.LinkID]bool
	hosts  []host         // by device
	wider  [][]route.Site // by link, as needed
	tests  []*test
	rows   []*row // that any test has lately measured
	asked  askers
	moved  moves
	posted map[uint64]*posting
	orders []seam.Order
	random *rand.Rand
	now    api.Instant
}

// host is an agent as a tester.
type host struct {
	spare           float64     // probes in a round, either way
	heard, absent   api.Instant // it takes no part until the latter
	sends, receives float64     // in the rounds under way
}

// A Proof is a place that a test has named.
type Proof struct {
	// Links has the link, and any that no five-tuple can tell from it.
	Links []topology.LinkID
	Link  topology.LinkID
	Hits  []*pool.Hit // the routine ones that led to the test
	Until api.Instant // the latest that it is known to have lost a probe
	// The counts are of the witnesses.
	Tuples, Trains, Short, Probes, Missing int
	Controls                               int // probes
	// Followed is the odds that it gives for traces taking their probes' paths.
	Followed float64
	// Routine is set if the probes were full-size. It is the share of routine trains that the place harms.
	Routine float64
}

// A test goes on in rounds, until it names a link or has no suspect left.
type test struct {
	suspects []topology.LinkID
	tested   []topology.LinkID                // the suspects that it began with
	alarm    route.Route                      // of the warning that began it
	rivals   map[topology.LinkID][]route.Site // of its suspects, as far as it knows them
	leads    map[route.Site]float64           // of the wider sites that it has found, as of their last rounds
	causes   []Belief                         // of its losses, that it has not named
	around   []Belief                         // the whole of its last explanation, but for what findings name
	heavy    bool
	fullSize bool              // all of its probes fill the MTU
	named    []topology.LinkID // the places that it has named
	faint    []topology.LinkID // that its last round found to lose too little
	again    []topology.LinkID // one of them, while it goes on to show that traces follow probes
	rounds   int
	round    *round      // nil while it waits for hosts
	waiting  api.Instant // since then
	retry    api.Instant // if it has found too few five-tuples
	sent     float64
	// nearly says that its last round left only rivals against a link, and half of the lead that it needs.
	nearly bool
	// nested says that its last round left a rival which only time can tell from a link.
	nested bool
}

// New returns a Loop. The seed should differ from its predecessor's.
func New(f Fleet, seed uint64) *Loop {
	return &Loop{
		Fleet: f, counters: newCounters(len(f.Fabric.Links)), hosts: make([]host, len(f.Fabric.Devices)),
		wider: make([][]route.Site, len(f.Fabric.Links)), asked: askers{}, moved: moves{}, posted: map[uint64]*posting{}, random: rand.New(rand.NewPCG(seed, 0)),
	}
}

// Heard takes a heartbeat: how many probes/s its host can spare for tests, and its results.
func (l *Loop) Heard(id topology.DeviceID, spare float64, results []api.TaskResult, now api.Instant) {
	h := &l.hosts[id]
	h.spare, h.heard = spare*roundLength.Seconds(), now
	for i := range results {
		l.take(id, &results[i])
	}
}

// Step moves the tests on and starts new ones. A host that has not been heard for so long takes no part.
func (l *Loop) Step(now api.Instant, silence time.Duration) (proofs []Proof) {
	l.now = now
	if l.refresh(); len(l.tests)+len(l.alarms) == 0 && l.bits.alarm == nil {
		return nil
	}
	l.lookUp()
	l.rows = slices.DeleteFunc(l.rows, func(r *row) bool { return now.Sub(r.at) > rowsLast })
	var over []*test
	for _, t := range l.tests {
		if t.round != nil && now.Sub(t.round.began) >= roundLength {
			l.free(t.round)
		}
		if t.round != nil && t.round.over(now) {
			l.rows, over = append(l.rows, l.measured(t.round)...), append(over, t)
		}
	}
	for _, t := range over {
		proofs, t.round, t.waiting = append(proofs, l.conclude(t)...), nil, now
	}
	// Those that have waited longest have the first pick of the hosts.
	for _, t := range slices.SortedStableFunc(slices.Values(l.tests), func(a, b *test) int { return cmp.Compare(a.waiting, b.waiting) }) {
		goesOn := len(t.suspects) > 0 && t.hasRoundsLeft()
		if t.round != nil || goesOn && (now < t.retry || l.waits(t, silence) || l.begin(t, silence)) {
			continue
		}
		if t.retry = now.Add(roundLength); !goesOn || t.causes == nil || now.Sub(t.waiting) > perAnswer { // switches may soon answer again
			l.tests = slices.DeleteFunc(l.tests, func(other *test) bool { return other == t })
			l.end(t)
			if next := l.retestFullSize(t); next != nil && (l.waits(next, silence) || l.begin(next, silence)) {
				l.tests = append(l.tests, next)
			}
		}
	}
	for _, h := range l.takeAlarms() {
		if len(l.tests) == mostTests || l.spent() && len(l.tests) > 0 {
			break
		}
		if t := l.suspect(h); t != nil && !l.crowded(t) && (l.waits(t, silence) || l.begin(t, silence)) {
			l.owe(1)
			l.tests = append(l.tests, t)
		}
	}
	if t := l.suspectBits(); t != nil && len(l.tests) < mostTests && !l.crowded(t) && (l.waits(t, silence) || l.begin(t, silence)) {
		l.tests = append(l.tests, t)
	}
	return proofs
}

// conclude judges a test whose round is over, and takes note of the places that it names.
func (l *Loop) conclude(t *test) []Proof {
	for _, link := range t.again {
		delete(l.faulty, link)
	}
	proofs := l.judge(t)
	l.explained(t.again)
	t.suspects, t.again = slices.DeleteFunc(t.suspects, func(link topology.LinkID) bool { return l.faulty[link] }), nil
	for _, p := range proofs {
		t.named = append(t.named, p.Links...)
		l.explained(p.Links)
		l.Agreed(p.Link, p.Followed)
		l.believe(Belief{route.LinkSite(p.Link), cmp.Or(p.Routine, float64(p.Short)/float64(p.Trains))}, firstRest)
		if p.Followed > 0 && p.Followed < ShownFrom && !l.Followed() && t.again == nil {
			t.suspects, t.again = append(t.suspects, p.Link), p.Links
		}
	}
	return proofs
}

// Orders returns the tasks since the last call.
func (l *Loop) Orders() (orders []seam.Order) {
	orders, l.orders = l.orders, nil
	return orders
}

// crowded reports whether several tests are under way around a new one's suspects. Those would share its hosts, and their rows bear on it.
func (l *Loop) crowded(t *test) bool {
	near, sending := 0, 0.0
	for _, other := range l.tests {
		if sending += other.sent / float64(max(other.rounds, 1)); slices.ContainsFunc(other.suspects, func(link topology.LinkID) bool {
			return slices.ContainsFunc(l.around(link), func(s route.Site) bool {
				return s.Kind == route.Switch && !l.Fabric.HostLink(link) && l.Fabric.Crosses(s, t.alarm) >= route.Certain
			})
		}) {
			near++
		}
	}
	return near >= mostNear || len(l.tests) >= mostNear && sending > mostSending*l.fleetRate*2*roundLength.Seconds()
}

func (l *Loop) underTest(link topology.LinkID) bool {
	return slices.ContainsFunc(l.tests, func(t *test) bool { return slices.Contains(t.suspects, link) })
}
