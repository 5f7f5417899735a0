package verify

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/rotation"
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

// survey has the hosts of the first pod trace random five-tuples to the others, as they do all the time.
func (f *fabric) survey() {
	address := func(pod int) netip.Addr {
		host, _ := f.Named(fmt.Sprintf("h%d-%d-%d", pod, f.random.IntN(usual.racks), f.random.IntN(usual.hosts)))
		return f.Devices[host].Addrs[0]
	}
	for i := range 200 {
		tuple := rotation.Ports{First: api.DefaultPort}.Slot(address(0), address(1+i%2), f.random.Uint32()).Tuple
		f.surveys.Add([]api.Survey{{Tuple: tuple, Path: f.trace(api.TraceTask{Tuple: tuple, Ask: 1<<5 - 1})}})
	}
}

func TestEarlierTracesTellADrainedLinkFromADeadOne(t *testing.T) {
	topo := newTopology(t, usual)
	for seed := range uint64(8) {
		for quarters, want := range map[uint16]api.Outcome{0: api.Harmed, 2: api.Untested, 3: api.Untested} {
			f := newFabric(topo, seed)
			f.survey()
			link, sibling := f.link("agg0-1>spine2"), f.link("agg0-1>spine3")
			f.holed = func(t api.Tuple, at topology.LinkID) bool { return at == sibling && t.SrcPort%4 < quarters }
			if want == api.Harmed {
				f.loss[link] = 1
			} else {
				f.drained[link] = true
			}
			f.survey()
			if v := f.verify(link); v.Outcome != want {
				t.Errorf("the sibling drops %d quarters, seed %d: %s: %s", quarters, seed, v.Outcome, v.Summary)
			}
		}
	}
}

// Every trace and count is then as it would be if the link were dead, and the leader has no trace from before.
func TestALinkDrainedOneWayIsNotBlamedForItsOnlySibling(t *testing.T) {
	var err error
	if v := besideAHole(newTopology(t, usual), 3, "agg0-1>spine2", "agg0-1>spine3"); v.Outcome != api.Untested {
		err = errors.New(string(v.Outcome) + ": " + v.Summary)
	}
	known.Expect(t, "verify-one-way-drain", "^harmed: .* if it is drained this way, another link", err)
}
