package locate_test

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

const lateHost, lateHostsLink = "host-0-0-0-0", "tor-0-0-0>host-0-0-0-0"

// eachLongCutOff runs a test on a small fleet, one of whose hosts reports only when the others' hits have left the pool.
func eachLongCutOff(t *testing.T, test func(r rig)) {
	eachSeed(t, on(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2}}}, ECMP: 2, AggUplinks: 2}), func(r rig) {
		r.At(5*sec, func() { r.CutOff(r.device(lateHost), 120*sec) })
		test(r)
	})
}

func (r rig) dropIntoTheLateRack(length time.Duration) (a, b *sim.Fault) {
	return r.drop("agg-0-0-0>tor-0-0-0", 8*sec, length, 0.002), r.drop("agg-0-0-1>tor-0-0-0", 8*sec, length, 0.002)
}

func TestALateBacklogDoesNotNameItsHostForItsRacksLoss(t *testing.T) {
	for name, failover := range map[string]bool{"one leader": false, "after a failover": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachLongCutOff(t, func(r rig) {
				a, b := r.dropIntoTheLateRack(6 * sec)
				if failover {
					r.At(60*sec, r.Failover)
				}
				r.run(135 * sec)
				r.blamesOnly(a.Link, b.Link)
				f := r.count(2) // the other is that the host was silent
				if hits := f[0].Hits + f[1].Hits; 10*hits < 9*(a.Trains+b.Trains) {
					r.Errorf("%d of %d hits are counted:%s", hits, a.Trains+b.Trains, r.summary())
				}
			})
		})
	}
}

func TestALateBacklogLeavesAFindingItsRate(t *testing.T) {
	eachLongCutOff(t, func(r rig) {
		fault := r.drop("agg-0-0-0>tor-0-0-0", 8*sec, 6*sec, 0.002)
		r.run(135 * sec)
		r.blamesOnly(fault.Link)
		if !slices.ContainsFunc(r.count(2), func(f api.Finding) bool { return f.LossRate > 0.8*fault.Rate }) {
			r.Errorf("the rate is too low: %+v", r.Findings())
		}
	})
}

func TestALateBacklogNamesItsHostsOwnFault(t *testing.T) {
	for name, beside := range map[string]func(r rig){
		"alone":                         func(rig) {},
		"beside a fainter one into it":  func(r rig) { r.dropIntoTheLateRack(6 * sec) },
		"beside a like one on one path": func(r rig) { r.drop("tor-0-0-1>agg-0-0-0", 8*sec, 6*sec, 0.02) },
	} {
		t.Run(name, func(t *testing.T) {
			eachLongCutOff(t, func(r rig) {
				beside(r)
				fault := r.drop(lateHostsLink, 8*sec, 6*sec, 0.02)
				r.run(135 * sec)
				r.named(fault, 130*sec)
			})
		})
	}
}

func TestALateBacklogsLinkJoinsTheListThatMayAccountForIt(t *testing.T) {
	eachLongCutOff(t, func(r rig) {
		r.drop("tor-0-0-0>host-0-0-0-1", 8*sec, 4*sec, 0.002)
		fault := r.drop(lateHostsLink, 8*sec, 4*sec, 0.002)
		r.run(135 * sec)
		if !slices.ContainsFunc(r.Findings(), func(f api.Finding) bool { return slices.Contains(f.Links(), r.topo.API(fault.Link)) }) {
			r.Errorf("no finding has the late host's link:%s", r.summary())
		}
	})
}

func TestALateBacklogJoinsItsFindingUnderALeaderThatReadsNoneOfTheOthersHits(t *testing.T) {
	eachLongCutOff(t, func(r rig) {
		a, b := r.dropIntoTheLateRack(6 * sec)
		r.At(110*sec, func() { r.Kill(r.device("host-0-0-2-1"), 111*sec) }) // The replay counts back from its report.
		r.At(118*sec, r.Failover)
		r.run(135 * sec)
		r.blamesOnly(a.Link, b.Link)
		hits := 0
		for _, f := range r.Findings() {
			hits += f.Hits
		}
		if lost := a.Trains + b.Trains; 10*hits < 9*lost || 10*hits > 11*lost {
			r.Errorf("%d of %d hits are counted:%s", hits, lost, r.summary())
		}
	})
}
