package plan_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

func TestRandomFabrics(t *testing.T) {
	const runs = 300
	uncapped := 0
	for seed := range uint64(runs) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			var topo *topology.Topology
			want := inClos
			if seed%2 == 0 {
				spec := randomClos(r)
				t.Logf("%+v", spec)
				topo = build(t, spec)
			} else {
				topo, want = randomGraph(t, r), inAnyGraph
			}
			var o plan.Options
			for _, h := range hostsOf(topo) {
				if seed%3 == 0 && r.IntN(5) == 0 {
					o.Absent = append(o.Absent, h)
				}
			}
			if check(t, topo, mustPlan(t, topo, o), want) {
				uncapped++
			}
		})
	}
	if uncapped < runs/2 {
		t.Errorf("only %d of %d plans kept clear of the cap, so too few had their needs checked", uncapped, runs)
	}
}

func TestWideFabric(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{12, 12}, {12, 6}, {12, 4}}}, ECMP: 16})
	for _, o := range []plan.Options{{}, {Profile: plan.Precise}, {Background: 1e-6}} {
		if !check(t, topo, mustPlan(t, topo, o), inClos) {
			t.Errorf("%+v: a host is at its cap", o)
		}
	}
}

// With so many kinds of rack, the planner treats neighbouring sizes alike.
func TestManyKindsOfRack(t *testing.T) {
	spec := clos.Spec{Hosts: [][][]int{make([][]int, 21)}, ECMP: 1, AggUplinks: 1, Family: "dual"}
	for pod := range spec.Hosts[0] {
		spec.Hosts[0][pod] = []int{1, 2, 4, 5}
	}
	topo := build(t, spec)
	if !check(t, topo, mustPlan(t, topo, plan.Options{}), promises{apart: inClos.apart, slack: 0.5}) {
		t.Error("a host is at its cap")
	}
}

func TestCapShortensOnlyTheSmallRack(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{8, 8}, {8, 6}, {8, 2, 1}}}, ECMP: 16})
	p := mustPlan(t, topo, plan.Options{})
	check(t, topo, p, inClos)
	s := p.Summary()
	if len(s.BelowTarget) != 32 || len(s.Fragile) != 32 {
		t.Fatalf("%d ports are below the target and %d fragile, want 32 of each", len(s.BelowTarget), len(s.Fragile))
	}
	for i, port := range s.BelowTarget {
		if !strings.Contains(port.String(), "tor-0-2-2") || port.Rate < 0.98*p.Cap/16 ||
			math.Abs(port.Floor*port.Rate/plan.PromisedLoss/p.Target-1) > 0.01 {
			t.Errorf("below the target: %v at %.0f, with a floor of %g", port.Link, port.Rate, port.Floor)
		}
		if fragile := s.Fragile[i]; !strings.Contains(fragile.String(), "tor-0-2-1") {
			t.Errorf("fragile: %v", fragile.Link)
		}
	}
}

// No plan can do with less than each rack needs for its hosts' links or its uplinks.
func TestTotalIsNearTheLeast(t *testing.T) {
	for _, hosts := range [][][][]int{racks(1, 16, 3, 40), racks(1, 2, 6, 12), clos.Tessaloop().Hosts} {
		p := mustPlan(t, build(t, clos.Spec{Hosts: hosts, ECMP: 16}), plan.Options{})
		least := 0.0
		for _, pod := range hosts[0] {
			for _, size := range pod {
				n := float64(size)
				least += max(n, min(16*n/(n-1), n*p.Cap/p.Target)) * p.Target
			}
		}
		if total := p.Summary().Plan.Fleet.Probes; total < least*0.99 || total > least*1.05 {
			t.Errorf("%v: %.0f probes/s, but the least is %.0f", hosts, total, least)
		}
	}
}

func TestCoverageAndRateAsTheFleetGrows(t *testing.T) {
	wide := clos.Tessaloop()
	wide.AggUplinks = 16
	for name, c := range map[string]struct {
		spec   clos.Spec
		inTime bool
	}{
		"4,000":            {clos.Tessaloop(), true},
		"4,000, 256 paths": {wide, true},
		"20,000":           {clos.Spec{Hosts: racks(5, 66, 20, 20), ECMP: 16, AggUplinks: 4}, false},
	} {
		s := mustPlan(t, build(t, c.spec), plan.Options{}).Summary()
		if inTime := s.Plan.PairSeconds < 60 && s.Plan.PathSeconds < 60; inTime != c.inTime {
			t.Errorf("%s: pairs take %.0f s and paths %.0f s", name, s.Plan.PairSeconds, s.Plan.PathSeconds)
		}
		if s.Plan.Busiest.Probes > 1.03*s.Target || s.Thinnest[0].Rate < 1.02*s.Target || len(s.BelowTarget)+len(s.Fragile) > 0 {
			t.Errorf("%s: up to %.0f probes/s per host, with %d ports below the target and %d fragile",
				name, s.Plan.Busiest.Probes, len(s.BelowTarget), len(s.Fragile))
		}
	}
}

func TestBadOptions(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{2}}}})
	tor, _ := topo.Named("tor-0-0-0")
	for want, o := range map[string]plan.Options{
		"profile": {Profile: "fast"}, "background": {Background: math.NaN()}, "MTU": {MTU: 500},
		"DSCP": {Classes: []int{0, 64}}, "port": {Port: 65000}, "tick": {Tick: -time.Second},
		"train": {Train: 129}, "limit": {MaxMbit: -1}, "target": {Target: math.Inf(1)}, "not a host": {Absent: []topology.DeviceID{tor}},
	} {
		if _, err := plan.New(topo, o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want an error about %q", o, err, want)
		}
	}
}

// With so many uplinks, the ports need no traffic within a rack. But nothing else tells the two racks' switches apart.
func TestTwoRacksProbeWithinThemselves(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{4, 4}}}, ECMP: 16})
	p, hosts := mustPlan(t, topo, plan.Options{}), hostsOf(topo)
	for rack := range slices.Chunk(hosts, 4) {
		if within := 4 * 3 * p.Rate(topo.Probed(rack[0])[0], topo.Probed(rack[1])[0]); within < 0.99*p.Target {
			t.Errorf("%.0f probes/s stay in the rack of %s, want %.0f", within, topo.Devices[rack[0]].Name, p.Target)
		}
	}
}
