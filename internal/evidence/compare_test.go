package evidence

import (
	"math/rand/v2"
	"slices"
	"testing"

	"dropsight/internal/api"
)

// TestCompareChoices logs how many of a weak fault's 18 hits keep their detail under simpler rules.
func TestCompareChoices(t *testing.T) {
	for _, harm := range []int{1, 20} {
		for _, storms := range []int{1, 3, 6} {
			all, weak := weakAmidStorms(rand.New(rand.NewPCG(2, 0)), storms, harm)
			slices.SortStableFunc(all, func(a, b api.Hit) int { return int(a.At - b.At) })
			sparseFirst := slices.Clone(all)
			slices.SortStableFunc(sparseFirst, func(a, b api.Hit) int { return a.Harmed - b.Harmed })
			kept := func(hits []api.Hit) (n int) {
				for _, w := range weak {
					if slices.ContainsFunc(hits, func(h api.Hit) bool { return h.Path == w.Path }) {
						n++
					}
				}
				return n
			}
			t.Logf("harm %d, storms %d: earliest %d, spread %d, sparse first %d, grouped %d", harm, storms,
				kept(all[:keptHits]), kept(sample(all, keptHits)), kept(sparseFirst[:keptHits]), kept(MergeHits(all, keptHits)))
		}
	}
}
