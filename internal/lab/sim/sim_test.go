package sim

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/topology"
)

var small = clos.Spec{Hosts: [][][]int{{{8, 6}, {8, 2}, {6, 4}}}, ECMP: 8}

var build = clostest.Topology

func fleet(t testing.TB, cfg Config) *Fleet {
	t.Helper()
	f, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func run(t testing.TB, f *Fleet, until time.Duration) {
	t.Helper()
	if err := f.Run(until); err != nil {
		t.Fatal(err)
	}
}

func seeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func floorFaults(t *testing.T, seed uint64) Campaign {
	return Campaign{
		Config: Config{Topology: build(t, small), Seed: seed, Tests: true},
		Fleets: 2, Faults: 30, Rate: 0.0003, For: 2 * time.Second, Every: 2 * time.Second, WarmUp: 20 * time.Second,
	}
}

func campaign(t *testing.T, c Campaign) *Result {
	t.Helper()
	r, err := c.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	r.Cost.LocatorSeconds, r.Cost.LongestCall = 0, 0
	return r
}

// A test is never a condition for naming.
func TestFloorFaultsAreNamed(t *testing.T) {
	for _, tests := range []bool{false, true} {
		t.Run(fmt.Sprint("tests=", tests), func(t *testing.T) { testFloorFaults(t, tests) })
	}
}

func testFloorFaults(t *testing.T, tests bool) {
	seeds(t, func(t *testing.T, seed uint64) {
		c := floorFaults(t, seed)
		c.Faults, c.Tests = 60, tests
		r := campaign(t, c)
		if r.Counts[Named] != 60 || r.Counts[Findings] != 60 || len(r.Notes) != 0 || r.Seconds(0.5) > 4 || float64(r.FirstLossError.Total(50)) < 0.95*float64(r.Counts[Named]) {
			t.Errorf("got %+v", r)
		}
		if whileOn := r.Seconds(0.9) < c.For.Seconds(); whileOn != tests || tests != (r.Cost.Tests > 0) {
			t.Errorf("nine in ten are named after %.2f s, with %.0f probes of tests", r.Seconds(0.9), r.Cost.Tests)
		}
	})
}

func TestFaultsThatHitNextToNothingAreMisses(t *testing.T) {
	c := floorFaults(t, 1)
	c.Rate = 1e-7
	if r := campaign(t, c); r.Counts[Named] != 0 || !math.IsInf(r.Seconds(0.5), 1) || len(r.Notes) != 30 {
		t.Errorf("got %+v", r)
	}
}

func TestTheSameSeedGivesTheSameResultAndFleetsAddUp(t *testing.T) {
	c := floorFaults(t, 1)
	c.Background, c.Uneven, c.Imbalance, c.Faults = 1e-5, 1, 0.3, 10
	c.Trouble = Trouble{Pauses: 0.1, Kills: 0.1, CutOffs: 0.1, Overloads: 0.1, Drains: 0.1, CableDowns: 0.1, Bursts: 1}
	want := campaign(t, c)
	var rows []Row
	for c.Only = 1; c.Only <= c.Fleets; c.Only++ {
		text, err := json.Marshal(Row{c, campaign(t, c)})
		var row Row
		if err != nil || json.Unmarshal(text, &row) != nil {
			t.Fatal(err, string(text))
		}
		rows = append(rows, row)
	}
	if sums := Sum(rows); len(sums) != 1 || !reflect.DeepEqual(sums[0].Result, want) {
		t.Errorf("got %d rows, the first\n%+v, want\n%+v", len(sums), sums[0].Result, want)
	}
}

func TestCoverage(t *testing.T) {
	f := fleet(t, Config{Topology: build(t, small)})
	const paths = 6*8 + 24*16
	if c := f.Cover(time.Second, time.Minute); c.Paths != paths || c.Pairs != 34*33 || c.PathsMissed+c.PairsMissed != 0 {
		t.Errorf("got %+v", c)
	}
	if c := f.Cover(0, 5*time.Millisecond); c.PathsMissed < paths/2 || c.PairsMissed < c.Pairs/2 {
		t.Errorf("a moment cannot cover so much: %+v", c)
	}
}

// BenchmarkSecond is one second of the reference fleet, with floor faults and without the locator.
func BenchmarkSecond(b *testing.B) {
	for name, background := range map[string]float64{"clean": 0, "1e-5": 1e-5, "1e-4": 1e-4} {
		b.Run(name, func(b *testing.B) {
			f := bareFleet(b, Config{Topology: build(b, clos.Tessaloop()), Background: background, Uneven: 1.15, Target: 60_000})
			second := func() {
				f.Inject(Fault{Link: topology.LinkID(f.random.IntN(len(f.network.Links))), At: f.Now(), For: 2 * time.Second, Rate: 0.0003})
				if err := f.Run(f.Now() + time.Second); err != nil {
					b.Fatal(err)
				}
			}
			for f.Now() < 10*time.Second {
				second()
			}
			for b.Loop() {
				second()
			}
		})
	}
}
