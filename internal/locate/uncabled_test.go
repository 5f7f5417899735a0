package locate_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

// lacking returns a fleet whose topology file lacks the rows that have all of some devices.
func lacking(t *testing.T, spec clos.Spec, gone ...string) sim.Config {
	truth := build(t, spec)
	rows := slices.DeleteFunc(strings.Split(string(truth.CSV()), "\n"), func(row string) bool {
		return !slices.ContainsFunc(gone, func(name string) bool { return !strings.Contains(row, name+",") })
	})
	return sim.Config{Topology: truth, Believed: parse(t, strings.Join(rows, "\n"))}
}

func TestLossOnACableThatTheTopologyLacksBlamesNoOther(t *testing.T) {
	pair := twoTiers
	pair.ECMP = 2
	for _, spec := range []clos.Spec{pair, twoTiers} {
		for _, gone := range [][]string{{"tor-0-0-0", "agg-0-0-0"}, {"agg-0-0-0"}} {
			for _, link := range []string{"tor-0-0-0>agg-0-0-0", "agg-0-0-0>tor-0-0-0"} {
				for _, rate := range []float64{0.005, 1} {
					t.Run(fmt.Sprint(spec.ECMP, gone, link, " ", rate), func(t *testing.T) {
						t.Parallel()
						eachSeed(t, lacking(t, spec, gone...), func(r rig) {
							r.drop(link, 8*sec, 3*sec, rate)
							r.run(17 * sec)
							r.blamesOnly()
							if !slices.ContainsFunc(r.Findings(), func(f api.Finding) bool {
								return f.Cause == api.Unlocated && f.Severity == api.Critical && f.State != api.Withdrawn
							}) {
								r.Errorf("the loss does not page:%s", r.summary())
							}
						})
					})
				}
			}
		}
	}
}

func TestAFaultBesideACableThatTheTopologyLacksIsNamed(t *testing.T) {
	for _, link := range []string{"tor-0-0-0>agg-0-0-1", "agg-0-0-1>tor-0-0-0", "tor-0-0-1>agg-0-0-1", "host-0-0-1-0>tor-0-0-1"} {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, lacking(t, twoTiers, "tor-0-0-0", "agg-0-0-0"), func(r rig) {
				fault := r.drop(link, 10*sec, 3*sec, 0.003)
				r.run(18 * sec)
				r.blamesOnly(fault.Link)
				r.named(fault, 6*sec)
			})
		})
	}
}

func TestLossOnSwappedCablesBlamesNoOther(t *testing.T) {
	truth := build(t, narrow)
	end := func(link string) string {
		l := truth.API(rig{TB: t, topo: truth}.link(link))
		return "," + l.FromDevice + "," + l.FromPort + "\n"
	}
	a, b := end("agg-0-0-0>spine-0-0-0"), end("agg-0-0-1>spine-0-1-0")
	c, d := end("spine-0-0-0>agg-0-0-0"), end("spine-0-1-0>agg-0-0-1")
	believed := parse(t, strings.NewReplacer(a, b, b, a, c, d, d, c).Replace(string(truth.CSV())))
	r := newRig(t, sim.Config{Topology: truth, Believed: believed})
	r.drop("agg-0-0-0>spine-0-0-0", 12*sec, 4*sec, floor)
	r.run(22 * sec)
	known.Expect(r, "wrong-place", "blames a healthy place", r.failure(func(r rig) { r.blamesOnly() }))
}
