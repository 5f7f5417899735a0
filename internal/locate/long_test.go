package locate_test

import (
	"testing"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

// Traces get through such a cable, and each of its switches explains both directions by itself.
func TestACableWithASmallMTUHasOneFindingEachWay(t *testing.T) {
	for name, c := range map[string]struct {
		seed  uint64
		lasts time.Duration
	}{"for long": {8, 12 * sec}, "briefly": {0, 3 * sec}} {
		t.Run(name, func(t *testing.T) {
			cfg := on(t, clos.Spec{Hosts: [][][]int{{{3, 3}, {3, 3}, {3, 3}}}, ECMP: 3, AggUplinks: 2})
			cfg.Seed, cfg.Tests = c.seed, true
			r := oneFleet(t, cfg)
			up := r.Inject(sim.Fault{Link: r.link("agg-0-0-0>spine-0-0-0"), At: 15 * sec, For: c.lasts, Rate: 1, LargeOnly: true})
			down := r.Inject(sim.Fault{Link: r.link("spine-0-0-0>agg-0-0-0"), At: 15 * sec, For: c.lasts, Rate: 1, LargeOnly: true})
			r.run(22*sec + c.lasts)
			if r.exactly(10*sec, up, down); r.pagedFor() != 2 {
				r.Fatalf("%d pages, want one each way:%s", r.pagedFor(), r.summary())
			}
		})
	}
}
