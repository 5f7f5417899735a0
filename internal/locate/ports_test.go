package locate_test

import (
	"fmt"
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

func TestLossyPortsOfMostHostsOfALeafAreNotItsUplinks(t *testing.T) {
	for _, c := range []struct {
		link       string
		hosts, bad int
		rate       float64
	}{
		{"tor-0-0-0>host-0-0-0-%d", 3, 2, 0.001},
		{"host-0-0-0-%d>tor-0-0-0", 4, 2, 2 * floor},
	} {
		t.Run(fmt.Sprintf(c.link, c.bad), func(t *testing.T) {
			t.Parallel()
			eachSeed(t, on(t, clos.Spec{Hosts: [][][]int{{{c.hosts, c.hosts, c.hosts}}}, ECMP: 3}), func(r rig) {
				var faults []*sim.Fault
				for i := range c.bad {
					faults = append(faults, r.drop(fmt.Sprintf(c.link, i), 15*sec, 4*sec, c.rate))
				}
				r.run(25 * sec)
				r.exactly(deadline, faults...)
			})
		})
	}
}

func TestLossyUplinksAreNotThePortsOfTheHostsThatReport(t *testing.T) {
	for name, away := range map[string]func(r rig){
		"paused":  func(r rig) { r.Pause(r.device("host-0-0-0-2"), 20*sec) },
		"cut off": func(r rig) { r.CutOff(r.device("host-0-0-0-2"), 20*sec) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, on(t, twoTiers), func(r rig) {
				r.At(15*sec, func() { away(r) })
				a, b, c := r.drop("agg-0-0-0>tor-0-0-0", 15*sec, 3*sec, 0.001), r.drop("agg-0-0-1>tor-0-0-0", 15*sec, 3*sec, 0.001), r.drop("agg-0-0-2>tor-0-0-0", 15*sec, 3*sec, 0.001)
				r.run(25 * sec)
				r.blamesOnly(a.Link, b.Link, c.Link)
			})
		})
	}
}
