package locate_test

import (
	"testing"

	"dropsight/internal/lab/clos"
)

// With two tiers, only a fault shows that traces follow probes. Each of these has many hits that the other's traces do not account for.
func TestTwoFaultsAtOnceShowThatTracesFollowProbes(t *testing.T) {
	eachSeed(t, on(t, clos.Spec{Hosts: [][][]int{{{4, 4, 4}}}, ECMP: 8}), func(r rig) {
		one, other := r.drop("tor-0-0-0>agg-0-0-1", 14*sec, 4*sec, 0.7), r.drop("tor-0-0-0>agg-0-0-5", 14*sec, 4*sec, 0.7)
		r.run(30 * sec)
		r.exactly(deadline, one, other)
	})
}
