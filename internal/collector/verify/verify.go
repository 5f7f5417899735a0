// Package verify tests one cable from the fleet, each way.
//
//	networks.go tests each address family that crosses the cable
//	sides.go    chooses hosts on the two sides of the cable
//	search.go   has them trace five-tuples, until some cross it and others pass beside it
//	choose.go   picks those that tell the most
//	paths.go    says what a trace proves
//	patience.go asks again where switches limit their answers
//	burst.go    sends on those, traces them again, and counts what arrived
//	judge.go    says what that shows of each direction
//	relief.go   sends again, more slowly, if the hosts could not keep up
//	overflow.go asks whether the burst itself overflowed a queue
//	sweep.go    asks whether a link that seems clean harms a few five-tuples
//	lengths.go  says which lengths of packet a fault could still hide in
//	rounds.go   sends those until the fault would have shown
//	rates.go    says how fast those rounds go
//	sums.go     adds up those rounds
//	shares.go   asks whether a link that seems dead is only drained
//	former.go   asks that of the five-tuples that once crossed it
//	weigh.go    compares the harm across the cable with that beside it
//	explain.go  finds the places that best explain the harm
package verify

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

const (
	// probesEachWay puts the loss of a clean link under 1.5e-6. Half as many again pass beside it.
	probesEachWay = 2_000_000
	// The probes take at least leastBurst. Within the hosts' limits, as many are sent as can be by sentBy into the test.
	leastBurst, sentBy = time.Second, 3400 * time.Millisecond
	// Where the limits allow no more, a burst goes on for up to longestBurst to send fewestEachWay, if it can send half of those.
	fewestEachWay, longestBurst = 100_000, 45 * time.Second
	// mostPerHost is the most probes/s that a host sends, and the most that it receives.
	mostPerHost = 400_000
	// mostReads is the most packets/s that a host receives. With offloads, a packet holds many probes.
	mostReads = 80_000
	// linger is how late a probe may come, after the last was sent, and not count as lost.
	linger = 250 * time.Millisecond

	// An agent waits this long for switches' answers: when it searches, and when it confirms.
	searchWait, confirmWait = 60 * time.Millisecond, 220 * time.Millisecond
	// No further round of the search starts after searchFor.
	searchFor = 450 * time.Millisecond
	// How long after it is due the result of a task is awaited. The second covers a heartbeat, should agents not be woken.
	graceForFew, graceForMost = 150 * time.Millisecond, 1300 * time.Millisecond
)

// Agents carry out tasks.
type Agents interface {
	// Run returns the results, by host, of the tasks that end about when they are due.
	Run(ctx context.Context, tasks map[string]*api.Task, due time.Duration) map[string]api.TaskResult
}

// Fleet is what a test has to work with. Several tests may share one.
type Fleet struct {
	Agents   Agents
	Now      func() time.Duration // on a monotonic clock
	Topology *topology.Topology
	Ports    rotation.Ports
	// Spare is the probes/s that each host may send besides its rotation. It holds only hosts that can take part.
	Spare map[topology.DeviceID]float64
	// Tests is how many share the Fleet. Room is shared with other Fleets too, and is nil if there are none.
	Tests int
	Room  *Room
	// Classes and MTU are those of the fleet's probes. SmallMTUs are those of the hosts that take less.
	Classes   []int
	MTU       int
	SmallMTUs map[topology.DeviceID]int
	// Size, if set, is an IP length at which a clean link is tested too.
	Size int
	// Background is the loss per path on the healthy fabric.
	Background float64
	// Faulty links are kept off the five-tuples' paths where possible.
	Faulty map[topology.LinkID]bool
	// Suspected holds the links that open findings of loss or flips name or list.
	Suspected map[topology.LinkID]bool
	// Congested and Slow hold the links of open findings of congestion and of delay. A burst cannot convict the first, nor clear the second.
	Congested, Slow map[topology.LinkID]bool
	// Surveys are recent traces. They show how the switches answer.
	Surveys []api.Survey
	// Visitors is Surveys.Visitors, or nil if no earlier traces are known.
	Visitors func(of *topology.Device) []api.Tuple
}

// mtu returns the longest probe that a host sends or takes.
func (fleet *Fleet) mtu(host topology.DeviceID) int { return cmp.Or(fleet.SmallMTUs[host], fleet.MTU) }

// Heed takes in an open finding.
func (fleet *Fleet) Heed(f *api.Finding) {
	t := fleet.Topology
	for name, link := range t.LinksOf(f) {
		if f.Link != nil && name == *f.Link {
			fleet.Faulty[link] = true
		}
		if f.Kind == api.Loss || f.Kind == api.Corruption {
			fleet.Suspected[link] = true
		}
		if f.Kind == api.Congestion {
			fleet.Congested[link] = true
		}
		if f.Kind == api.Delay {
			fleet.Slow[link] = true
		}
	}
	if host, ok := t.DeviceByStable(f.PlaceIDs().Host); ok && f.Cause == api.Unlocated { // probes are held up in it or on its link
		for _, link := range slices.Concat(t.Devices[host].In, t.Devices[host].Out) {
			fleet.Slow[link] = true
		}
	}
}

// test is the test of one cable.
type test struct {
	*Fleet
	network topology.Network
	fabric  *route.Fabric
	random  *rand.Rand
	number  uint16
	began   time.Duration
	// hidden says that some switches take no TTL, so a hop's number does not tell its place.
	hidden bool
	// capped says that the hosts' limits cut the probes, and limited that they leave few.
	capped, limited bool
	starved         bool          // the hosts have fallen short in some burst; later ones ask less of them
	length          time.Duration // of the latest burst
	gentle          bool          // its rate was lowered for a queue
	hasVictims      bool          // a sweep has found harmed five-tuples across the cable
	stratum         stratum       // of the latest burst

	directions [2]*direction
	flows      []*flow // all that were tried
	tried      map[api.Tuple]bool
	seen       map[topology.LinkID]bool      // traces have crossed these
	absent     map[topology.DeviceID]bool    // these have missed a task
	merged     map[topology.DeviceID]float32 // see api.TaskResult
	widths     map[*route.Way][]int          // see choices
}

// direction is one of the cable's two links.
type direction struct {
	link     topology.LinkID
	from, to []route.EndID
	// expected is how many of the five-tuples that were traced should have crossed it, under even ECMP.
	expected    float64
	victimsAway bool // a five-tuple that was harmed may cross it, but its hosts cannot take part
	tooFew      bool // more probes may settle it
	repeats     int  // traces that went the same side of it as an earlier one
	// unplaced are the lost flows that are held against it only because traces have crossed its siblings.
	unplaced []*flow
}

// flow is one five-tuple.
type flow struct {
	tuple api.Tuple
	// aim is the direction that it may cross, or nil for a control, which passes beside the cable.
	aim    *direction
	missed *direction // that a control was aimed at
	before api.Path
	trace  route.Trace      // of before
	sites  map[site]float64 // of trace; nil until needed
	chosen bool
	harmed bool // a finding lists it
	// moved says that its traces disagree on whether, or how, it passes the cable's ends.
	moved bool

	afterPath    api.Path
	after        route.Trace // of afterPath; like trace, it always has a route
	counted      bool        // both ends have answered
	vouched      bool
	sized        bool    // see api.TaskResult
	allowed      float64 // probes/s, by the hosts' limits
	asked        int     // probes, in the latest burst
	sent, caught api.BurstCount
}

func (f *flow) lost() int { return max(0, f.sent.Probes-f.caught.Probes) }

// cableIn tests a cable between the addresses of one network. It starts afresh if agents that were held up leave it untested.
func cableIn(ctx context.Context, fleet *Fleet, network topology.Network, link topology.LinkID, harmed []api.Tuple, random *rand.Rand) api.Verification {
	const attempts = 3
	var v api.Verification
	longest := fleet.MTU
	for attempt := 1; ; attempt++ {
		t := newTest(fleet, network, link, random)
		results := t.measure(ctx, harmed)
		if victims := t.sweep(ctx, results); len(victims) > 0 {
			t = newTest(fleet, network, link, random)
			t.hasVictims = true
			results = t.measure(ctx, slices.Concat(victims, harmed))
		}
		t.ruleOutFloor(ctx, &results)
		for i, earlier := range v.Directions {
			if results[i].Outcome == api.Untested && earlier.Outcome == api.Clean {
				results[i] = earlier
			}
		}
		v, longest = summarize(results[0], results[1]), min(longest, t.longestAcross())
		v.Traffic = api.Tested(fleet.Classes, longest)
		if v.Outcome != api.Untested {
			v.Assumes = t.fabric.Assumption(link)
			return v
		}
		if attempt == attempts || !t.missedAgents() || t.Now()-t.began > longestRelief || ctx.Err() != nil {
			return v
		}
	}
}

func newTest(fleet *Fleet, network topology.Network, link topology.LinkID, random *rand.Rand) *test {
	t := &test{
		Fleet: fleet, network: network, began: fleet.Now(), fabric: route.New(fleet.Topology), random: random, number: uint16(random.Uint32()),
		tried: map[api.Tuple]bool{}, seen: map[topology.LinkID]bool{}, absent: map[topology.DeviceID]bool{},
		merged: map[topology.DeviceID]float32{}, widths: map[*route.Way][]int{},
	}
	for _, s := range fleet.Surveys {
		if trace, ok := t.fabric.Trace(s.Tuple, &s.Path); ok && trace.Conflict == nil {
			t.fabric.Learn(trace, &s.Path)
			t.fabric.Sampled(&s.Path)
			t.hidden = t.hidden || trace.Hidden > 0
		} else {
			t.fabric.LearnChassis(trace)
		}
	}
	near, far := t.sides(link)
	t.stratum = t.mix(rotation.Short)
	t.directions = [2]*direction{{link: link, from: near, to: far}, {link: t.Topology.Links[link].Reverse, from: far, to: near}}
	return t
}

func (t *test) measure(ctx context.Context, harmed []api.Tuple) [2]api.LinkTest {
	t.search(ctx, harmed)
	t.burst(ctx, t.share)
	for _, f := range t.chosen() {
		f.allowed = float64(f.asked) / t.length.Seconds()
	}
	results := [...]api.LinkTest{t.judge(t.directions[0]), t.judge(t.directions[1])}
	t.relieveHosts(ctx, &results)
	t.ruleOutOverflow(ctx, &results)
	t.ruleOutDrain(ctx, &results)
	return results
}

// longestAcross returns the longest probe that all five-tuples across the cable could carry.
func (t *test) longestAcross() int {
	longest := t.MTU
	for _, f := range t.chosen() {
		if t.across(f) {
			longest = min(longest, t.mtu(t.sender(f)), t.mtu(t.receiver(f)))
		}
	}
	return longest
}

func (t *test) name(d topology.DeviceID) string { return t.Topology.Devices[d].Name }

func (t *test) isHost(d topology.DeviceID) bool { return t.Topology.Devices[d].Host }

func (t *test) sender(f *flow) topology.DeviceID { return t.fabric.Ends[f.trace.Src].Host }

func (t *test) receiver(f *flow) topology.DeviceID { return t.fabric.Ends[f.trace.Dst].Host }

// step is one round of tasks, with the flows that each host's entries stand for.
type step struct {
	tasks map[string]*api.Task
	flows map[topology.DeviceID][]*flow
}

// task adds a flow to a host's task, which starts as a copy of template. The caller adds its entries.
func (t *test) task(s *step, host topology.DeviceID, f *flow, template api.Task) *api.Task {
	if s.tasks == nil {
		s.tasks, s.flows = map[string]*api.Task{}, map[topology.DeviceID][]*flow{}
	}
	if s.tasks[t.name(host)] == nil {
		template.Test = t.number
		s.tasks[t.name(host)] = &template
	}
	s.flows[host] = append(s.flows[host], f)
	return s.tasks[t.name(host)]
}

// run calls each for every flow whose host answered, with the index of its entries. The other hosts take no further part.
func (t *test) run(ctx context.Context, s *step, due time.Duration, each func(f *flow, r *api.TaskResult, i int)) {
	results := t.Agents.Run(ctx, s.tasks, due)
	for host, flows := range s.flows {
		r, answered := results[t.name(host)]
		t.absent[host], t.merged[host] = t.absent[host] || !answered, r.Merged
		for i := 0; answered && i < len(flows); i++ {
			each(flows[i], &r, i)
		}
	}
}
