package verify

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// fabric plays the agents of a three-tier Clos. Every switch answers from its loopback, and is cabled by a port named after the peer.
type fabric struct {
	*topology.Topology
	random     *rand.Rand
	background float64 // loss on each link
	loss, flip map[topology.LinkID]float64
	drained    map[topology.LinkID]bool
	sprays     map[topology.DeviceID]bool
	holed      func(api.Tuple, topology.LinkID) bool
	picks      func(api.Tuple, topology.LinkID) bool // it loses 2% of those
	unanswered func(api.Tuple, topology.DeviceID) bool
	mu         sync.Mutex
	overloaded topology.DeviceID // it drops arrivals, and knows
	strained   int               // every receiver does so, in this many bursts
	slow       float64           // the probes/s that a five-tuple gets at most, if not 0
	mute       func(host string) bool
	onBurst    func()
	arrived    map[api.Tuple]api.BurstCount
	// runs gives the share of trains that a link loses whole, from a burst of so many probes, and in how many spells.
	runs   func(l topology.LinkID, probes int) (share float64, spells int)
	spare  float64
	paused string
	mtus   map[topology.DeviceID]int // below 9000
	open   []api.Finding
	harmed []api.Tuple // as a finding would give them
	// spent switches have no answers left at first, and then one a second for each asker.
	spent    map[topology.DeviceID]bool
	answered map[asking]int
	elapsed  time.Duration
	surveys  Surveys
}

type asking struct {
	asker netip.Addr
	asked topology.DeviceID
}

func (f *fabric) answers(a asking) bool {
	if f.spent[a.asked] && f.answered[a] >= int(f.elapsed.Seconds()) {
		return false
	}
	f.answered[a]++
	return true
}

type shape struct{ pods, racks, hosts, aggs, spines, cables int }

var usual = shape{pods: 3, racks: 3, hosts: 4, aggs: 4, spines: 2, cables: 1}

func newTopology(t testing.TB, s shape) *topology.Topology {
	csv, addresses := []byte("device,role,port,address,peer_device,peer_port\n"), uint32(0)
	address := func() netip.Addr {
		addresses++
		return netip.AddrFrom4([4]byte{198, 18 + byte(addresses>>16), byte(addresses >> 8), byte(addresses)})
	}
	add := func(format string, args ...any) string {
		name := fmt.Sprintf(format, args...)
		csv = fmt.Appendf(csv, "%s,switch,lo,%s,,\n", name, address())
		return name
	}
	cable := func(a, b string) {
		for i := range s.cables {
			csv = fmt.Appendf(csv, "%s,switch,%s%s,,%[2]s,%[1]s%[3]s\n", a, b, strings.Repeat("'", i))
		}
	}
	for i := range s.aggs * s.spines {
		add("spine%d", i)
	}
	for p := range s.pods {
		for i := range s.aggs * s.spines {
			if i%s.spines == 0 {
				add("agg%d-%d", p, i/s.spines)
			}
			cable(fmt.Sprintf("agg%d-%d", p, i/s.spines), fmt.Sprint("spine", i))
		}
		for r := range s.racks {
			tor := add("tor%d-%d", p, r)
			for a := range s.aggs {
				cable(tor, fmt.Sprintf("agg%d-%d", p, a))
			}
			for h := range s.hosts {
				csv = fmt.Appendf(csv, "h%d-%d-%d,host,%s,%s,%[4]s,h%[1]d-%d-%d\n", p, r, h, tor, address())
			}
		}
	}
	topo, err := topology.Parse(csv)
	if err != nil {
		t.Fatal(err)
	}
	return topo
}

func newFabric(topo *topology.Topology, seed uint64) *fabric {
	return &fabric{
		Topology: topo, random: rand.New(rand.NewPCG(seed, 1)), overloaded: -1, spare: 300_000, answered: map[asking]int{},
		loss: map[topology.LinkID]float64{}, flip: map[topology.LinkID]float64{}, drained: map[topology.LinkID]bool{},
		sprays: map[topology.DeviceID]bool{}, arrived: map[api.Tuple]api.BurstCount{}, holed: func(api.Tuple, topology.LinkID) bool { return false },
	}
}

func (f *fabric) link(name string) topology.LinkID {
	from, to, _ := strings.Cut(name, ">")
	link, ok := f.Find(api.Link{FromDevice: from, FromPort: to, ToDevice: to, ToPort: from})
	if !ok {
		panic(name)
	}
	return link
}

func (f *fabric) drain(link topology.LinkID) {
	f.drained[link], f.drained[f.Links[link].Reverse] = true, true
}

// path is by ECMP, among the links from which the receiver can be reached.
func (f *fabric) path(t api.Tuple) []topology.LinkID {
	last := f.Links[f.Uplinks(t.Dst)[0]]
	var next func(at topology.DeviceID) []topology.LinkID
	next = func(at topology.DeviceID) []topology.LinkID {
		return slices.DeleteFunc(slices.Clone(f.Trunks(at)), func(l topology.LinkID) bool {
			to := f.Links[l].To
			return f.drained[l] || f.Distance(to, last.To) >= f.Distance(at, last.To) || len(f.drained) > 0 && to != last.To && len(next(to)) == 0
		})
	}
	path := []topology.LinkID{f.Uplinks(t.Src)[0]}
	for at := f.Links[path[0]].To; at != last.To; at = f.Links[path[len(path)-1]].To {
		src, dst := t.Src.As16(), t.Dst.As16()
		hash := rotation.Mix(uint64(at)<<48 ^ uint64(src[15])<<40 ^ uint64(dst[15])<<32 ^ uint64(t.SrcPort)<<16 ^ uint64(t.DstPort))
		if f.sprays[at] {
			hash = f.random.Uint64()
		}
		links := next(at)
		path = append(path, links[hash%uint64(len(links))])
	}
	return append(path, last.Reverse)
}

func (f *fabric) lossOn(t api.Tuple, l topology.LinkID) float64 {
	if f.holed(t, l) {
		return 1
	} else if f.picks != nil && f.picks(t, l) {
		return 0.02
	}
	return min(1, f.background+f.loss[l])
}

func (f *fabric) trace(task api.TraceTask) api.Path {
	p := api.Path{Asked: task.Ask, Hops: make([]netip.Addr, 8)}
	for hop := range p.Hops {
		if task.Ask&(1<<hop) == 0 {
			continue
		}
		path := f.path(task.Tuple)
		if hop < len(path)-1 && !slices.ContainsFunc(path[:hop+1], func(l topology.LinkID) bool { return f.random.Float64() < f.lossOn(task.Tuple, l) }) &&
			(f.unanswered == nil || !f.unanswered(task.Tuple, f.Links[path[hop]].To)) && f.answers(asking{task.Tuple.Src, f.Links[path[hop]].To}) {
			addrs := f.Devices[f.Links[path[hop]].To].Addrs
			p.Hops[hop] = addrs[slices.IndexFunc(addrs, func(a netip.Addr) bool { return a.Is4() == task.Tuple.Src.Is4() })]
		}
	}
	return p
}

// draw is binomial.
func (f *fabric) draw(n int, p float64) (k int) {
	if p >= 1 {
		return n
	}
	for at := 0.0; p > 0; k++ {
		if at += math.Ceil(f.random.ExpFloat64() / -math.Log1p(-p)); at > float64(n) {
			break
		}
	}
	return k
}

func (f *fabric) send(b api.Burst) (sent api.BurstCount) {
	const train = 64
	survives, flips := 1.0, 0.0
	for _, l := range f.path(b.Tuple) {
		survives, flips = survives*(1-f.lossOn(b.Tuple, l)), flips+f.flip[l]
	}
	if host, _ := f.Owner(b.Tuple.Dst); host == f.overloaded || f.strained > 0 {
		survives *= 0.99
	}
	from, _ := f.Owner(b.Tuple.Src)
	if to, _ := f.Owner(b.Tuple.Dst); f.mtus[from] == 0 && f.mtus[to] > 0 {
		survives *= 0.97
	}
	sent = api.BurstCount{Probes: b.Probes, Trains: b.Probes / train}
	lost := f.draw(b.Probes, 1-survives)
	f.arrived[b.Tuple] = api.BurstCount{
		Probes: b.Probes - lost, Corrupt: f.draw(b.Probes-lost, flips),
		Trains: int(math.Round(float64(sent.Trains) * math.Exp(-float64(lost)/float64(sent.Trains+1)))),
	}
	for _, l := range f.path(b.Tuple) {
		if got := f.arrived[b.Tuple]; f.runs != nil {
			share, spells := f.runs(l, b.Probes)
			gone := f.draw(got.Trains, share)
			got.Probes, got.Trains, got.Spells = got.Probes-gone*train, got.Trains-gone, got.Spells+min(gone, spells)
			f.arrived[b.Tuple] = got
		}
	}
	return sent
}

// losesRuns has a link lose 5% of the trains of each burst with over so many probes.
func losesRuns(over, spells int, loss float64) func(*fabric, topology.LinkID) {
	return func(f *fabric, link topology.LinkID) {
		f.loss[link] = loss
		f.runs = func(l topology.LinkID, probes int) (float64, int) {
			if l == link && probes > over {
				return 0.05, spells
			}
			return 0, 0
		}
	}
}

func (f *fabric) Run(_ context.Context, tasks map[string]*api.Task, _ time.Duration) map[string]api.TaskResult {
	f.mu.Lock()
	defer f.mu.Unlock()
	results, counted := map[string]api.TaskResult{}, false
	for _, task := range tasks {
		f.elapsed += (task.For + task.TraceWait) / time.Duration(len(tasks))
	}
	for id, host := range f.Devices {
		task := tasks[host.Name]
		if task == nil || f.mute != nil && f.mute(host.Name) {
			continue
		}
		r, probes := api.TaskResult{Merged: 32, Sized: true, Vouched: len(task.Count) == 0 || topology.DeviceID(id) != f.overloaded && f.strained == 0}, 0
		for _, b := range task.Send {
			if f.onBurst != nil {
				f.onBurst()
			}
			if f.slow > 0 {
				b.Probes = min(b.Probes, int(f.slow*task.For.Seconds()))
			}
			r.Sent, probes = append(r.Sent, f.send(b)), probes+b.Probes
		}
		if float64(probes) > f.spare*task.For.Seconds()+100 {
			panic(fmt.Sprint(host.Name, " is told to pass its limit"))
		}
		for _, trace := range task.Traces {
			r.Paths = append(r.Paths, f.trace(trace))
		}
		for _, tuple := range task.Count {
			r.Counted = append(r.Counted, f.arrived[tuple])
		}
		results[host.Name], counted = r, counted || len(task.Count) > 0
	}
	if counted && f.strained > 0 {
		f.strained--
	}
	return results
}

func (f *fabric) verify(link topology.LinkID) api.Verification {
	return Cable(context.Background(), f.fleet(), link, f.harmed, f.random)
}

func (f *fabric) fleet() *Fleet {
	fleet := &Fleet{Agents: f, Topology: f.Topology, Ports: rotation.Ports{First: api.DefaultPort}, Spare: map[topology.DeviceID]float64{}, Background: 5 * f.background}
	fleet.Faulty, fleet.Congested, fleet.Slow = map[topology.LinkID]bool{}, map[topology.LinkID]bool{}, map[topology.LinkID]bool{}
	fleet.Suspected, fleet.MTU, fleet.SmallMTUs = map[topology.LinkID]bool{}, 9000, f.mtus
	for i := range f.open {
		fleet.Heed(&f.open[i])
	}
	fleet.Visitors = f.surveys.Visitors
	fleet.Now = func() time.Duration { return 0 }
	for id, d := range f.Devices {
		if d.Host && d.Name != f.paused {
			fleet.Spare[topology.DeviceID(id)] = f.spare
		}
	}
	return fleet
}

// neighbour returns another link on some of the paths that cross a link.
func (f *fabric) neighbour(link topology.LinkID) topology.LinkID {
	l := f.Links[link]
	links := slices.DeleteFunc(slices.Concat(f.Devices[l.From].In, f.Devices[l.To].Out), func(m topology.LinkID) bool { return m == l.Reverse })
	return links[f.random.IntN(len(links))]
}

type situation struct {
	name   string
	trunks bool // it applies only to cables between switches
	set    func(f *fabric, link topology.LinkID)
	// The first outcome is right. Any other that is listed is a miss, and one that is not is a wrong answer.
	outcomes []api.Outcome
}

var (
	clean, harmed = []api.Outcome{api.Clean, api.Untested}, []api.Outcome{api.Harmed, api.Untested}
	untested      = []api.Outcome{api.Untested}

	situations = []situation{
		{"healthy", false, func(*fabric, topology.LinkID) {}, clean},
		{"background 1e-4", false, func(f *fabric, _ topology.LinkID) { f.background = 2e-5 }, clean},
		{"0.03% next to it", false, func(f *fabric, l topology.LinkID) { f.loss[f.neighbour(l)] = 3e-4 }, clean},
		{"5% next to it", false, func(f *fabric, l topology.LinkID) { f.loss[f.neighbour(l)] = 0.05 }, clean},
		{"flips next to it", false, func(f *fabric, l topology.LinkID) { f.flip[f.neighbour(l)] = 3e-4 }, clean},
		{"an overloaded receiver", true, func(f *fabric, _ topology.LinkID) { f.overloaded, _ = f.Named("h0-0-1") }, clean},
		{"0.03%", false, func(f *fabric, l topology.LinkID) { f.loss[l] = 3e-4 }, harmed},
		{"0.03% back", false, func(f *fabric, l topology.LinkID) { f.loss[f.Links[l].Reverse] = 3e-4 }, harmed},
		{"0.03% in background 1e-4", false, func(f *fabric, l topology.LinkID) { f.loss[l], f.background = 3e-4, 2e-5 }, harmed},
		{"0.03%, and as much next to it", false, func(f *fabric, l topology.LinkID) { f.loss[l], f.loss[f.neighbour(l)] = 3e-4, 3e-4 }, harmed},
		{"0.03%, with slow hosts", false, func(f *fabric, l topology.LinkID) { f.loss[l], f.spare = 3e-4, 40_000 }, harmed},
		{"30%", false, func(f *fabric, l topology.LinkID) { f.loss[l] = 0.3 }, harmed},
		{"dead", false, func(f *fabric, l topology.LinkID) { f.loss[l] = 1 }, harmed},
		{"a queue that the test overflows", false, losesRuns(50_000, 50, 0), clean},
		{"0.03% behind such a queue", false, losesRuns(50_000, 50, 3e-4), harmed},
		{"whole trains lost at any rate", false, losesRuns(0, 50, 0), harmed},
		{"one outage during the test", false, losesRuns(50_000, 1, 0), harmed},
		{"flips 2e-5", false, func(f *fabric, l topology.LinkID) { f.flip[l] = 2e-5 }, harmed},
		{"a hole for half the five-tuples", true, func(f *fabric, l topology.LinkID) {
			f.holed = func(t api.Tuple, at topology.LinkID) bool { return at == l && t.SrcPort%2 == 0 }
			for f.harmed = nil; len(f.harmed) < 4; {
				src, dst := f.Devices[f.random.IntN(len(f.Devices))], f.Devices[f.random.IntN(len(f.Devices))]
				t := rotation.Ports{First: api.DefaultPort}.Slot(src.Addrs[0], dst.Addrs[0], f.random.Uint32()).Tuple
				if strings.HasPrefix(src.Name, "h0-0-") && dst.Host && f.holed(t, l) && slices.Contains(f.path(t), l) {
					f.harmed = append(f.harmed, t)
				}
			}
		}, []api.Outcome{api.Untested, api.Harmed}},
		{"its switch loses 0.03%", true, func(f *fabric, l topology.LinkID) {
			for _, in := range f.Devices[f.Links[l].To].In {
				f.loss[in] = 3e-4
			}
		}, []api.Outcome{api.Untested, api.Harmed}},
		{"drained", true, func(f *fabric, l topology.LinkID) { f.drain(l) }, untested},
		{"drained during the test", true, func(f *fabric, l topology.LinkID) { f.onBurst = func() { f.drain(l) } }, untested},
		{"sprayed", true, func(f *fabric, l topology.LinkID) { f.sprays[f.Links[l].From] = true }, untested},
		{"a limit that leaves too few probes", false, func(f *fabric, _ topology.LinkID) { f.spare = 300 }, untested},
	}
	cables = []string{"h0-0-0>tor0-0", "tor0-0>agg0-1", "agg0-1>spine2"}
)

// tryAll returns how often each situation got its right outcome, and fails on a wrong answer.
func tryAll(t testing.TB, s shape, seeds int, each func(situation string, right, of int)) {
	topo := newTopology(t, s)
	for _, c := range situations {
		right, of := 0, 0
		for _, cable := range cables {
			if cable == cables[2] {
				cable = fmt.Sprint("agg0-1>spine", s.spines)
			}
			for seed := range seeds {
				f := newFabric(topo, uint64(seed))
				if c.trunks && f.HostLink(f.link(cable)) {
					break
				}
				c.set(f, f.link(cable))
				v := f.verify(f.link(cable))
				if of++; v.Outcome == c.outcomes[0] || v.Outcome == api.Harmed && strings.Contains(v.Summary, "here or on") {
					right++
				} else if !slices.Contains(c.outcomes, v.Outcome) {
					t.Errorf("%s, %s, seed %d: %s: %s", c.name, cable, seed, v.Outcome, v.Summary)
				} else if testing.Verbose() {
					t.Logf("%s, %s, seed %d: %s: %s", c.name, cable, seed, v.Outcome, v.Summary)
				}
			}
		}
		each(c.name, right, of)
	}
}

func TestNoWrongAnswerAndFewMisses(t *testing.T) {
	tryAll(t, usual, 4, func(situation string, right, of int) {
		if 4*right < 3*of {
			t.Errorf("%s: right in only %d of %d", situation, right, of)
		}
	})
}

func TestACleanLinkGetsItsBound(t *testing.T) {
	f := newFabric(newTopology(t, usual), 1)
	if v := f.verify(f.link(cables[2])); v.Summary != "0 of 2,000,000 lost each way, so under 1.5e-6" {
		t.Errorf("got %+v", v)
	}
}

func TestACableThatTracesCannotTellFromItsParallelIsNotClean(t *testing.T) {
	bundled := usual
	bundled.cables = 2
	f := newFabric(newTopology(t, bundled), 1)
	f.drain(f.link(cables[1]))
	if v := f.verify(f.link(cables[1])); v.Outcome != api.Untested || !strings.Contains(v.Summary, "which of the cables") {
		t.Errorf("got %+v", v)
	}
}

func TestOnlyALinkThatManyTracesAvoidIsCalledDrained(t *testing.T) {
	topo := newTopology(t, usual)
	for seed := range uint64(20) {
		f := newFabric(topo, seed)
		f.mute = func(host string) bool { return host != "h0-0-1" && host != "h0-1-2" }
		if v := f.verify(f.link(cables[1])); Drained(v) {
			t.Errorf("with two agents that answer: %s", v.Summary)
		}
		f.mute = nil
		if f.drain(f.link(cables[1])); !Drained(f.verify(f.link(cables[1]))) {
			t.Error("a drained link is not called so")
		}
	}
}

func TestASwitchThatHasSpentItsAnswersIsWaitedFor(t *testing.T) {
	topo := newTopology(t, shape{3, 2, 3, 3, 2, 1})
	for _, cable := range cables[1:] {
		for loss, want := range map[float64]api.Outcome{0: api.Clean, 3e-4: api.Harmed} {
			for seed := range uint64(10) {
				f := newFabric(topo, seed)
				link := f.link(cable)
				f.loss[link], f.spent = loss, map[topology.DeviceID]bool{f.Links[link].To: true}
				if loss > 0 {
					f.open = []api.Finding{{Kind: api.Loss, Link: new(f.API(link))}}
				}
				if v := f.verify(link); v.Outcome != want {
					t.Errorf("%s, seed %d: %s, want %s: %s", cable, seed, v.Outcome, want, v.Summary)
				}
			}
		}
	}
}

func TestALinkToASilentSwitchIsNotCalledDrained(t *testing.T) {
	f := newFabric(newTopology(t, usual), 1)
	link := f.link(cables[2])
	f.spent, f.elapsed = map[topology.DeviceID]bool{f.Links[link].To: true}, -time.Hour
	if v := f.verify(link); v.Outcome != api.Untested || Drained(v) {
		t.Errorf("%s: %s", v.Outcome, v.Summary)
	}
}

// BenchmarkOutcomes prints how often each situation gets its right outcome.
func BenchmarkOutcomes(b *testing.B) {
	for name, s := range map[string]shape{"8 hosts": {2, 2, 2, 2, 2, 1}, "18 hosts": {3, 2, 3, 3, 2, 1}, "3840 hosts": {3, 32, 40, 16, 16, 1}} {
		b.Run(name, func(b *testing.B) {
			tryAll(b, s, 2000/(s.pods*s.racks*s.hosts+30)+5, func(situation string, right, of int) { fmt.Printf("%s: %s: %d of %d\n", name, situation, right, of) })
		})
	}
}

func BenchmarkOneTest(b *testing.B) {
	f := newFabric(newTopology(b, shape{3, 32, 40, 16, 16, 1}), 1)
	f.background = 2e-5
	for b.Loop() {
		f.verify(f.link("agg0-1>spine16"))
	}
}

func TestSprayingBetweenTwoUplinksIsNeverClean(t *testing.T) {
	topo := newTopology(t, shape{2, 2, 2, 2, 2, 1})
	for seed := range uint64(200) {
		f := newFabric(topo, seed)
		link := f.link(cables[1])
		if f.sprays[f.Links[link].From] = true; f.verify(link).Outcome != api.Untested {
			t.Errorf("seed %d", seed)
		}
	}
}

func TestWhatATestCannotJudgeIsSaid(t *testing.T) {
	topo := newTopology(t, usual)
	finding := func(kind api.Kind, loss float64) func(*fabric, topology.LinkID) {
		return func(f *fabric, l topology.LinkID) {
			f.loss[l], f.open = loss, []api.Finding{{Kind: kind, Link: new(f.API(l))}}
		}
	}
	for name, c := range map[string]struct {
		cable   string
		set     func(*fabric, topology.LinkID)
		outcome api.Outcome
		says    string
	}{
		"a low limit":           {cables[1], func(f *fabric, _ topology.LinkID) { f.spare = 1500 }, api.Clean, "as the topology says"},
		"0.03% at a low limit":  {cables[1], func(f *fabric, l topology.LinkID) { f.spare, f.loss[l] = 1500, 3e-4 }, api.Harmed, "lost"},
		"a limit far too low":   {cables[0], func(f *fabric, _ topology.LinkID) { f.spare = 300 }, api.Untested, "--max-mbit"},
		"a limit amid noise":    {cables[1], func(f *fabric, _ topology.LinkID) { f.spare, f.background = 16_000, 3e-4 }, api.Untested, "--max-mbit"},
		"congestion":            {cables[1], finding(api.Congestion, 0.01), api.Untested, "congestion"},
		"congestion, then dead": {cables[1], finding(api.Congestion, 1), api.Harmed, "drops everything"},
		"congestion that has passed": {cables[1], func(f *fabric, l topology.LinkID) {
			finding(api.Congestion, 0)(f, l)
			losesRuns(50_000, 50, 0)(f, l)
		}, api.Clean, "queue that overflows"},
		"a queue that fills once more": {cables[1], func(f *fabric, l topology.LinkID) {
			finding(api.Congestion, 0)(f, l)
			gentle := 0
			f.runs = func(at topology.LinkID, probes int) (float64, int) {
				if at != l {
					return 0, 0
				}
				if probes <= 50_000 {
					gentle++
				}
				return map[int]float64{0: 0.05, 1: 0.03}[gentle], 50
			}
		}, api.Clean, "queue that overflows"},
		"0.03% behind that": {cables[1], func(f *fabric, l topology.LinkID) {
			finding(api.Congestion, 0)(f, l)
			losesRuns(50_000, 50, 3e-4)(f, l)
		}, api.Untested, "congestion"},
		"delay": {cables[1], finding(api.Delay, 0), api.Untested, "late"},
		"congestion and delay": {cables[1], func(f *fabric, l topology.LinkID) {
			finding(api.Congestion, 0.01)(f, l)
			f.open = append(f.open, api.Finding{Kind: api.Delay, Link: f.open[0].Link})
		}, api.Untested, "congestion"},
		"hosts that cannot keep up at first": {cables[1], func(f *fabric, _ topology.LinkID) { f.strained = 2 }, api.Clean, "0 of"},
		"0.03% between such hosts":           {cables[1], func(f *fabric, l topology.LinkID) { f.strained, f.loss[l] = 1, 3e-4 }, api.Harmed, "lost"},
		"hosts that send few":                {cables[1], func(f *fabric, _ topology.LinkID) { f.slow = 800 }, api.Clean, "0 of"},
		"hosts that are late for their first burst": {cables[1], func(f *fabric, _ topology.LinkID) {
			late := 0
			f.onBurst = func() { late++ }
			f.mute = func(string) bool { late += min(late, 1); return late > 0 && late < 20 }
		}, api.Clean, "0 of"},
		"hosts that never can": {cables[1], func(f *fabric, _ topology.LinkID) { f.strained = 9 }, api.Untested, "themselves"},
		"a slow host": {cables[0], func(f *fabric, _ topology.LinkID) {
			f.open = []api.Finding{{Kind: api.Unknown, Cause: api.Unlocated, Host: "h0-0-0"}}
		}, api.Untested, "late"},
	} {
		f := newFabric(topo, 1)
		c.set(f, f.link(c.cable))
		if v := f.verify(f.link(c.cable)); v.Outcome != c.outcome || !strings.Contains(v.Summary+v.Assumes, c.says) {
			t.Errorf("%s: %s: %s", name, v.Outcome, v.Summary)
		}
	}
}
