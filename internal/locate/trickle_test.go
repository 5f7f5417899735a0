package locate_test

import (
	"testing"

	"dropsight/internal/lab/clos"
)

func TestTheOnlyLossyLinkIsNotLearntAsTheBaseline(t *testing.T) {
	eachSeed(t, on(t, clos.Spec{Hosts: [][][]int{{{4, 4}, {4, 4}}}, ECMP: 2, AggUplinks: 2}), func(r rig) {
		fault := r.drop("agg-0-1-1>spine-0-1-0", sec, 100*sec, 1e-5)
		r.run(100 * sec)
		r.blamesOnly(fault.Link)
		r.count(1)
	})
}
