package plan_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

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
			if seed%2 == 0 {
				spec := randomClos(r)
				t.Logf("%+v", spec)
				topo = build(t, spec)
			} else {
				topo = randomGraph(t, r)
			}
			var o plan.Options
			for _, h := range hostsOf(topo) {
				if seed%3 == 0 && r.IntN(5) == 0 {
					o.Absent = append(o.Absent, h)
				}
			}
			if check(t, topo, mustPlan(t, topo, o)) {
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
		if !check(t, topo, mustPlan(t, topo, o)) {
			t.Errorf("%+v: a host is at its cap", o)
		}
	}
}
