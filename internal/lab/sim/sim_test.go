package sim

import (
	"math"
	"reflect"
	"testing"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/topology"
)

var small = clos.Spec{Hosts: [][][]int{{{8, 6}, {8, 2}, {6, 4}}}, ECMP: 8}

func build(t testing.TB, spec clos.Spec) *topology.Topology {
	t.Helper()
	c, err := clos.New(spec)
	if err != nil {
		t.Fatal(err)
	}
	topo, err := topology.Parse(c.CSV())
	if err != nil {
		t.Fatal(err)
	}
	return topo
}

func fleet(t testing.TB, cfg Config) *Fleet {
	t.Helper()
	f, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestFaultsHarmTheirShareOfThePlannedLoad(t *testing.T) {
	topo := build(t, small)
	for _, rate := range []float64{0.001, 0.3} {
		f := fleet(t, Config{Topology: topo})
		length := time.Duration(0.005/rate*float64(time.Second)) + time.Second
		var faults []*Fault
		for l := 0; l < len(topo.Links); l += 41 {
			faults = append(faults, f.Inject(Fault{Link: topology.LinkID(l), For: length, Rate: rate}))
		}
		if err := f.Run(length); err != nil {
			t.Fatal(err)
		}
		for _, fault := range faults {
			want := rate * f.Plan().Load(fault.Link) * length.Seconds()
			if got := float64(fault.Probes); math.Abs(got-want) > want/4 {
				t.Errorf("%s at %g: %g probes harmed, want about %.0f", topo.API(fault.Link), rate, got, want)
			}
		}
	}
}

func TestCampaign(t *testing.T) {
	c := Campaign{Config: Config{Topology: build(t, small), Seed: 3}, Fleets: 2, Faults: 60, Rate: 0.0003, For: 2 * time.Second, Every: 2 * time.Second}
	got, err := c.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if got.Named != 60 || got.FalseBlames+got.FalseFindings+got.Repeats != 0 || got.Seconds.Quantile(0.5) > 4 || got.FirstLossError.Within(50) < 0.95 {
		t.Errorf("got %+v", got)
	}
	again, _ := c.Run(t.Context())
	if !reflect.DeepEqual(got, again) {
		t.Error("the same seed gave another result")
	}

	c.Rate = 1e-6
	if got, _ = c.Run(t.Context()); got.Named != 0 || !math.IsInf(got.Seconds.Quantile(0.5), 1) {
		t.Errorf("faults that hit next to nothing should be misses: %+v", got)
	}
}

func TestScoreCountsAWrongLink(t *testing.T) {
	f := fleet(t, Config{Topology: build(t, small)})
	fault := f.Inject(Fault{Link: 0, At: time.Second, For: 2 * time.Second, Rate: 0.001})
	if err := f.Run(10 * time.Second); err != nil {
		t.Fatal(err)
	}
	fault.Link = 1
	var r Result
	if r.score(f, []*Fault{fault}); r.Named != 0 || r.FalseBlames != 1 || r.FalseFindings != 1 {
		t.Errorf("got %+v", r)
	}
}

func TestScoreCountsAFindingReopenedOnAHealthyLink(t *testing.T) {
	f := fleet(t, Config{Topology: build(t, small)})
	first := f.Inject(Fault{Link: 0, At: time.Second, For: 2 * time.Second, Rate: 0.001})
	second := f.Inject(Fault{Link: 0, At: 25 * time.Second, For: 2 * time.Second, Rate: 0.001})
	if err := f.Run(35 * time.Second); err != nil {
		t.Fatal(err)
	}
	if n := len(f.Findings()); n != 1 {
		t.Fatalf("%d findings, want one that was reopened", n)
	}
	var both, one Result
	if both.score(f, []*Fault{first, second}); both.Named != 2 || both.FalseBlames != 0 {
		t.Errorf("with both faults: got %+v", both)
	}
	if one.score(f, []*Fault{first}); one.Named != 1 || one.FalseBlames != 1 {
		t.Errorf("without the second fault: got %+v", one)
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

// BenchmarkSecond is one second of the reference fleet, with floor faults.
func BenchmarkSecond(b *testing.B) {
	for name, background := range map[string]float64{"clean": 0, "1e-5": 1e-5, "1e-4": 1e-4} {
		b.Run(name, func(b *testing.B) {
			f := fleet(b, Config{Topology: build(b, clos.Tessaloop()), Background: background})
			second := func() {
				f.Inject(Fault{Link: topology.LinkID(f.random.IntN(len(f.network.Links))), At: f.Now(), For: 2 * time.Second, Rate: 0.0003})
				if err := f.Run(f.Now() + time.Second); err != nil {
					b.Fatal(err)
				}
			}
			for f.Now() < warmUp {
				second()
			}
			for b.Loop() {
				second()
			}
		})
	}
}
