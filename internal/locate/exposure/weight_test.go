package exposure

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// uplinks plays surveys from a leaf over its spines to another leaf, one a second for each spine.
type uplinks struct {
	*Meter
	rng      *rand.Rand
	now      api.Instant
	weights  []float64
	pace     int     // times the usual number of surveys
	silent   float64 // the share of all traces that get no answer
	answered float64 // the share of traces that spine 0 answers
}

func newUplinks(t *testing.T, spines int, seed uint64) *uplinks {
	text := "device,role,port,address,peer_device,peer_port\n"
	u := &uplinks{rng: rand.New(rand.NewPCG(seed, 0)), answered: 1, pace: 1}
	for s := range spines {
		text += fmt.Sprintf("a,switch,%d,,s%[1]d,a\ns%[1]d,switch,b,10.9.0.%d,b,%[1]d\n", s, s+1)
		u.weights = append(u.weights, 1)
	}
	topo, err := topology.Parse([]byte(text + "b,switch,h,,y,0\nx,host,0,10.0.0.1,a,h\ny,host,0,10.0.0.2,,\n"))
	if err != nil {
		t.Fatal(err)
	}
	u.Meter = New(route.New(topo))
	return u
}

func (u *uplinks) run(seconds int) {
	total := 0.0
	for _, w := range u.weights {
		total += w
	}
	for range seconds {
		u.now = u.now.Add(time.Second)
		for range u.pace * len(u.weights) {
			spine := 0
			for r := u.rng.Float64() * total; r >= u.weights[spine]; spine++ {
				r -= u.weights[spine]
			}
			path := &api.Path{Asked: 0b10, Hops: make([]netip.Addr, 2)}
			if (spine > 0 || u.rng.Float64() < u.answered) && (u.silent == 0 || u.rng.Float64() > u.silent) {
				path.Hops[1] = netip.AddrFrom4([4]byte{10, 9, 0, byte(spine + 1)})
			}
			trace, _ := u.fabric.Trace(api.Tuple{Src: netip.MustParseAddr("10.0.0.1"), Dst: netip.MustParseAddr("10.0.0.2")}, path)
			u.Cross(trace, u.now, false)
			u.Survey(trace, u.now)
		}
		u.Weigh(u.now)
	}
}

// off returns how many times too large or too small the share of the first uplink is taken to be.
func (u *uplinks) off() float64 {
	var real, taken float64
	for l, w := range u.weights {
		real, taken = real+w, taken+float64(max(u.fabric.Weight(topology.LinkID(l)), route.LeastWeight))
	}
	ratio := float64(max(u.fabric.Weight(0), route.LeastWeight)) / taken / (max(u.weights[0], route.LeastWeight) / real)
	return max(ratio, 1/ratio)
}

func TestWeightsFollowAStep(t *testing.T) {
	const runs = 100
	for _, test := range []struct {
		spines int
		weight float64
		soon   int // at least. A thin link in a large group gets few surveys
	}{{2, 0.125, 85}, {3, 0.125, 85}, {16, 0.125, 70}, {3, 0, 95}, {16, 0, 95}, {16, 4, 95}} {
		var soon, later, back int
		for seed := range uint64(runs) {
			u := newUplinks(t, test.spines, seed)
			count := func(seconds int, n *int) {
				if u.run(seconds); u.off() < 2 {
					*n++
				}
			}
			u.run(120)
			u.weights[0] = test.weight
			count(30, &soon)
			count(90, &later)
			u.weights[0] = 1
			count(40, &back)
		}
		t.Logf("%+v: within a factor of 2 in %d runs after 30 s, %d after 2 minutes, and %d at 40 s after the step back", test, soon, later, back)
		if soon < test.soon || later < 92 || back < 92 {
			t.Errorf("%+v: too few", test)
		}
	}
}

// A link with a small weight could be blamed for the untraced losses of its sibling.
func TestUnusedLinkGetsNoWeightThoughSomeTracesFail(t *testing.T) {
	for seed := range uint64(100) {
		u := newUplinks(t, 2, seed)
		u.weights[0], u.silent = 0, 0.1
		for range 60 {
			if u.run(1); u.fabric.Weight(0) > 0 && u.fabric.Weight(0) < 1 {
				t.Fatalf("seed %d: its weight is %g", seed, u.fabric.Weight(0))
			}
		}
		if w := u.fabric.Weight(0); w != 0 {
			t.Errorf("seed %d: after a minute its weight is %g", seed, w)
		}
	}
}

func TestEvenWeightsStayEven(t *testing.T) {
	for _, answered := range []float64{1, 0.3, 0.05, 0} {
		for _, spines := range []int{2, 16} {
			changes := 0
			for seed := range uint64(5) {
				u := newUplinks(t, spines, seed)
				u.answered = answered
				u.run(600)
				changes += u.version
			}
			if t.Log(answered, spines, changes); changes > 3 { // one false step, and the way back
				t.Errorf("%d spines, of which one answers %g of traces: %d changes in 50 minutes", spines, answered, changes)
			}
		}
	}
}

// Surveys count 6 s late. By then a cable that was down for a moment is long back.
func TestAnOutageThatIsOverChangesNoWeight(t *testing.T) {
	for seed := range uint64(20) {
		u := newUplinks(t, 2, seed)
		u.pace = 20
		u.run(20)
		u.weights[0] = 0
		u.run(2)
		u.weights[0] = 1
		for second := range 15 {
			if u.run(1); u.off() > 1.5 {
				t.Fatalf("seed %d: %d s later the link's share is off by a factor of %.1f", seed, second+1, u.off())
			}
		}
	}
}

func TestLoadsAreUnsettledAroundALinkThatWasDrained(t *testing.T) {
	u := newUplinks(t, 3, 1)
	u.run(60)
	drained := interval.At(u.now)
	spine, other := u.fabric.Links[0].To, u.fabric.Links[1].To
	if u.Unsettled(spine, drained) {
		t.Error("the loads are unsettled before any change")
	}
	u.weights[0] = 0
	u.run(120)
	if !u.Unsettled(spine, drained) || u.Unsettled(other, drained) || u.Unsettled(spine, interval.At(u.now)) {
		t.Errorf("the changes are %v", u.changes)
	}
}
