package locate_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
)

// With five racks, a few of 20 faulty links can carry most of one switch's traffic.
func TestNoSwitchIsNamedForAFewOfManyStandingFaults(t *testing.T) {
	long(t)
	t.Parallel()
	cfg := on(t, clos.Spec{Hosts: [][][]int{{slices.Repeat([]int{20}, 5)}}, ECMP: 16, AggUplinks: 4})
	cfg.Seed, cfg.Background, cfg.Uneven, cfg.Tests = 10854, 1e-5, 1.15, true
	r, faults := newRig(t, cfg), 0
	for _, l := range rand.New(rand.NewPCG(cfg.Seed, 5)).Perm(len(r.topo.Links)) {
		if link := topology.LinkID(l); !r.topo.HostLink(link) && faults < 20 {
			r.Inject(sim.Fault{Link: link, At: sec, For: time.Hour, Rate: 3e-3})
			faults++
		}
	}
	r.run(12 * sec)
	if i := slices.IndexFunc(r.Saved, func(v sim.Version) bool { return v.Device != "" }); i >= 0 {
		r.Errorf("a switch is named: %s", r.Saved[i].Device)
	}
}
