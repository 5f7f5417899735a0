package hole_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
	"dropsight/internal/locate/hole"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/locate/survey"
	"dropsight/internal/locate/survey/surveytest"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

const (
	step  = 50 * time.Millisecond
	began = api.Instant(1000e6)
)

var pods = clos.Spec{Hosts: [][][]int{{{6, 6}, {6, 6}, {6, 6}}}, ECMP: 4, AggUplinks: 2}

// A fault reports whether it takes a flow on the i-th of its links.
type fault func(r *rig, w played.Flow, i int) bool

// at returns a fault on "FROM>TO", or on every link into a switch, that takes the flows which picks does.
func at(place string, picks func(*rig, played.Flow) bool) fault {
	from, to, isLink := strings.Cut(place, ">")
	return func(r *rig, w played.Flow, i int) bool {
		link := &r.Fabric.Links[w.Links[i]]
		name := func(d topology.DeviceID) string { return r.Fabric.Devices[d].Name }
		return (name(link.To) == place || isLink && name(link.From) == from && name(link.To) == to) && (picks == nil || picks(r, w))
	}
}

func to(prefix string) func(*rig, played.Flow) bool {
	return func(r *rig, w played.Flow) bool { return strings.HasPrefix(r.Fabric.Devices[w.To].Name, prefix) }
}

func somePairs(_ *rig, w played.Flow) bool {
	return rotation.Mix(uint64(w.From)<<16|uint64(w.To))%8 == 0
}

func oneTupleIn(n uint64) func(*rig, played.Flow) bool {
	return func(_ *rig, w played.Flow) bool {
		return rotation.Mix(uint64(w.From)<<32|uint64(w.SrcPort)<<16|uint64(w.DstPort))%n == 0
	}
}

// rig is a Hunter with agents that do as they are told.
type rig struct {
	*surveytest.Fleet
	loop   *loop.Loop
	hunter *hole.Hunter
	now    api.Instant

	faults        []fault
	sparesAnswers bool
	unvouched     bool          // no host vouches for its counts
	silent        string        // a switch that never answers
	down          string        // the prefix of hosts that do nothing
	late          time.Duration // if set, faults hold packets for so long, and lose none

	arrivals map[stream]api.Instant
	answers  map[[2]topology.DeviceID]int // by asker and switch
	shots    int
}

type stream struct {
	api.Tuple
	test uint16
}

func newRig(t *testing.T, spec clos.Spec, seed uint64, faults ...fault) *rig {
	r := &rig{Fleet: surveytest.New(t, spec, seed), now: began.Add(time.Duration(seed) * time.Hour), faults: faults,
		arrivals: map[stream]api.Instant{}, answers: map[[2]topology.DeviceID]int{}}
	r.Survey(500, r.now)
	r.loop = loop.New(loop.Fleet{Fabric: r.Fabric, Surveys: r.Book, Ports: rotation.Ports{First: api.DefaultPort}}, seed)
	r.hunter = hole.New(r.loop)
	return r
}

// dies returns the index of the link on which a flow is lost, or the number of its links.
func (r *rig) dies(w played.Flow) int {
	for i := range w.Links {
		if slices.ContainsFunc(r.faults, func(f fault) bool { return f(r, w, i) }) {
			return i
		}
	}
	return len(w.Links)
}

// leads returns the lost ones among some routine trains.
func (r *rig) leads() (leads []hole.Lead) {
	for range 300 {
		if w := r.Draw(); r.dies(w) < len(w.Links) || r.isDown(w.To) {
			t, _ := r.Fabric.Trace(w.Tuple, nil)
			leads = append(leads, hole.Lead{Tuple: w.Tuple, Route: t.Route, Unheard: r.unheard(w)})
		}
	}
	return leads
}

// unheard returns the trains of a visit to a flow's receiver, if all are lost.
func (r *rig) unheard(w played.Flow) int {
	const visit = 40
	for range visit {
		w.SrcPort++
		if next := r.True.FlowOf(w.Tuple); r.dies(next) == len(next.Links) {
			return 0
		}
	}
	return visit
}

func (r *rig) isDown(host topology.DeviceID) bool {
	return r.down != "" && strings.HasPrefix(r.Fabric.Devices[host].Name, r.down)
}

func (r *rig) run(d time.Duration) {
	for until := r.now.Add(d); r.now < until; r.now = r.now.Add(step) {
		for _, host := range r.True.Hosts {
			r.loop.Heard(host, 400_000, nil, r.now)
		}
		r.hunter.Step(r.now, time.Second, r.leads)
		orders := r.loop.Orders()
		slices.SortStableFunc(orders, func(a, b seam.Order) int { return len(a.Task.Count) - len(b.Task.Count) })
		for _, o := range orders {
			if host := r.Device(o.Host); !r.isDown(host) {
				r.loop.Heard(host, 400_000, []api.TaskResult{r.play(o.Task)}, r.now)
			}
		}
	}
}

func (r *rig) play(task api.Task) api.TaskResult {
	result := api.TaskResult{ID: task.ID, Vouched: !r.unvouched}
	for i, burst := range task.Send {
		if r.Fabric.Network(burst.Tuple.Src) != r.Fabric.Network(burst.Tuple.Dst) {
			r.Fatalf("%v is sent from one network to another", burst.Tuple)
		}
		w := r.True.FlowOf(burst.Tuple)
		dies, path := r.dies(w), r.True.Trace(w, 0)
		if r.shots++; dies == len(w.Links) {
			r.arrivals[stream{w.Tuple, task.Test}] = r.now
		} else if r.late > 0 {
			r.arrivals[stream{w.Tuple, task.Test}] = r.now.Add(r.late)
		}
		path.Asked = task.Traces[i].Ask
		for hop := range path.Hops {
			// Linux answers one asker six times in a row.
			asking := [2]topology.DeviceID{w.From, r.Fabric.Links[w.Links[hop]].To}
			if path.Asked&(1<<hop) == 0 || hop >= dies || !r.answerReturns(w, hop) || r.Fabric.Devices[asking[1]].Name == r.silent || r.answers[asking] == 6 {
				path.Hops[hop] = netip.Addr{}
			} else {
				r.answers[asking]++
			}
		}
		result.Sent, result.Paths = append(result.Sent, api.BurstCount{Probes: burst.Probes}), append(result.Paths, *path)
	}
	for _, tuple := range task.Count {
		var count api.BurstCount
		if at, sent := r.arrivals[stream{tuple, task.Test}]; sent && at <= r.now {
			count.Probes = 16
		}
		result.Counted = append(result.Counted, count)
	}
	return result
}

// answerReturns reports whether a switch's answer gets back down the links that the flow went up by.
func (r *rig) answerReturns(w played.Flow, hop int) bool {
	back := played.Flow{From: w.To, To: w.From}
	for _, l := range slices.Backward(w.Links[:hop+1]) {
		if link := &r.Fabric.Links[l]; r.Fabric.Devices[link.To].Tier > r.Fabric.Devices[link.From].Tier {
			back.Links = append(back.Links, link.Reverse)
		}
	}
	return r.sparesAnswers || r.dies(back) == len(back.Links)
}

// places returns the confirmed outages, each as its site and its rivals.
func (r *rig) places() (places []string) {
	for _, o := range r.hunter.Outages() {
		if o.Confirmed {
			places = append(places, r.Fabric.Label(append([]route.Site{o.Site}, o.Rivals...)...).LogValue().String())
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

func TestPlaces(t *testing.T) {
	const uplink, downlink = "tor-0-0-0>agg-0-0-1", "agg-0-0-1>tor-0-0-0"
	for name, c := range map[string]struct {
		spec   clos.Spec
		faults []fault
		setUp  func(*rig)
		want   []string
	}{
		"a dead link":                 {faults: []fault{at(uplink, nil)}, want: []string{uplink}},
		"a dead cable":                {faults: []fault{at(uplink, nil), at(downlink, nil)}, want: []string{"tor-0-0-0<>agg-0-0-1"}},
		"a dead link to a host":       {faults: []fault{at("tor-0-1-0>host-0-1-0-2", nil)}, want: []string{"tor-0-1-0>host-0-1-0-2"}},
		"a dead spine":                {faults: []fault{at("spine-0-2-1", nil)}, want: []string{"spine-0-2-1"}},
		"a spine discards a rack":     {faults: []fault{at("spine-0-2-1", to("host-0-1-0"))}, want: []string{"spine-0-2-1"}},
		"a leaf discards its host":    {faults: []fault{at("tor-0-1-0", to("host-0-1-0-2"))}, want: []string{"tor-0-1-0"}},
		"a switch discards its rack":  {faults: []fault{at("agg-0-1-3", to("host-0-1-0"))}, want: []string{"agg-0-1-3"}},
		"a leaf discards some pairs":  {faults: []fault{at("tor-0-1-0", somePairs)}, want: []string{"tor-0-1-0"}},
		"a spine discards some pairs": {faults: []fault{at("spine-0-0-0", somePairs)}, want: []string{"spine-0-0-0"}},
		"a silent switch discards a host": {
			faults: []fault{at("agg-0-0-2", to("host-0-2-1-4"))}, setUp: func(r *rig) { r.silent = "agg-0-0-2" }, want: []string{"agg-0-0-2"},
		},
		"three at once": {
			faults: []fault{at("tor-0-2-1", nil), at("spine-0-3-0", to("host-0-1-0")), at(uplink, nil)},
			want:   []string{"spine-0-3-0", uplink, "tor-0-2-1"},
		},
		"two dead links that together cut racks off from each other": {
			spec: clos.Spec{Hosts: pods.Hosts, ECMP: 2, AggUplinks: 1}, faults: []fault{at("tor-0-1-0>agg-0-1-1", nil), at("agg-0-0-0>tor-0-0-0", nil)},
			want: []string{"agg-0-0-0>tor-0-0-0", "tor-0-1-0>agg-0-1-1"},
		},
		"a switch filters a rack, and its own answers get there": {
			faults: []fault{at(downlink, nil)}, setUp: func(r *rig) { r.sparesAnswers = true }, want: []string{downlink + ",agg-0-0-1"},
		},
		"a dead link to a rack": {faults: []fault{at(downlink, nil)}, want: []string{downlink}},
		"a dead link, beside a leaf that discards a host": {
			faults: []fault{at(downlink, nil), at("tor-0-0-1", to("host-0-1-0-2"))}, want: []string{downlink, "tor-0-0-1"},
		},
		"two dead siblings": {faults: []fault{at(uplink, nil), at("tor-0-0-0>agg-0-0-2", nil)}, want: []string{uplink, "tor-0-0-0>agg-0-0-2"}},
		"a link that loses half of all trains at random":      {faults: []fault{at(uplink, func(r *rig, _ played.Flow) bool { return r.Random.IntN(2) == 0 })}},
		"a link that picks five-tuples is left to the search": {faults: []fault{at(uplink, oneTupleIn(4))}},
		"so is one that picks few":                            {faults: []fault{at("agg-0-1-2>spine-0-2-0", oneTupleIn(10))}},
		"and one that picks many":                             {faults: []fault{at(downlink, oneTupleIn(2))}},
		"a rack whose agents are down":                        {setUp: func(r *rig) { r.down = "host-0-1-0" }},
		"a link that only holds packets back":                 {faults: []fault{at(uplink, nil)}, setUp: func(r *rig) { r.late = 1900 * time.Millisecond }},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/seed", seed), func(t *testing.T) {
				t.Parallel()
				spec := c.spec
				if spec.Hosts == nil {
					spec = pods
				}
				r := newRig(t, spec, seed, c.faults...)
				if c.setUp != nil {
					c.setUp(r)
				}
				if r.run(3500 * time.Millisecond); !slices.Equal(r.places(), c.want) {
					t.Errorf("got %q, want %q", r.places(), c.want)
				}
			})
		}
	}
}

func TestDeadPortsOfSeveralHostsAreNotOnlyTheirLeaf(t *testing.T) {
	ports := []string{"tor-0-1-0>host-0-1-0-0", "tor-0-1-0>host-0-1-0-1", "tor-0-1-0>host-0-1-0-2"}
	for seed := range uint64(3) {
		r := newRig(t, clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 4}}}, ECMP: 2, AggUplinks: 2}, seed, at(ports[0], nil), at(ports[1], nil), at(ports[2], nil))
		r.run(3500 * time.Millisecond)
		for _, port := range ports {
			if !strings.Contains(strings.Join(r.places(), " "), port) {
				t.Errorf("seed %d: %s is not among %q", seed, port, r.places())
			}
		}
	}
}

func TestDeadPortsOfManyHostsAreNotOnlyTheirLeaf(t *testing.T) {
	var faults []fault
	for i := range 10 {
		faults = append(faults, at(fmt.Sprint("tor-0-1-0>host-0-1-0-", i), nil))
	}
	r := newRig(t, clos.Spec{Hosts: [][][]int{{{4, 4}, {14, 4}}}, ECMP: 2, AggUplinks: 2}, 0, faults...)
	r.run(3500 * time.Millisecond)
	if slices.Contains(r.places(), "tor-0-1-0") {
		t.Errorf("the leaf is named: %q", r.places())
	}
}

// No switch answers the inquiry, and there are no surveys until it is over.
func TestSurveysNarrowAList(t *testing.T) {
	const dead = "agg-0-0-1>spine-0-1-0"
	r := newRig(t, pods, 0, at(dead, nil))
	*r.Book = *survey.NewBook(r.Fabric)
	for _, host := range r.True.Hosts {
		for _, d := range r.Fabric.Switches {
			r.answers[[2]topology.DeviceID{host, d}] = 6
		}
	}
	r.run(3500 * time.Millisecond)
	if len(r.hunter.Outages()) == 0 || len(r.hunter.Outages()[0].Rivals) == 0 {
		t.Fatalf("got %q, want a list", r.places())
	}
	o := r.hunter.Outages()[0]
	r.Survey(2000, o.Last, "!"+dead)
	if o.Narrow(r.Book, o.On.From); r.places()[0] != dead {
		t.Errorf("got %q", r.places())
	}
}

func TestAnOutageIsWatchedCheaplyUntilItEnds(t *testing.T) {
	r := newRig(t, pods, 0, at("spine-0-2-1", to("host-0-1-0")))
	r.run(time.Minute)
	r.shots = 0
	if r.run(time.Minute); r.shots > 3000 {
		t.Errorf("%d five-tuples in its second minute", r.shots)
	}
	ended := r.now
	r.faults = nil
	r.run(5 * time.Second)
	outages := r.hunter.Outages()
	if len(outages) == 0 || outages[0].Last > ended || outages[0].On.Until < ended || outages[0].On.Until.Sub(ended) > 2500*time.Millisecond {
		t.Errorf("it ended at %d: %+v", ended, outages)
	}
	r.shots = 0
	if r.run(2 * time.Minute); r.shots > 0 || len(r.hunter.Outages()) > 0 {
		t.Errorf("afterwards there are %d shots and %d outages", r.shots, len(r.hunter.Outages()))
	}
}

func TestLossThatCannotBePlacedIsAskedAboutLessAndLess(t *testing.T) {
	r := newRig(t, pods, 0, at("tor-0-0-0>agg-0-0-1", func(r *rig, _ played.Flow) bool { return r.Random.IntN(2) == 0 }))
	r.run(40 * time.Second)
	r.shots = 0
	if r.run(time.Minute); r.shots > 6000 {
		t.Errorf("%d five-tuples in a minute", r.shots)
	}
}

// BenchmarkStorm is the leader's work on one inquiry, with 4,096 hosts, a dead leaf and a black hole.
func BenchmarkStorm(b *testing.B) {
	racks := slices.Repeat([]int{32}, 8)
	spec := clos.Spec{Hosts: slices.Repeat([][][]int{slices.Repeat([][]int{racks}, 8)}, 2), ECMP: 16, AggUplinks: 4}
	r := newRig(&testing.T{}, spec, 0, at("tor-0-2-1", nil), at("spine-0-3-0", somePairs))
	for b.Loop() {
		r.hunter = hole.New(r.loop)
		clear(r.answers)
		r.run(3 * time.Second)
	}
	b.Log(r.places(), r.shots/b.N)
}

func TestAnInquiryKeepsToOneNetwork(t *testing.T) {
	dual := pods
	dual.Family = "dual"
	r := newRig(t, dual, 1, at("tor-0-0-0>agg-0-0-1", nil))
	if r.run(3 * time.Second); r.shots == 0 {
		t.Error("nothing was sent")
	}
}

// Routes that leave a dead switch lead a part of its five-tuples into the next. To the watch, those stay lost.
func TestADeadSwitchEndsWhenRoutesLeaveItForAnother(t *testing.T) {
	const left, dead = "spine-0-1-0", "spine-0-2-1"
	for name, others := range map[string][]fault{"alone": nil, "beside another": {at(dead, nil)}} {
		r := newRig(t, pods, 0, append(others, at(left, nil))...)
		r.run(4 * time.Second)
		o := r.hunter.Outages()[slices.IndexFunc(r.hunter.Outages(), func(o *hole.Outage) bool { return o.Site.Device == r.Device(left) })]
		r.faults[len(others)] = at(left, oneTupleIn(3))
		if r.run(time.Second); o.Over() != (others != nil) {
			t.Errorf("%s: over is %v", name, o.Over())
		}
	}
}

// Two VRFs that the topology does not state: each leaf discards its own hosts' traffic for the other's racks.
func TestLeavesThatDiscardTrafficBetweenVRFsNameNoSpine(t *testing.T) {
	across := func(r *rig, w played.Flow, i int) bool {
		side := func(host topology.DeviceID) bool { return r.Fabric.Devices[host].Name < "host-0-0-3" }
		return i == 1 && side(w.From) != side(w.To)
	}
	r := newRig(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2, 2, 2}}}, ECMP: 2}, 0, across)
	var failure error
	for range 20 {
		r.run(2 * time.Second)
		if places := r.places(); slices.ContainsFunc(places, func(p string) bool { return strings.HasPrefix(p, "agg") }) {
			failure = fmt.Errorf("a healthy switch is among %q", places)
		}
	}
	known.Expect(t, "wrong-place", "^a healthy switch", failure)
}
