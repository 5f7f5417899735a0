package locate_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/sim"
)

func TestFailoverKeepsTheFinding(t *testing.T) {
	for _, at := range []time.Duration{7300 * ms, 8300 * ms, 12 * sec, 25 * sec} {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			eachSeed(t, on(t, uneven), func(r rig) {
				fault := r.drop(tiers[3], 5*sec, 4*sec, 2*floor)
				r.At(at, r.Failover)
				r.run(45 * sec)
				r.exactly(6*sec, fault)
				f := r.named(fault, 6*sec)
				r.timed(fault, f)
				if f.State != api.Closed || f.Harmed > fault.Probes || f.Harmed < fault.Probes*9/10 {
					r.Errorf("%s with %d of %d probes", f.State, f.Harmed, fault.Probes)
				}
			})
		})
	}
}

func TestFailoverInALongFault(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop(tiers[2], 5*sec, 150*sec, floor)
		r.At(120*sec, r.Failover)
		r.run(150 * sec)
		r.exactly(6*sec, fault)
		r.timed(fault, r.named(fault, 6*sec))
		if len(r.Saved) > 60 {
			r.Errorf("the finding was written %d times", len(r.Saved))
		}
	})
}

// linkFindings leaves out the labels of hosts that were cut off, and warnings of the background.
func (r rig) linkFindings() (n int) {
	for _, f := range r.Findings() {
		if f.Host == "" && !r.background(&f) {
			n++
		}
	}
	return n
}

// fabricFindings counts warnings of the background too.
func (r rig) fabricFindings() int {
	return len(slices.DeleteFunc(r.Findings(), func(f api.Finding) bool { return f.Host != "" }))
}

func TestLateReportsJoinTheirFinding(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop(tiers[2], 5*sec, 4*sec, 2*floor)
		for i, d := range r.topo.Devices {
			if strings.HasPrefix(d.Name, "host-0-0") {
				r.CutOff(r.device(d.Name), time.Hour+time.Duration(i)*100*ms)
			}
		}
		r.run(time.Hour + time.Minute)
		r.blamesOnly(fault.Link)
		r.timed(fault, r.named(fault, 15*sec))
		if r.linkFindings() != 1 {
			r.Errorf("want one:%s", r.summary())
		}
	})
}

// The first witness to come back has hits that all cross its own link too.
func TestLateReportsMakeAFindingOfTheirOwn(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop("agg-0-1-0>tor-0-1-1", 5*sec, 3*sec, 0.002)
		for i := range 3 {
			r.CutOff(r.device(fmt.Sprint("host-0-1-1-", i)), time.Duration(100+8*i)*sec)
		}
		r.run(140 * sec)
		r.blamesOnly(fault.Link)
		f := r.named(fault, 130*sec)
		if r.timed(fault, f); f.State != api.Closed || r.linkFindings() != 1 {
			r.Errorf("want one closed finding:%s", r.summary())
		}
	})
}

// cutOffAll keeps every host from the collector. They come back one by one, within 2 s.
func (r rig) cutOffAll(until time.Duration) {
	for i, d := range r.topo.Devices {
		if d.Host {
			r.CutOff(r.device(d.Name), until+time.Duration(i*733%2000)*ms)
		}
	}
}

func TestBacklogWithAWeakFaultBesideAStorm(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		storm := r.drop("agg-0-0-0>tor-0-0-0", 2*sec, 30*sec, 0.05)
		weak := r.drop("agg-0-0-1>tor-0-0-0", 15*sec, 2*sec, 2*floor)
		r.At(sec, func() { r.cutOffAll(36 * sec) })
		r.run(55 * sec)
		r.exactly(45*sec, storm, weak)
		r.timed(storm, r.Saved[slices.IndexFunc(r.Saved, func(v sim.Version) bool { return v.Hits > 1000 })].Finding)
		if f := r.named(weak, 45*sec); f.Hits > 2*weak.Trains {
			r.Errorf("the weak fault hit %d trains, and its finding has %d", weak.Trains, f.Hits)
		}
	})
}

// A backlog's latest hits are background. The faults lie minutes before them, two on one link.
func TestBacklogWithOldFaults(t *testing.T) {
	cfg := on(t, narrow)
	cfg.Background = 3e-6
	eachSeed(t, cfg, func(r rig) {
		first, second := r.drop(tiers[2], 20*sec, 2*sec, floor), r.drop(tiers[2], 150*sec, 2*sec, 2*floor)
		r.At(15*sec, func() { r.cutOffAll(400 * sec) })
		r.run(420 * sec)
		r.blamesOnly(first.Link)
		if r.fabricFindings() != 2 {
			r.Errorf("want two:%s", r.summary())
		}
		for _, fault := range []*sim.Fault{first, second} {
			if !slices.ContainsFunc(r.Findings(), func(f api.Finding) bool {
				return f.Link != nil && (r.TrueTime(f.Witnesses[0].Receiver, f.Witnesses[0].FirstLoss)-fault.First).Abs() < sec
			}) {
				r.Errorf("the fault at %v has no finding:%s", fault.At, r.summary())
			}
		}
	})
}

func TestBackgroundWithMostHostsCutOff(t *testing.T) {
	cfg := on(t, narrow)
	cfg.Background = 1e-5
	eachSeed(t, cfg, func(r rig) {
		r.At(15*sec, func() {
			for i, d := range r.topo.Devices {
				if d.Host && !strings.HasPrefix(d.Name, "host-0-0-0") {
					r.CutOff(r.device(d.Name), 200*sec+time.Duration(i)*200*ms)
				}
			}
		})
		r.At(150*sec, r.Failover)
		r.run(240 * sec)
		if r.fabricFindings() != 0 {
			r.Errorf("want none:%s", r.summary())
		}
	})
}
