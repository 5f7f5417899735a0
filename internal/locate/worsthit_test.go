package locate_test

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

// dropFullSize has a link lose full-size packets, which takes a mean of 0.0035% from probes.
func (r rig) dropFullSize(link string) *sim.Fault {
	return r.Inject(sim.Fault{Link: r.link(link), At: 12 * sec, For: time.Hour, Rate: 0.002, LargeOnly: true})
}

func (r rig) rated(fault *sim.Fault, f api.Finding) {
	r.Helper()
	if f.LossRate < fault.Rate/2.5 || f.LossRate > 2.5*fault.Rate {
		r.Fatalf("the rate is %g, want about %g:%s", f.LossRate, fault.Rate, r.summary())
	}
}

func TestLossIsRatedByTheLengthThatItHitsWorst(t *testing.T) {
	eachTier(t, on(t, narrow), []string{tiers[1], tiers[4]}, func(r rig, link string) {
		fault := r.dropFullSize(link)
		r.run(40 * sec)
		r.pages(r.named(fault, 28*sec))
		r.rated(fault, r.count(1)[0])

		r.At(41*sec, func() { r.Load(r.topo) })
		r.run(55 * sec)
		r.rated(fault, r.count(1)[0])
	})
}

func TestALinkThatStandsOutFaintlyGetsAFullSizeTest(t *testing.T) {
	cfg := on(t, narrow)
	cfg.Tests, cfg.Background = true, 1e-5
	eachTier(t, cfg, []string{tiers[1], tiers[4]}, func(r rig, link string) {
		fault := r.dropFullSize(link)
		r.run(fault.At + deadline)
		r.exactly(deadline, fault)
		r.pages(r.count(1)[0])
	})
}

func TestAnEvenTrickleDoesNotPageAfterItsFullSizeTests(t *testing.T) {
	cfg := on(t, narrow)
	cfg.Tests = true
	eachTier(t, cfg, []string{tiers[1], tiers[4]}, func(r rig, link string) {
		trickle := r.drop(link, 12*sec, time.Hour, 4e-5)
		r.run(50 * sec)
		r.neverPages()
		r.rated(trickle, r.count(1)[0])
	})
}

// besideAWarning runs a test once a link that all traffic from two spines goes on to has a standing warning.
func besideAWarning(t *testing.T, tests bool, test func(r rig, trickle *sim.Fault)) {
	cfg := on(t, clos.Spec{Hosts: [][][]int{{{3}, {3}, {3}}}, ECMP: 2, AggUplinks: 2})
	cfg.Tests, cfg.Background = tests, 3e-6
	eachSeed(t, cfg, func(r rig) {
		trickle := r.drop("agg-0-1-1>tor-0-1-0", sec, time.Hour, 5e-5)
		r.run(39 * sec)
		r.neverPages()
		r.named(trickle, 38*sec)
		test(r, trickle)
	})
}

func TestAStandingWarningDoesNotTakeItsNeighboursFault(t *testing.T) {
	for name, tests := range map[string]bool{"with tests": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			besideAWarning(t, tests, func(r rig, _ *sim.Fault) {
				fault := r.drop("spine-0-1-1>agg-0-1-1", 40*sec, 2*sec, floor)
				r.run(fault.At + deadline)
				pages := slices.DeleteFunc(slices.Clone(r.Saved), func(v sim.Version) bool { return v.Severity != api.Critical })
				elsewhere := func(v sim.Version) bool { return !slices.Contains(v.Links(), r.topo.API(fault.Link)) }
				if len(pages) == 0 || slices.ContainsFunc(pages, elsewhere) {
					r.Fatalf("every page should have the faulty link:%s", r.summary())
				}
			})
		})
	}
}

func TestAStandingWarningPagesForItsOwnLinksFault(t *testing.T) {
	besideAWarning(t, true, func(r rig, trickle *sim.Fault) {
		r.Inject(sim.Fault{Link: trickle.Link, At: 40 * sec, For: 2 * sec, Rate: floor})
		r.run(40*sec + deadline)
		r.blamesOnly(trickle.Link)
		r.pages(r.named(trickle, 39*sec))
	})
}

func TestAFloorFaultOnFullSizePacketsAlonePagesInTime(t *testing.T) {
	cfg := on(t, narrow)
	cfg.Tests, cfg.Background = true, 1e-5
	r := newRig(t, cfg)
	fault := r.Inject(sim.Fault{Link: r.link(tiers[1]), At: 12 * sec, For: time.Hour, Rate: floor, LargeOnly: true})
	r.run(fault.At + deadline)
	r.blamesOnly(fault.Link)
	known.Expect(t, "full-size-only", "^0 findings", r.failure(func(r rig) { r.pages(r.count(1)[0]) }))
}
