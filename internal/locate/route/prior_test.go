package route_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

func TestAWeightRenewsJustThePriorsThatItBearsOn(t *testing.T) {
	topo := clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{1, 1}, {1, 1}, {1, 1}}}, ECMP: 2, AggUplinks: 2})
	f, random, kept := route.New(topo), rand.New(rand.NewPCG(1, 1)), 0
	for range 600 {
		from, to := random.Int32N(int32(len(f.Racks))), random.Int32N(int32(len(f.Racks)))
		before := f.Prior(from, to)
		f.SetWeight(topology.LinkID(random.IntN(len(f.Links))), float32(random.IntN(3)))
		fresh := route.New(topo)
		for l := range topology.LinkID(len(f.Links)) {
			fresh.SetWeight(l, f.Weight(l))
		}
		got, want := f.Prior(from, to), fresh.Prior(from, to)
		if !slices.Equal(got.Links, want.Links) || got.Version != f.Version() {
			t.Fatalf("from rack %d to %d: %+v, want %+v", from, to, got, want)
		}
		if from != to && &got.Links[0] == &before.Links[0] {
			kept++
		}
	}
	if kept < 200 {
		t.Errorf("only %d priors outlasted a weight", kept)
	}
}
