package verify

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// onFewTuples tests a link that loses 2% on one five-tuple in 32. It reports whether probes were sent on such a one.
func onFewTuples(topo *topology.Topology, seed uint64) (v api.Verification, met bool) {
	const oneIn = 32
	f := newFabric(topo, seed)
	link := f.link(cables[1])
	f.picks = func(t api.Tuple, at topology.LinkID) bool {
		return at == link && rotation.Mix(uint64(t.SrcPort)<<16|uint64(t.DstPort))%oneIn == 0
	}
	v = f.verify(link)
	for tuple := range f.arrived {
		met = met || f.picks(tuple, link) && slices.Contains(f.path(tuple), link)
	}
	return v, met
}

func TestALinkThatHarmsFewFiveTuplesIsNotClean(t *testing.T) {
	topo := newTopology(t, usual)
	for seed := range uint64(20) {
		switch v, met := onFewTuples(topo, seed); {
		case v.Outcome != api.Clean:
		case met:
			t.Errorf("seed %d: it is clean although the test met the fault: %s", seed, v.Summary)
		default:
			t.Errorf("it is clean, since the test sent on no harmed five-tuple (seed %d)", seed)
		}
	}
}
