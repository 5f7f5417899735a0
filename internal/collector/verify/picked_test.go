package verify

import (
	"fmt"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

func TestALinkThatHarmsFewFiveTuplesIsNotClean(t *testing.T) {
	const runs, oneIn = 20, 32
	topo, clean := newTopology(t, usual), 0
	for seed := range uint64(runs) {
		f := newFabric(topo, seed)
		link := f.link(cables[1])
		f.picks = func(t api.Tuple, at topology.LinkID) bool {
			return at == link && rotation.Mix(uint64(t.SrcPort)<<16|uint64(t.DstPort))%oneIn == 0
		}
		if f.verify(link).Outcome == api.Clean {
			clean++
		}
	}
	var err error
	if clean > 0 {
		err = fmt.Errorf("it is clean in %d of %d tests", clean, runs)
	}
	known.Expect(t, "verify-few-tuples", "^it is clean in", err)
}
