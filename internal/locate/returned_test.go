package locate_test

import (
	"testing"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

func TestALinkThatReturnsDeadFromADrainHasOneFinding(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop("tor-0-1-0>agg-0-1-1", 30*sec, time.Hour, 1)
		r.LinkDown(fault.Link, 5*sec, 0, 25*sec, false)
		r.run(45 * sec)
		r.exactly(deadline, fault)
	})
}

var leafSpine = clos.Spec{Hosts: [][][]int{{{2, 2, 2, 2}}}, ECMP: 3}

func TestACableThatReturnsDeadFromADrainIsBlamed(t *testing.T) {
	eachSeed(t, on(t, leafSpine), func(r rig) {
		up, down := r.drop("tor-0-0-1>agg-0-0-0", 40*sec, time.Hour, 1), r.drop("agg-0-0-0>tor-0-0-1", 40*sec, time.Hour, 1)
		r.LinkDown(up.Link, 5*sec, 0, 35*sec, false)
		r.run(52 * sec)
		r.blamesOnly(up.Link, down.Link)
		r.count(1)
	})
}

func TestAHoleBesideADrainedLinkIsNamed(t *testing.T) {
	eachSeed(t, on(t, leafSpine), func(r rig) {
		fault := r.drop("tor-0-0-1>agg-0-0-1", 40*sec, time.Hour, 1)
		r.LinkDown(r.link("tor-0-0-1>agg-0-0-0"), 5*sec, 0, time.Hour, false)
		r.run(52 * sec)
		r.exactly(deadline, fault)
	})
}

// Traces cross such a sibling, and others end at its switch, just as if the drained link were back and dead.
func TestASiblingThatDropsSomeFiveTuplesReopensNoDrainedCable(t *testing.T) {
	eachSeed(t, on(t, leafSpine), func(r rig) {
		fault := r.Inject(sim.Fault{Link: r.link("tor-0-0-1>agg-0-0-1"), At: 30 * sec, For: time.Hour, Rate: 1, TupleShare: 0.5})
		r.LinkDown(r.link("tor-0-0-1>agg-0-0-0"), 5*sec, 0, time.Hour, false)
		r.run(42 * sec)
		r.exactly(deadline, fault)
	})
}
