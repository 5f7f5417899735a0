package locate_test

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
	"dropsight/internal/topology"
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

// Trains then vanish at two leaves, just as if the drained switch were back and dead.
func TestHolesBesideADrainedSwitchDoNotNameIt(t *testing.T) {
	long(t)
	cfg := on(t, leafSpine)
	cfg.Tests = true
	eachSeed(t, cfg, func(r rig) {
		for _, l := range r.topo.Devices[r.device("agg-0-0-0")].In {
			r.LinkDown(l, 5*sec, 0, time.Hour, false)
		}
		var holes []topology.LinkID
		for _, name := range []string{"tor-0-0-0>agg-0-0-1", "tor-0-0-1>agg-0-0-1", "tor-0-0-2>agg-0-0-1"} {
			holes = append(holes, r.Inject(sim.Fault{Link: r.link(name), At: 30 * sec, For: time.Hour, Rate: 1, TupleShare: 0.5}).Link)
		}
		r.run(42 * sec)
		r.pagesFor(holes...)
		r.Failover()
		r.run(50 * sec)
		r.pagesFor(holes...)
	})
}

func TestAHoleBesideALinkThatIsDrainedOneWayDoesNotNameIt(t *testing.T) {
	for _, tests := range []bool{false, true} {
		cfg := on(t, leafSpine)
		cfg.Tests = tests
		eachSeed(t, cfg, func(r rig) {
			fault := r.Inject(sim.Fault{Link: r.link("tor-0-0-1>agg-0-0-1"), At: 30 * sec, For: time.Hour, Rate: 1, TupleShare: 0.5})
			r.DrainOneWay(r.link("tor-0-0-1>agg-0-0-0"), 5*sec)
			r.run(42 * sec)
			r.pagesFor(fault.Link)
		})
	}
}

// pagesFor checks that no healthy place was blamed, and that each link is in an open, critical finding.
func (r rig) pagesFor(links ...topology.LinkID) {
	r.Helper()
	r.blamesOnly(links...)
	for _, l := range links {
		if !slices.ContainsFunc(r.Findings(), func(f api.Finding) bool {
			return f.State == api.Open && f.Severity == api.Critical && slices.Contains(f.Links(), r.topo.API(l))
		}) {
			r.Errorf("nothing pages for %s:%s", r.topo.API(l), r.summary())
		}
	}
}
