package verify

import (
	"errors"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/topology"
)

func TestADrainedLinkIsNotBlamedForItsSiblingsHole(t *testing.T) {
	topo := newTopology(t, usual)
	for cable, beside := range map[string]string{"tor0-0>agg0-1": "tor0-0>agg0-2", "agg0-1>spine2": "agg0-1>spine3"} {
		for _, drain := range []string{"both ways", "one way"} {
			for seed := range uint64(10) {
				f := newFabric(topo, seed)
				link, sibling := f.link(cable), f.link(beside)
				f.holed = func(t api.Tuple, at topology.LinkID) bool { return at == sibling && t.SrcPort%2 == 0 }
				if f.drain(link); drain == "one way" {
					delete(f.drained, f.Links[link].Reverse)
					f.open = []api.Finding{{Kind: api.Loss, Link: new(f.API(sibling))}}
				}
				if v := f.verify(link); v.Outcome != api.Untested {
					t.Errorf("%s, drained %s, seed %d: %s: %s", cable, drain, seed, v.Outcome, v.Summary)
				}
			}
		}
	}
}

func TestADeadLinkIsBlamedInEachDirectionThatIsDead(t *testing.T) {
	topo := newTopology(t, usual)
	for _, cable := range cables[1:] {
		for _, back := range []float64{0, 1} {
			for seed := range uint64(10) {
				f := newFabric(topo, seed)
				link := f.link(cable)
				f.loss[link], f.loss[f.Links[link].Reverse] = 1, back
				if v := f.verify(link); v.Directions[0].Outcome != api.Harmed || (v.Directions[1].Outcome == api.Harmed) != (back == 1) {
					t.Errorf("%s, with a loss of %g back, seed %d: %s", cable, back, seed, v.Summary)
				}
			}
		}
	}
}

// besideAHole tests a link that is drained one way, while a sibling drops half of its five-tuples.
func besideAHole(topo *topology.Topology, seed uint64, cable, beside string) api.Verification {
	f := newFabric(topo, seed)
	link, sibling := f.link(cable), f.link(beside)
	f.holed = func(t api.Tuple, at topology.LinkID) bool { return at == sibling && t.SrcPort%2 == 0 }
	f.drained[link] = true
	return f.verify(link)
}

func TestALinkDrainedOneWayIsNotBlamedForAnUnnamedSibling(t *testing.T) {
	threeSpines := usual
	threeSpines.spines = 3
	first, second := newTopology(t, usual), newTopology(t, threeSpines)
	for seed := range uint64(10) {
		for _, v := range []api.Verification{
			besideAHole(first, seed, "tor0-0>agg0-1", "tor0-0>agg0-2"),
			besideAHole(second, seed, "agg0-1>spine3", "agg0-1>spine4"),
		} {
			if v.Outcome != api.Untested {
				t.Errorf("seed %d: %s: %s", seed, v.Outcome, v.Summary)
			}
		}
	}
}

// Every trace and count is then as it would be if the link were dead.
func TestALinkDrainedOneWayIsNotBlamedForItsOnlySibling(t *testing.T) {
	var err error
	if v := besideAHole(newTopology(t, usual), 3, "agg0-1>spine2", "agg0-1>spine3"); v.Outcome != api.Untested {
		err = errors.New(string(v.Outcome) + ": " + v.Summary)
	}
	known.Expect(t, "verify-one-way-drain", "^harmed: .* if it is drained this way, another link", err)
}
