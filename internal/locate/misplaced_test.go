package locate_test

import (
	"strings"
	"testing"

	"dropsight/internal/lab/sim"
)

// misplaced is a fleet whose topology has host-0-0-0-0 and host-0-0-1-0 under each other's leaves.
func misplaced(t *testing.T) sim.Config {
	truth := build(t, narrow)
	address := func(name string) string {
		d, _ := truth.Named(name)
		return truth.Devices[d].Addrs[0].String() + ","
	}
	a, b := address("host-0-0-0-0"), address("host-0-0-1-0")
	return sim.Config{Topology: truth, Believed: parse(t, strings.NewReplacer(a, b, b, a).Replace(string(truth.CSV()))), Tests: true}
}

func (r rig) pagedFindings(findings int) {
	r.Helper()
	if paged := r.pagedFor(); paged != findings {
		r.Fatalf("%d pages, want %d:%s", paged, findings, r.summary())
	}
}

func TestAFaultBesideAMisplacedHostPagesOnce(t *testing.T) {
	eachSeed(t, misplaced(t), func(r rig) {
		fault := r.drop("tor-0-0-0>agg-0-0-1", 15*sec, 8*sec, floor)
		r.run(25 * sec)
		r.blamesOnly(fault.Link)
		r.pagedFindings(1)
	})
}

func TestAMisplacedHostsOwnFaultPagesBesideAnother(t *testing.T) {
	eachSeed(t, misplaced(t), func(r rig) {
		fault := r.drop("tor-0-0-0>agg-0-0-1", 15*sec, 20*sec, floor)
		r.drop("host-0-0-0-0>tor-0-0-0", 22*sec, 13*sec, floor)
		r.run(37 * sec)
		r.blamesOnly(fault.Link)
		r.pagedFindings(2)
	})
}

func TestUnlocatedHarmPagesAgainOnlyBetweenOtherHosts(t *testing.T) {
	for second, pages := range map[string]int{"host-0-0-0-0>tor-0-0-0": 1, "tor-0-0-1>host-0-0-1-0": 2} {
		eachSeed(t, misplaced(t), func(r rig) {
			r.drop("host-0-0-0-0>tor-0-0-0", 15*sec, 5*sec, floor)
			r.drop(second, 28*sec, 5*sec, floor)
			r.run(40 * sec)
			r.pagedFindings(pages)
		})
	}
}
