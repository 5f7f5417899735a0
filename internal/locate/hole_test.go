package locate_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

var fabrics = map[string]clos.Spec{"uneven": uneven, "narrow": narrow}

func TestBlackHole(t *testing.T) {
	for name, spec := range fabrics {
		t.Run(name, func(t *testing.T) {
			eachTier(t, on(t, spec), tiers, func(r rig, link string) {
				fault := r.drop(link, 8*sec, 2*sec, 1)
				r.run(20 * sec)
				r.exactly(8*sec, fault)
				r.timed(fault, r.named(fault, 8*sec))
			})
		})
	}
}

func TestTwoBlackHoles(t *testing.T) {
	eachSeed(t, on(t, uneven), func(r rig) {
		a, b := r.drop("spine-0-0-1>agg-0-2-0", 8*sec, 12*sec, 1), r.drop("agg-0-0-4>spine-0-4-0", 12*sec, 6*sec, 1)
		r.run(28 * sec)
		r.exactly(deadline, a, b)
		r.soon(12*sec, a, b)
	})
}

func TestBlackHoleForAFewTuples(t *testing.T) {
	for _, share := range []float64{0.02, 0.4} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			eachTier(t, on(t, uneven), tiers[2:], func(r rig, link string) {
				fault := r.Inject(sim.Fault{Link: r.link(link), At: 8 * sec, For: 8 * sec, Rate: 1, TupleShare: share})
				r.run(16*sec - ms)
				r.blamesOnly(fault.Link)
				if f := r.count(1)[0]; f.Link == nil {
					r.listed(fault, 16)
				}
			})
		})
	}
}

// The withdrawn link is dark throughout, and its sibling is alive.
func TestBlackHoleForAFewTuplesBesideAWithdrawnLink(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		r.LinkDown(r.link("agg-0-0-1>spine-0-1-1"), 0, 0, time.Minute, false)
		fault := r.Inject(sim.Fault{Link: r.link("agg-0-0-1>spine-0-1-0"), At: 8 * sec, For: 10 * sec, Rate: 1, TupleShare: 0.01})
		r.run(24 * sec)
		r.blamesOnly(fault.Link)
		if f := r.count(1)[0]; f.Link == nil {
			r.listed(fault, 16)
		}
	})
}

// Most trains keep some probes, and traces get across the link.
func TestLeakyHole(t *testing.T) {
	for _, rate := range []float64{0.6, 0.75, 0.9} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			eachTier(t, on(t, narrow), tiers, func(r rig, link string) {
				fault := r.drop(link, 8*sec, 2*sec, rate)
				r.run(15 * sec)
				r.exactly(6*sec, fault)
				for _, v := range r.Saved {
					r.timed(fault, v.Finding)
				}
				for _, v := range r.Saved {
					if v.LossRate < rate/3 {
						r.Fatalf("a loss rate of %.3f:%s", v.LossRate, r.summary())
					}
				}
			})
		})
	}
}

func TestLeakyHolesInSiblings(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		a, b := r.drop("agg-0-0-1>spine-0-1-0", 8*sec, 2*sec, 0.8), r.drop("agg-0-0-1>spine-0-1-1", 14*sec, 2*sec, 0.8)
		r.run(22 * sec)
		r.exactly(6*sec, a, b)
	})
}

func TestLeakyHoleThatIsRerouted(t *testing.T) {
	for _, rate := range []float64{0.6, 0.8} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			eachTier(t, on(t, narrow), []string{tiers[2], tiers[4]}, func(r rig, link string) {
				fault := r.drop(link, 8*sec, 14*sec, rate)
				for i := range time.Duration(6) {
					r.LinkDown(fault.Link, 8200*ms+i*2*sec, 0, sec, false)
				}
				r.run(26 * sec)
				if r.blamesOnly(fault.Link); r.seed == 1 && rate == 0.6 && link == tiers[2] {
					r.named(fault, 10*sec)
					known.Expect(r, "only-listed", "^2 findings, want 1", r.failure(func(r rig) { r.count(1) }))
				}
				r.exactly(10*sec, fault)
			})
		})
	}
}

func eachReroute(t *testing.T, test func(r rig, link string, resilient bool)) {
	for name, spec := range fabrics {
		for _, resilient := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " resilient=", resilient), func(t *testing.T) {
				eachTier(t, on(t, spec), []string{tiers[2], tiers[4]}, func(r rig, link string) { test(r, link, resilient) })
			})
		}
	}
}

func TestRerouteNeverBlamesTheSibling(t *testing.T) {
	long(t)
	for _, converge := range []time.Duration{30 * ms, 150 * ms, 600 * ms} {
		t.Run(fmt.Sprint(converge), func(t *testing.T) {
			eachReroute(t, func(r rig, link string, resilient bool) {
				l := r.link(link)
				for i := range time.Duration(5) {
					r.LinkDown(l, 8*sec+i*1900*ms, converge, 1200*ms, resilient)
				}
				r.run(24 * sec)
				r.blamesOnly(l, r.topo.Links[l].Reverse)
				for _, f := range r.Findings() {
					if f.Link == nil && !slices.Contains(f.Suspects, r.topo.API(l)) && !slices.Contains(f.Suspects, r.topo.API(r.topo.Links[l].Reverse)) {
						r.Fatalf("a shortlist leaves out the cable:%s", r.summary())
					}
				}
			})
		})
	}
}

// Every time the link is withdrawn, its last hits are traced through the sibling.
func TestLossyLinkThatIsRerouted(t *testing.T) {
	long(t)
	eachReroute(t, func(r rig, link string, resilient bool) {
		fault := r.drop(link, 8*sec, 14*sec, 0.01)
		for i := range time.Duration(6) {
			r.LinkDown(fault.Link, 8200*ms+i*2*sec, 0, sec, resilient)
		}
		r.run(30 * sec)
		r.blamesOnly(fault.Link)
		r.named(fault, 10*sec)
	})
}

func TestFaultDuringAReroute(t *testing.T) {
	for _, offset := range []time.Duration{-3 * sec, sec, 2050 * ms} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			eachSeed(t, on(t, uneven), func(r rig) {
				fault, down := r.drop("tor-0-2-1>agg-0-2-1", 10*sec, 2*sec, floor), r.link("tor-0-2-1>agg-0-2-7")
				r.LinkDown(down, 10*sec+offset, 100*ms, 30*sec, true)
				r.run(25 * sec)
				r.blamesOnly(fault.Link, down, r.topo.Links[down].Reverse)
				r.named(fault, 10*sec)
			})
		})
	}
}

// All the second fault's hits cross the first link too, as the pod has one rack.
func TestHeavyFaultBeforeARepairedLink(t *testing.T) {
	eachSeed(t, on(t, clos.Spec{Hosts: [][][]int{{{2, 3}, {5}}}, ECMP: 6, AggUplinks: 2}), func(r rig) {
		old, fault := r.drop("agg-0-1-1>tor-0-1-0", 8*sec, 2*sec, 0.01), r.drop("agg-0-0-1>spine-0-1-0", 18*sec, 3*sec, 0.6)
		r.run(26 * sec)
		r.blamesOnly(old.Link, fault.Link)
		if f := r.count(2)[1]; f.Link == nil && !slices.Contains(f.Suspects, r.topo.API(fault.Link)) {
			r.Fatalf("the new fault is no suspect:%s", r.summary())
		}
	})
}

func TestFloorFaultInTheSiblingOfAHole(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		hole, weak := r.drop("tor-0-2-1>agg-0-2-1", 8*sec, 2*sec, 0.99), r.drop("tor-0-2-1>agg-0-2-0", 8*sec, 2*sec, floor)
		r.run(16 * sec)
		r.exactly(7*sec, hole, weak)
	})
}
