package scenario

import (
	"math/rand/v2"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
)

func TestOnePassForARackSumsTheSamePaths(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for trial := range 200 {
		c, err := clos.New(clos.Spec{
			Hosts: [][][]int{{{3, 1, 2}, {2, 4}}, {{2, 2}}}, ECMP: 2,
			DualHomed: trial&1 != 0, Bond: 1 + trial>>1&1, Parallel: 1 + trial>>2&1,
		})
		if err != nil {
			t.Fatal(err)
		}
		routes, down := fabric.NewRoutes(c), map[int]fabric.Rehash{}
		for range rng.IntN(12) {
			link := rng.IntN(len(c.Links))
			down[link], down[link^1] = fabric.Modulo, fabric.Modulo
		}
		routes.Withdraw(down)
		live := slices.DeleteFunc(slices.Clone(c.Agents), func(int) bool { return rng.IntN(5) == 0 })
		hops := (&Scenario{Clos: c}).hops()
		byRack, byHost := newPathSums(c, routes, hops), newPathSums(c, routes, hops)
		byRack.addAll(live, down)
		for _, target := range live {
			byHost.add(live, []int{target})
		}
		if !slices.Equal(byRack.sums, byHost.sums) {
			t.Fatalf("trial %d: the sums differ without links %v and with hosts %v", trial, down, live)
		}
	}
}

func BenchmarkTwinsOf4000Hosts(b *testing.B) {
	s, err := Load("../../../scenarios/large/4000-agents.yaml")
	if err != nil {
		b.Fatal(err)
	}
	tor, _ := s.Clos.Named("tor-0-0-0")
	for b.Loop() {
		s.findTwins([]api.Link{s.Clos.API(s.Clos.Devices[tor].Up[0])}, nil)
	}
}
