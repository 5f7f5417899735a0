package fast

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/packet"
)

// startHole makes the second ToR, which has agent 2, a black hole.
func (b *bench) startHole(p fabric.Params, victims ...string) {
	f := fabric.Fault{ID: "hole", Do: "blackhole", Params: p, Victims: victims}
	for link := range b.clos.Links {
		if l := b.clos.API(link); l.ToDevice == "tor-0-0-1" {
			f.Links = append(f.Links, l)
		}
	}
	if _, err := b.Start(f); err != nil {
		b.t.Fatal(err)
	}
}

// answers returns how many of the first hops towards a host answer a trace.
func (b *bench) answers(from, to int) (n int) {
	for ttl := uint8(1); ttl <= 3; ttl++ {
		p := packet.NewUDP(b.tuple(from, to, 0), 0, nil, 0)
		for p.TTL() > ttl {
			p.LowerTTL()
		}
		b.enter(b.clos.Agents[from], p.Frame)
	}
	n, b.arrived = len(b.arrived), nil
	return n
}

func TestABlackHoleForAHost(t *testing.T) {
	b := newBench(t, twoPods, fabric.Config{})
	b.startHole(fabric.Params{}, "host-0-0-0-0")
	for to, want := range map[int]int{0: 0, 1: 64} {
		if b.send(b.tuple(2, to, 0)); len(b.probes()) != want {
			t.Errorf("agent %d did not get %d probes", to, want)
		}
	}
	if len(b.harms) != 1 || b.harms[0].Change != "drop" || b.harms[0].Packets != 64 {
		t.Errorf("logged %+v", b.harms)
	}
	if got := []int{b.answers(2, 0), b.answers(2, 1), b.answers(0, 2), b.answers(1, 2)}; !slices.Equal(got, []int{0, 3, 2, 3}) {
		t.Errorf("hops that answer: %v", got)
	}
}

func TestABlackHoleForPairsIgnoresPorts(t *testing.T) {
	spec := twoPods
	spec.Hosts = [][][]int{{{2, 1}, {200}}}
	b := newBench(t, spec, fabric.Config{})
	b.startHole(fabric.Params{PairShare: 0.25})
	dead := 0
	for to := 3; to < 203; to++ {
		for i := range 5 {
			b.send(b.tuple(2, to, i))
		}
		if got := len(b.probes()); got == 0 {
			dead++
		} else if got != 5*64 {
			t.Fatalf("agent %d got %d probes", to, got)
		}
	}
	if dead < 30 || dead > 70 {
		t.Errorf("%d of 200 pairs are cut off", dead)
	}
}

func TestADrainMovesRoutesAndLosesNothing(t *testing.T) {
	b := newBench(t, twoPods, fabric.Config{})
	tuple := b.tuple(0, 3, 0)
	before := b.Route(tuple)
	id := b.start("drain", fabric.Params{}, before[1], before[0]) // a host's only cable stays in use
	if b.send(tuple); len(b.probes()) != 64 || len(b.harms) > 0 || slices.Contains(b.Route(tuple), before[1]) {
		t.Errorf("the route is %v; logged %+v", b.Route(tuple), b.harms)
	}
	if _ = b.Stop(id); !slices.Equal(b.Route(tuple), before) {
		t.Error("the route did not come back")
	}
}

func TestBitErrorsHitLongPacketsMore(t *testing.T) {
	const perBit, trains = 1e-5, 1000
	b := newBench(t, twoPods, fabric.Config{})
	tuple := b.tuple(0, 3, 0)
	b.start("drop", fabric.Params{PerBit: perBit}, b.Route(tuple)[1])
	for _, size := range []int{100, 1400} {
		b.harms, b.arrived = nil, nil
		for range trains {
			b.enter(b.clos.Agents[0], packet.NewUDP(tuple, 0, make([]byte, 32*size), size).Frame)
		}
		lost, want := 0.0, 32*trains*(1-math.Pow(1-perBit, float64(8*(size+28))))
		for _, h := range b.harms {
			lost += float64(h.Packets)
		}
		if math.Abs(lost-want) > 4*math.Sqrt(want) {
			t.Errorf("%d bytes: %.0f lost; want about %.0f", size, lost, want)
		}
	}
}

func TestAQueueDropsOnlyWhenFull(t *testing.T) {
	const steps, step, depth = 500000, time.Millisecond, 10 * time.Millisecond
	for load, want := range map[float64][2]float64{0.2: {0, 1e-5}, 0.6: {1e-3, 1e-2}, 0.8: {0.01, 0.06}, 1.1: {0.06, 0.2}} {
		now, rng := time.Now(), rand.New(rand.NewPCG(1, 2))
		q := newQueue(fabric.Params{Load: load, QueueMS: 10}, now)
		lost, before := 0.0, time.Duration(0)
		for range steps {
			now = now.Add(step)
			wait, loss := q.offer(now, rng)
			if wait > depth || loss > 0 && wait != depth || wait < before-step {
				t.Fatalf("a wait of %s after one of %s, with a loss of %g", wait, before, loss)
			}
			lost, before = lost+loss/steps, wait
		}
		if t.Logf("load %g loses %.2g", load, lost); lost < want[0] || lost > want[1] {
			t.Errorf("want %g to %g", want[0], want[1])
		}
	}
}

func TestCongestionDelaysTheSurvivors(t *testing.T) {
	b := newBench(t, twoPods, fabric.Config{})
	tuple := b.tuple(0, 3, 0)
	link, _ := b.clos.Find(b.Route(tuple)[1])
	b.start("congest", fabric.Params{Load: 2, QueueMS: 1000}, b.clos.API(link))
	q := b.sitesOn(link)[0].queue
	q.backlog, q.offered, q.until = q.depth, 2, time.Now().Add(time.Hour)
	b.send(tuple)
	early := b.probes()
	b.release(time.Now().Add(q.depth))
	if late := b.probes(); early != nil || len(late) < 16 || len(late) > 48 || len(b.harms) != 1 || b.harms[0].Packets != 64-len(late) {
		t.Errorf("%v came at once and %v after the queue; logged %+v", early, late, b.harms)
	}
}

func TestAnUnevenBackground(t *testing.T) {
	b := newBench(t, twoPods, fabric.Config{})
	f := b.config.Background(6e-5, 1.2)
	if _, err := b.Start(f); err != nil {
		t.Fatal(err)
	}
	var rates []float64
	for link := range b.clos.Links {
		rates = append(rates, b.sitesOn(link)[0].chance)
	}
	if low, high := slices.Min(rates), slices.Max(rates); low > 2e-6 || high < 3e-5 || high > 5.01e-5 {
		t.Errorf("the rates run from %g to %g", low, high)
	}
}

// BenchmarkLossyWalk gives the cost of a train of 64 that crosses a port with each rate of loss.
func BenchmarkLossyWalk(b *testing.B) {
	for name, rate := range map[string]float64{"1e-5": 1e-5, "1e-2": 1e-2, "0.3": 0.3} {
		b.Run(name, func(b *testing.B) {
			n := newBench(b, twoPods, fabric.Config{})
			n.deliver, n.log = func(int, []byte) bool { return true }, func(fabric.Harm) {}
			tuple := n.tuple(0, 3, 0)
			n.start("drop", fabric.Params{Rate: rate}, n.Route(tuple)[1])
			sent := packet.NewUDP(tuple, 0, make([]byte, 64*100), 100).Frame
			for frame := slices.Clone(sent); b.Loop(); copy(frame[:64], sent) {
				n.enter(n.clos.Agents[0], frame)
			}
		})
	}
}

func TestADropCountsTheProbesThatMeetIt(t *testing.T) {
	b := newBench(t, twoPods, fabric.Config{})
	tuple := b.tuple(0, 1, 0)
	b.send(tuple)
	id := b.start("drop", fabric.Params{Rate: 0.5}, b.Route(tuple)[0])
	b.send(tuple)
	b.send(b.tuple(1, 0, 0))
	if err := b.Stop(id); err != nil {
		t.Fatal(err)
	}
	if b.send(tuple); b.Counts().Exposed[id] != 64 {
		t.Errorf("the counts are %v", b.Counts().Exposed)
	}
}

func TestUnequalWeights(t *testing.T) {
	light := newBench(t, twoPods, fabric.Config{}).uplink()
	for _, hash := range []string{"crc", "xor", "strong"} {
		b := newBench(t, twoPods, fabric.Config{Hash: hash, Weights: map[api.Link]float64{light: 0.2}})
		const tuples = 4096
		n := 0
		for i := range tuples {
			if slices.Contains(b.Route(b.tuple(0, 3, i)), light) {
				n++
			}
		}
		if want := tuples * 0.2 / 3.2; math.Abs(float64(n)-want) > 4*math.Sqrt(want) {
			t.Errorf("%s: the light link has %d five-tuples, not about %.0f", hash, n, want)
		}
	}
}

func (b *bench) uplink() api.Link { return b.Route(b.tuple(0, 3, 0))[1] }

func TestARegularBurst(t *testing.T) {
	b := burst{Burst: fabric.Burst{OnMS: 20, OffMS: 980, Regular: true}, seen: time.Now()}
	for ms, want := range map[float64]bool{0: true, 19: true, 21: false, 999: false, 5010: true} {
		if b.on(b.seen.Add(fabric.Millis(ms)), nil) != want {
			t.Errorf("after %v ms, on is %t", ms, !want)
		}
	}
}
