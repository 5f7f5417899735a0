package pool_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/lab/played"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

const (
	start = api.Instant(1e9)
	// Each host sends so many trains a second, and a healthy link harms this share of them.
	trains, healthy = 400, 0.002
	most            = 0.05
)

// fleet feeds a pool with the hits of even traffic among 288 hosts.
type fleet struct {
	*pool.Pool
	*played.Fabric
	fabric *route.Fabric
	rng    *rand.Rand
	now    api.Instant
	harm   map[topology.LinkID]float64 // beyond healthy
	links  map[*pool.Hit][]topology.LinkID
}

func newFleet(t *testing.T) *fleet {
	pod := slices.Repeat([]int{12}, 8)
	topo := clostest.Topology(t, clos.Spec{Hosts: [][][]int{{pod, pod, pod}}, ECMP: 8, AggUplinks: 4})
	f := &fleet{
		Fabric: played.NewFabric(topo), fabric: route.New(topo), rng: rand.New(rand.NewPCG(1, 2)), now: start,
		harm: map[topology.LinkID]float64{}, links: map[*pool.Hit][]topology.LinkID{},
	}
	meter := exposure.New(f.fabric)
	spans := []api.Span{{From: start, Until: start.Add(time.Minute), Trains: 60 * trains, Probes: 6000 * trains}}
	for _, e := range f.fabric.Ends {
		meter.Tallies(e.Host, []api.Tally{{Addr: e.Addr, Sent: spans, Heard: spans}}, start.Add(time.Minute))
	}
	f.Pool = pool.New(api.Loss, f.fabric, meter)
	return f
}

// play returns the time that it has added hits for.
func (f *fleet) play(seconds int) interval.Interval {
	from := f.now
	for range seconds {
		for range int(most*trains) * len(f.Hosts) {
			src := f.Hosts[f.rng.IntN(len(f.Hosts))]
			w, lot := f.Flow(src, f.Other(src, f.rng), f.rng), most*f.rng.Float64()
			for _, l := range w.Links {
				lot -= healthy + f.harm[l]
			}
			if at := f.now + api.Instant(f.rng.IntN(1e6)); lot < 0 {
				trace, _ := f.fabric.Trace(w.Tuple, f.Trace(w, at))
				h := &pool.Hit{Hit: api.Hit{Kind: api.Loss, Tuple: w.Tuple, Sent: 100, Harmed: 1, At: at}, Seq: 1, Arrived: at, Route: trace.Route, Earlier: trace.Untraced()}
				f.links[h] = w.Links
				f.Add(h)
			}
		}
		f.now = f.now.Add(time.Second)
		f.Measure(start, f.now, 100*most)
	}
	return interval.Of(from, f.now-1)
}

func (f *fleet) crossing(hits []*pool.Hit, links ...topology.LinkID) []*pool.Hit {
	return slices.DeleteFunc(slices.Clone(hits), func(h *pool.Hit) bool {
		return !slices.ContainsFunc(links, func(l topology.LinkID) bool { return slices.Contains(f.links[h], l) })
	})
}

func (f *fleet) rackSwitch() *topology.Device { return &f.Devices[f.fabric.Racks[3].Switches[0]] }

func (f *fleet) uplink() topology.LinkID { return f.Trunks(f.fabric.Racks[5].Switches[0])[2] }

func TestTheScreenKeepsAllHitsOfASuspectAndFewOthers(t *testing.T) {
	for name, c := range map[string]struct {
		links func(*fleet) []topology.LinkID
		harm  float64
		known bool
	}{
		"a link":                          {func(f *fleet) []topology.LinkID { return []topology.LinkID{f.uplink()} }, 0.035, false},
		"a switch, too faint on any link": {func(f *fleet) []topology.LinkID { return f.rackSwitch().In }, 0.013, false},
		"a known link that is well again": {func(f *fleet) []topology.LinkID { return []topology.LinkID{f.uplink()} }, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, known := newFleet(t), map[route.Site]infer.Known{}
			f.play(8)
			links := c.links(f)
			for _, l := range links {
				if f.harm[l] = c.harm; c.known {
					known[route.LinkSite(l)] = infer.Known{Named: true}
				}
			}
			f.Screen(f.play(2), known, false, most) // the rest is counted as it comes
			v := interval.Of(f.now.Add(-2*time.Second), f.play(2).Until)
			all, kept := f.During(v), f.Screen(v, known, false, most)
			if got, want := f.crossing(kept, links...), f.crossing(all, links...); len(want) == 0 || !slices.Equal(got, want) {
				t.Errorf("kept %d of the suspect's %d hits", len(got), len(want))
			}
			if 4*len(kept) > len(all) || len(kept)+int(f.Omitted()) != len(all) {
				t.Errorf("kept %d and omitted %v of %d", len(kept), f.Omitted(), len(all))
			}
		})
	}
}

func TestLossEverywhereIsNotScreened(t *testing.T) {
	f := newFleet(t)
	v := f.play(4)
	if kept := f.Screen(v, nil, false, healthy); len(kept) != len(f.During(v)) {
		t.Errorf("kept %d of %d hits", len(kept), len(f.During(v)))
	}
}

func TestALossyLinksBaselineIsLearntInSeconds(t *testing.T) {
	f := newFleet(t)
	f.harm[f.uplink()] = 5 * healthy
	hits := f.crossing(f.During(f.play(20)), f.uplink())
	var learnt, truth float64
	for _, h := range hits {
		learnt, truth = learnt+f.Baseline(h), truth+healthy*float64(5+len(f.links[h]))
	}
	if math.Abs(learnt/truth-1) > 0.2 {
		t.Errorf("the baseline is %.2f of the truth", learnt/truth)
	}
}

func TestALinkThatHasYetToBeLearntNeedsMoreEvidence(t *testing.T) {
	for harm, want := range map[float64]bool{6 * healthy: false, 20 * healthy: true} {
		f := newFleet(t)
		f.harm[f.uplink()] = harm
		v := f.play(4)
		load := float64(12*trains*(288-12)) / 287 / 8
		verdict := infer.Verdict{Site: route.LinkSite(f.uplink()), On: []interval.Interval{v}, Exposure: 4 * load}
		verdict.Rate[infer.Few] = harm
		known := map[route.Site]infer.Known{verdict.Site: {}}
		if got := f.BeyondDoubt(&verdict, f.Sample(f.Screen(v, known, false, most), false, most, f.now)); got != want {
			t.Errorf("a link that harms %v is beyond doubt: %v", harm, got)
		}
	}
}
