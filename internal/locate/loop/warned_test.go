package loop_test

import (
	"testing"
	"time"

	"dropsight/internal/lab/clos"
)

// A new leader has few surveys. At first, those of a healthy link all go on across one fault. Later ones have come across another,
// which begins as the first ends. So the first is found clean only when it is over, and the second only before it begins.
func TestALinkIsNotNamedForTwoNeighboursThatFailInTurn(t *testing.T) {
	const before, healthy, sibling, after = "tor-1-0-1>agg-1-0-1", "agg-1-0-1>spine-1-1-0", "agg-1-0-1>spine-1-1-1", "spine-1-1-0>core-1-0-1"
	clusters := clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 4}}, {{4, 4}, {4, 4}}}, ECMP: 2, AggUplinks: 2, SpineUplinks: 2}
	for seed := range uint64(8) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			r := newSurveyedRig(t, clusters, 32+seed, 0)
			r.Survey(1, r.now, before, healthy, after)
			r.Survey(3, r.now, "!"+before, healthy, after)
			r.Survey(200, r.now, "!"+healthy, "!"+after)
			r.play(func(since time.Duration) {
				if since == 2*second {
					r.Survey(3, r.now, before, healthy, "!"+after)
					r.Survey(2, r.now, "!"+healthy, after)
				}
			}, spell{after, 0}, spell{sibling, 1760 * ms}, spell{before, 2 * second})
			if r.faulty[r.Link(healthy)] || len(r.rounds) == 0 {
				r.namesNothing()
			}
		})
	}
}
