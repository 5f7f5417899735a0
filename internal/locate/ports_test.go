package locate_test

import (
	"fmt"
	"testing"

	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
)

var threeOfThree = clos.Spec{Hosts: [][][]int{{{3, 3, 3}}}, ECMP: 3}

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

// Next to nothing crosses a host's port but what also crosses its rack's uplinks, so either may be at fault.
func TestLossOnAllPortsOrAllUplinksOfASmallRackListsThem(t *testing.T) {
	for _, link := range []string{"tor-0-0-0>host-0-0-0-%d", "host-0-0-0-%d>tor-0-0-0", "agg-0-0-%d>tor-0-0-0"} {
		t.Run(fmt.Sprintf(link, 2), func(t *testing.T) {
			t.Parallel()
			eachSeed(t, on(t, threeOfThree), func(r rig) {
				var faults []*sim.Fault
				for i := range 3 {
					faults = append(faults, r.drop(fmt.Sprintf(link, i), 15*sec, 4*sec, 0.001))
				}
				r.run(25 * sec)
				for _, fault := range faults {
					r.listed(fault, 18)
				}
			})
		})
	}
}

func TestDeadPortsOfAllHostsOfALeafAreNotItsUplinks(t *testing.T) {
	r := newRig(t, on(t, threeOfThree))
	var links []topology.LinkID
	for i := range 3 {
		links = append(links, r.drop(fmt.Sprintf("host-0-0-0-%d>tor-0-0-0", i), 15*sec, 5*sec, 1).Link)
	}
	r.run(26 * sec)
	r.blamesOnly(links...)
}

func TestLossOnAllPortsOfALargeRackIsNotItsUplinks(t *testing.T) {
	r := newRig(t, on(t, clos.Spec{Hosts: [][][]int{{{9, 3, 3, 3}}}, ECMP: 8}))
	var links []topology.LinkID
	for i := range 9 {
		links = append(links, r.drop(fmt.Sprintf("host-0-0-0-%d>tor-0-0-0", i), 15*sec, 3*sec, floor).Link)
	}
	r.run(24 * sec)
	known.Expect(r, "wrong-place", "blames a healthy place", r.failure(func(r rig) { r.blamesOnly(links...) }))
}

func TestTwoUplinksThatAreLossyFromTheStartAreNamed(t *testing.T) {
	r := newRig(t, on(t, threeOfThree))
	a, b := r.drop("tor-0-0-0>agg-0-0-0", 0, 10*sec, 0.001), r.drop("tor-0-0-0>agg-0-0-1", 0, 10*sec, 0.001)
	r.run(16 * sec)
	r.blamesOnly(a.Link, b.Link)
	known.Expect(r, "overlapping-faults", "was not named", r.failure(func(r rig) { r.exactly(deadline, a, b) }))
}
