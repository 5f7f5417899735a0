package discover

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/plan"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// How a switch answers.
const loopback, ingress, egress, mute = "loopback", "ingress", "egress", "mute"

// fabric answers traces as Linux routers do, with their limits, and plays a Discovery against itself.
type fabric struct {
	*testing.T
	truth   *topology.Topology
	habit   func(name string) string
	drained map[topology.LinkID]bool
	dead    map[topology.LinkID]bool
	gateway netip.Addr // that every leaf answers its own hosts from, if valid
	telling bool       // answers name their ports
	random  *rand.Rand
	salt    uint64

	now       api.Instant
	askers    map[[2]topology.DeviceID]*rate.Limiter
	mostAsked int // of one switch in a round
	traces    int
	loads     []*topology.Topology

	log       *Log
	discovery *Discovery
	fleet     Fleet
	gaveUp    bool
}

func newFabric(t *testing.T, spec clos.Spec, habit string, seed uint64) *fabric {
	f := &fabric{
		T: t, truth: clostest.Topology(t, spec), habit: func(string) string { return habit }, salt: seed,
		drained: map[topology.LinkID]bool{}, dead: map[topology.LinkID]bool{}, random: rand.New(rand.NewPCG(seed, 1)),
		askers: map[[2]topology.DeviceID]*rate.Limiter{}, now: api.Instant(time.Hour),
	}
	f.fleet.Running = map[netip.Addr]bool{}
	f.failOver()
	return f
}

// failOver forgets all but the topology.
func (f *fabric) failOver() {
	f.log = &Log{}
	f.discovery = &Discovery{Explorer: Explorer{rotation.Ports{First: api.DefaultPort}, plan.DefaultTraceRate, f.random}}
	if t := f.fleet.Topology; t != nil {
		f.fleet.Topology = f.must(topology.Parse(t.CSV()))
	}
}

func (f *fabric) must(t *topology.Topology, err error) *topology.Topology {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
	return t
}

// start enrols the hosts whose names begin with a prefix.
func (f *fabric) start(prefix string) *fabric {
	var newcomers []Newcomer
	for id, d := range f.truth.Devices {
		if !d.Host || !strings.HasPrefix(d.Name, prefix) {
			continue
		}
		if a := f.truth.Probed(topology.DeviceID(id))[0]; !f.fleet.Running[a] {
			newcomers, f.fleet.Running[a] = append(newcomers, Newcomer{d.Name, a}), true
		}
	}
	f.fleet.Topology = f.must(WithNewcomers(cmp.Or(f.fleet.Topology, &topology.Topology{}), newcomers))
	return f
}

func (f *fabric) link(from, to string) topology.LinkID {
	a, _ := f.truth.Named(from)
	b, _ := f.truth.Named(to)
	return linksBetween(f.truth, a, b)[0]
}

func (f *fabric) bothWays(set map[topology.LinkID]bool, a, b string, on bool) {
	set[f.link(a, b)], set[f.link(b, a)] = on, on
}

// way returns the links from a device to a host, as a hash of the flow chooses them. Routes avoid what is drained.
func (f *fabric) way(at topology.DeviceID, dst netip.Addr, flow any) (links []topology.LinkID) {
	var leaves []topology.DeviceID
	for _, l := range f.truth.Uplinks(dst) {
		leaves = append(leaves, f.truth.Links[l].To)
	}
	for !slices.Contains(leaves, at) {
		next := f.onwards(at, leaves)
		hash := rotation.Mix(f.hash(flow) + uint64(at)*0x9e3779b97f4a7c15)
		links = append(links, next[hash%uint64(len(next))])
		at = f.truth.Links[links[len(links)-1]].To
	}
	return links
}

func (f *fabric) hash(flow any) uint64 {
	h := f.salt
	for _, b := range fmt.Append(nil, flow) {
		h = h*1099511628211 + uint64(b)
	}
	return h
}

func (f *fabric) onwards(at topology.DeviceID, leaves []topology.DeviceID) (next []topology.LinkID) {
	left := func(d topology.DeviceID) int {
		return min(f.truth.Distance(d, leaves[0]), f.truth.Distance(d, leaves[len(leaves)-1]))
	}
	for _, l := range f.truth.Devices[at].Out {
		to := f.truth.Links[l].To
		if left(to) >= left(at) || f.drained[l] {
			continue
		}
		if len(f.drained) == 0 || left(to) == 0 || f.onwards(to, leaves) != nil {
			next = append(next, l)
		}
	}
	return next
}

func (f *fabric) addressOf(l topology.LinkID) netip.Addr {
	for _, a := range f.truth.Devices[f.truth.Links[l].From].Addrs {
		if port, ok := f.truth.PortLink(a); ok && port == l {
			return a
		}
	}
	return f.loopbackOf(f.truth.Links[l].From)
}

func (f *fabric) loopbackOf(d topology.DeviceID) netip.Addr {
	addrs := f.truth.Devices[d].Addrs
	return addrs[slices.IndexFunc(addrs, func(a netip.Addr) bool { _, onPort := f.truth.PortLink(a); return !onPort })]
}

func (f *fabric) trace(task api.TraceTask, asked map[topology.DeviceID]int) Trace {
	t := Trace{Tuple: task.Tuple, Path: api.Path{Asked: task.Ask, Hops: make([]netip.Addr, askedHops)}}
	src, _ := f.truth.Owner(task.Tuple.Src)
	for hop, in := range f.way(src, task.Tuple.Dst, task.Tuple) {
		at := f.truth.Links[in].To
		if f.dead[in] {
			break
		}
		if task.Ask&(1<<hop) == 0 {
			continue
		}
		asked[at]++
		limit := f.askers[[2]topology.DeviceID{src, at}]
		if limit == nil {
			limit = rate.NewLimiter(1, 6)
			f.askers[[2]topology.DeviceID{src, at}] = limit
		}
		back := f.way(at, task.Tuple.Src, at+src<<16)
		lost := slices.ContainsFunc(back, func(l topology.LinkID) bool { return f.dead[l] })
		habit := f.habit(f.truth.Devices[at].Name)
		switch {
		case habit == mute || !limit.AllowN(f.now.Time(), 1) || lost:
			continue
		case hop == 0 && f.gateway.IsValid():
			t.Hops[hop] = f.gateway
		case habit == loopback:
			t.Hops[hop] = f.loopbackOf(at)
		case habit == egress && hop > 0:
			t.Hops[hop] = f.addressOf(back[0])
		default:
			t.Hops[hop] = f.addressOf(f.truth.Links[in].Reverse)
		}
		if f.telling {
			t.PortNames = append(t.PortNames, make([]string, hop+1-len(t.PortNames))...)
			t.PortNames[hop] = f.truth.Links[in].ToPort
		}
	}
	return t
}

// survey adds a whole trace for one in fifteen of the placed hosts, as agents do each second.
func (f *fabric) survey() {
	var placed []netip.Addr
	for id, d := range f.fleet.Topology.Devices {
		if d.Host && Placed(f.fleet.Topology, topology.DeviceID(id)) {
			placed = append(placed, d.Addrs[0])
		}
	}
	for _, src := range placed {
		if dst := placed[f.random.IntN(len(placed))]; dst != src && f.random.IntN(15) == 0 {
			tuple := f.discovery.Ports.Slot(src, dst, f.random.Uint32()).Tuple
			host, _ := f.truth.Owner(src)
			hops := len(f.way(host, dst, tuple))
			t := f.trace(api.TraceTask{Tuple: tuple, Ask: 1<<hops - 1}, map[topology.DeviceID]int{})
			t.Hops = t.Hops[:hops]
			f.log.Add(t, f.now)
		}
	}
}

// run plays rounds until the limit, or until done says so after a load. It returns how long that took.
func (f *fabric) run(limit time.Duration, done func() bool) time.Duration {
	f.Helper()
	began := f.now
	for ; f.now.Sub(began) < limit; f.now = f.now.Add(RoundEvery) {
		f.survey()
		f.fleet.Traces = f.log.Observations().Traces
		step, err := f.discovery.Step(f.fleet, f.now)
		if err != nil {
			f.Fatal(err)
		}
		asked := map[topology.DeviceID]int{}
		for _, d := range f.fleet.Topology.Devices { // in a fixed order
			for i := 0; d.Host && i < len(step.Tasks[d.Addrs[0]]); i++ {
				f.log.Add(f.trace(step.Tasks[d.Addrs[0]][i], asked), f.now)
				f.traces++
			}
		}
		for _, n := range asked {
			f.mostAsked = max(f.mostAsked, n)
		}
		if f.gaveUp = f.gaveUp || step.GiveUp; step.Load != nil {
			f.fleet.Topology, f.loads = step.Load, append(f.loads, step.Load)
			if done != nil && done() {
				break
			}
		}
	}
	return f.now.Sub(began)
}

// cables lists a topology's by the true names of their devices. With ports, parallel cables count apart.
func (f *fabric) cables(t *topology.Topology) (cables []string) {
	name := func(d topology.DeviceID) string {
		var names []string
		for _, a := range t.Devices[d].Addrs {
			if owner, ok := f.truth.Owner(a); ok {
				names = append(names, f.truth.Devices[owner].Name)
			}
		}
		return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), together)
	}
	names := map[topology.DeviceID]string{}
	for d := range t.Devices {
		names[topology.DeviceID(d)] = name(topology.DeviceID(d))
	}
	for _, l := range t.Links {
		if names[l.From] < names[l.To] {
			cables = append(cables, names[l.From]+" "+names[l.To])
		}
	}
	slices.Sort(cables)
	return cables
}

func (f *fabric) whole() bool { return slices.Equal(f.cables(f.fleet.Topology), f.cables(f.truth)) }

// discovers fails the test unless the topology becomes the true one in time.
func (f *fabric) discovers(limit time.Duration) time.Duration {
	f.Helper()
	took := f.run(limit, f.whole)
	if !f.whole() {
		got, want := f.cables(f.fleet.Topology), f.cables(f.truth)
		only := func(a, b []string) []string {
			a = slices.DeleteFunc(slices.Clone(a), func(c string) bool { return slices.Contains(b, c) })
			return a[:min(len(a), 8)]
		}
		f.Fatalf("after %v, with the doubt %q, it lacks %q and has %q too many",
			took, f.discovery.Doubt, only(want, got), only(got, want))
	}
	return took
}

// refuses fails the test if anything is loaded, or for another reason.
func (f *fabric) refuses(reason string) {
	f.Helper()
	var doubts []string
	for range 60 {
		f.run(RoundEvery, nil)
		doubts = append(doubts, f.discovery.Doubt)
	}
	if doubts = slices.Compact(doubts); len(f.loads) > 0 || !strings.Contains(fmt.Sprint(doubts), reason) {
		f.Fatalf("it loads %q, after the doubts %q", f.cables(f.fleet.Topology), doubts)
	}
}
