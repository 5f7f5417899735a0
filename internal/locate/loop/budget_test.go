package loop_test

import (
	"fmt"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
	"dropsight/internal/topology"
)

func every(played.Flow) bool { return true }

func TestTheBackgroundStartsNoTest(t *testing.T) {
	r := newRig(t, pods, 1)
	r.baseline = 3e-5 * train
	for range 10 { // each has worn off by the next
		r.warn(1, uplink)
		r.run(second)
	}
	if len(r.rounds) > 0 {
		t.Fatalf("%d rounds", len(r.rounds))
	}
	if r.warn(3, uplink); r.tested(tick) != 1 {
		t.Error("three losses at once start no test")
	}
}

// tested runs for a while, and returns the rounds that began.
func (r *rig) tested(lasts time.Duration) int {
	before := len(r.rounds)
	r.run(lasts)
	return len(r.rounds) - before
}

func TestAHealthyLinkIsClearedInOneRound(t *testing.T) {
	seeds(t, pods, func(r *rig) {
		if r.warn(4, uplink); r.tested(2*second) != 1 {
			r.Errorf("%d rounds", len(r.rounds))
		}
	})
}

func TestOnlyTheLinksThatExplainTheLossesBestAreTested(t *testing.T) {
	seeds(t, pods, func(r *rig) {
		r.warn(6, uplink)
		r.run(tick)
		if across := r.across(r.rounds[0]); across < 50_000 {
			r.Errorf("the suspect shares its round, and gets only %d probes", across)
		}
	})
}

func TestARoundKeepsWithinItsCaps(t *testing.T) {
	for _, spare := range []float64{400_000, 50_000} {
		seeds(t, pods, func(r *rig) {
			r.spare = func(topology.DeviceID) (float64, bool) { return spare, true }
			r.warn(1, uplink, "spine-0-1-0") // six suspects
			r.run(tick)
			in := r.rounds[0]
			if all := r.probes(in, every); all > 330_000 {
				r.Errorf("it sends %d probes", all)
			}
			for _, o := range in.orders {
				host := r.Device(o.Host)
				sent, got := r.probes(in, func(w played.Flow) bool { return w.From == host }), r.probes(in, func(w played.Flow) bool { return w.To == host })
				if lasts := r.rounds[0].orders[0].Task.For; float64(max(sent, got)) > spare*lasts.Seconds() {
					r.Errorf("%s sends %d and gets %d in %v, with %v/s to spare", o.Host, sent, got, lasts, spare)
				}
			}
		})
	}
	seeds(t, pods, func(r *rig) {
		r.warn(6, uplink)
		r.run(tick)
		if probes := r.across(r.rounds[0]); probes > 60_000 {
			r.Errorf("%d probes cross the suspect", probes)
		}
	})
}

// Linux answers one asker six times in a row.
func TestASenderTracesOnlyAFewFiveTuples(t *testing.T) {
	seeds(t, clos.Spec{Hosts: [][][]int{{{2, 8, 8}}}, ECMP: 4}, func(r *rig) {
		r.warn(3, uplink, "host-0-0-0-0")
		r.warn(3, uplink, "host-0-0-0-1")
		r.run(tick)
		for _, o := range r.rounds[0].orders {
			asks := 0
			for _, trace := range o.Task.Traces {
				asks += min(int(trace.Ask), 1)
			}
			if asks > 3 {
				r.Errorf("%s traces %d five-tuples", o.Host, asks)
			}
		}
	})
}

func TestHeavyLossGetsALightTest(t *testing.T) {
	seeds(t, pods, func(r *rig) {
		r.drop(0.01, uplink)
		for range 6 {
			h := r.hit(uplink)
			h.Harmed = 8
			r.tell(h)
		}
		r.run(second)
		if r.names(uplink); r.across(r.rounds[0]) > 10_000 {
			r.Errorf("%d probes cross it", r.across(r.rounds[0]))
		}
	})
}

func TestAFullQueueIsNotFed(t *testing.T) {
	r := newRig(t, pods, 1)
	for range 6 {
		h := r.hit(uplink)
		h.Harmed, h.Queue = 12, &api.Queue{Wait: 3 * ms, Delay: 3 * ms, Quiet: 30 * time.Microsecond, Tail: true, Runs: 1}
		r.tell(h)
	}
	if r.tested(second) > 0 {
		t.Error("it was tested")
	}
}

func TestANamedLinkIsLeftAlone(t *testing.T) {
	r := newRig(t, pods, 1)
	r.faulty[r.Link(uplink)] = true
	if r.warn(20, uplink); r.tested(second) > 0 {
		t.Error("its losses start a test")
	}
	r.warn(6, "agg-0-0-1>spine-0-1-0", "!"+uplink)
	if r.tested(tick) != 1 || r.across(r.rounds[0]) > 0 {
		t.Error("the next link is not tested, or across the named one")
	}
}

func TestHostsThatCannotTakePartGetNoTasks(t *testing.T) {
	for _, heard := range []bool{true, false} {
		r := newRig(t, pods, 1)
		absent := func(host topology.DeviceID) bool { return host%2 == 0 }
		r.spare = func(host topology.DeviceID) (float64, bool) {
			if absent(host) {
				return 0, heard
			}
			return 400_000, true
		}
		r.run(2 * second)
		r.warn(6, uplink)
		r.run(tick)
		for _, o := range r.rounds[0].orders {
			if absent(r.Device(o.Host)) {
				t.Errorf("%s has a task", o.Host)
			}
		}
	}
}

func TestATestEndsAlthoughNothingSettlesIt(t *testing.T) {
	for name, change := range map[string]func(*api.TaskResult){
		"no result comes":      func(result *api.TaskResult) { result.ID++ },
		"the counters are old": func(result *api.TaskResult) { result.Covered = false },
	} {
		r := newRig(t, pods, 1)
		r.drop(floor, hostLink)
		r.tamper = func(_ api.Task, result *api.TaskResult) { change(result) }
		r.warn(6, hostLink)
		if rounds := r.tested(3 * second); rounds > 8 || r.tested(3*second) > 0 {
			t.Errorf("%s: %d rounds", name, len(r.rounds))
		}
		if r.warn(6, hostLink); r.tested(tick) != 1 {
			t.Errorf("%s: the link cannot be tested again", name)
		}
	}
}

func TestALinkThatWasTestedInVainRestsEverLonger(t *testing.T) {
	r := newRig(t, pods, 1)
	for range 600 {
		r.warn(1, hostLink, "!agg-0-1-0", "!agg-0-1-1", "!agg-0-1-2", "!agg-0-1-3")
		r.run(100 * ms)
	}
	var starts []float64
	for _, in := range r.rounds {
		starts = append(starts, in.at.Sub(r.rounds[0].at).Seconds())
	}
	if len(starts) < 5 || len(starts) > 10 {
		t.Errorf("it was tested at %v", starts)
	}
}

func TestFalseAlarmsKeepToTheirBudget(t *testing.T) {
	r := newRig(t, pods, 1)
	const lasts = 120 * second
	for end := r.now.Add(lasts); r.now < end; r.run(200 * ms) {
		r.warn(1) // far more than the baseline has learnt
	}
	tests := 0
	for _, in := range r.rounds {
		if in.at > r.now.Add(-lasts/2) {
			tests += r.probes(in, every)
		}
	}
	if share := float64(tests) / (36_000 * float64(len(r.True.Hosts)) * lasts.Seconds() / 2); share > 0.04 {
		t.Errorf("tests add %.1f%% to the routine probes", 100*share)
	}
	r.run(5 * time.Minute)
	if r.warn(1, uplink); r.tested(tick) != 1 {
		t.Error("after a quiet time, one loss on a clean fabric starts no test")
	}
}

func TestOnlySoManyTestsRunAtOnce(t *testing.T) {
	r := newRig(t, clos.Spec{Hosts: [][][]int{{{40, 40, 40, 40}}}, ECMP: 2}, 1)
	for host := range 40 {
		r.warn(3, fmt.Sprintf("tor-0-0-%d>host-0-0-%[1]d-%d", host%4, host), "!agg-0-0-0", "!agg-0-0-1")
	}
	r.run(tick)
	tests := map[uint16]bool{}
	for _, o := range r.rounds[0].orders {
		tests[o.Task.Test] = true
	}
	if len(tests) < 8 || len(tests) > 16 {
		t.Errorf("%d tests", len(tests))
	}
}
