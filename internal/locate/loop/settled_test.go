package loop_test

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/route"
)

// settle has the links stand as faults that harm a fifth of their trains.
func (r *rig) settle(links ...string) {
	var losing []loop.Belief
	for _, name := range links {
		r.faulty[r.Link(name)] = true
		losing = append(losing, loop.Belief{Site: route.LinkSite(r.Link(name)), Rate: 0.2})
	}
	r.loop.Losing = func() []loop.Belief { return losing }
	r.loop.Settled = func() bool { return true }
}

func TestFalseAlarmsAreForgivenOnceFaultsAreSettled(t *testing.T) {
	r := newRig(t, pods, 1)
	for end := r.now.Add(20 * second); r.now < end; r.run(50 * ms) {
		r.warn(1)
	}
	r.run(10 * second)
	r.settle(hostLink)
	if r.warn(2, uplink, "!"+hostLink); r.tested(tick) != 1 {
		t.Error("two losses at once start no test")
	}
}

func TestALinkInSeriesWithSettledOnesIsTestedOnTheFewWarningsOfItsOwn(t *testing.T) {
	r := newRig(t, clos.Spec{Hosts: [][][]int{{{8, 8, 8, 8, 8}}}, ECMP: 4}, 1)
	r.baseline = 1e-5 * train
	r.settle("agg-0-0-1>tor-0-0-1", "agg-0-0-1>tor-0-0-2", "agg-0-0-1>tor-0-0-3")
	for range 4 { // a floor fault gives so many on a quarter of the link's paths
		r.warn(1, uplink, "agg-0-0-1>tor-0-0-4")
		r.run(400 * ms)
	}
	if len(r.rounds) == 0 {
		t.Error("it was not tested")
	}
}

func TestTheUntracedWarningsOfSettledFaultsStartNoTestElsewhere(t *testing.T) {
	const standing = "tor-0-1-0>agg-0-1-2"
	r := newRig(t, clos.Spec{Hosts: [][][]int{{{8, 8}, {8, 8}}}, ECMP: 16, AggUplinks: 2}, 1)
	r.baseline = 1e-5 * train
	r.settle(standing)
	for range 20 {
		r.mute = true
		r.warn(8, standing, "agg-0-0-2")
		r.mute = false
		r.warn(1, uplink) // as the background gives on a noisy link
		r.run(700 * ms)
	}
	if len(r.rounds) > 0 {
		t.Errorf("%d rounds", len(r.rounds))
	}
}

func TestAFaultThatEndsInItsFirstRoundIsToldFromAHarmlessLink(t *testing.T) {
	const runs = 8
	named := func(loss float64, lasts time.Duration) (n int) {
		for seed := range uint64(runs) {
			r := newRig(t, pods, seed)
			r.settle(hostLink)
			r.warn(1, "!"+uplink, "!"+hostLink)
			r.run(2 * second)
			began := r.now
			r.timed = func(w played.Flow, at api.Instant) float64 {
				if at.Sub(began) < lasts && r.Crosses(w, uplink) {
					return loss
				}
				return 0
			}
			for range 6 {
				h := r.hit(uplink, "!"+hostLink)
				h.At = h.At.Add(-100 * ms)
				r.tell(h)
			}
			r.run(2 * second)
			n += len(r.proofs)
		}
		return n
	}
	if brief, harmless := named(floor, 70*ms), named(5e-5, time.Hour); 2*brief < runs || harmless > 0 {
		t.Errorf("of %d, it names %d floor faults that end, and %d harmless links", runs, brief, harmless)
	}
}

// oneRound has the uplink lose at the floor's rate until its test's first round is over, after a second of warnings.
// It returns how many of some fleets name it. before prepares each.
func oneRound(t *testing.T, before func(*rig)) (named int) {
	for seed := range uint64(6) {
		r := newRig(t, clos.Spec{Hosts: [][][]int{{{8, 8, 8, 8, 8}}}, ECMP: 16}, seed)
		r.settle("agg-0-0-5>tor-0-0-3")
		r.warn(1, "agg-0-0-5>tor-0-0-3")
		r.run(2 * second)
		before(r)
		began := r.now
		r.timed = func(w played.Flow, at api.Instant) float64 {
			if at.Sub(began) < 140*ms && r.Crosses(w, uplink) {
				return floor
			}
			return 0
		}
		for i := range 8 {
			h := r.hit(uplink)
			h.At = h.At.Add(time.Duration(i-7) * 100 * ms)
			r.tell(h)
		}
		r.run(2 * second)
		named += len(r.proofs)
	}
	return named
}

func TestQuietSiblingsClearASwitchThatOneRoundHadNoControlsFor(t *testing.T) {
	named := oneRound(t, func(r *rig) {
		r.tamper = func(task api.Task, result *api.TaskResult) { // the rack's controls are not counted
			for _, tuple := range task.Count {
				if w := r.True.FlowOf(tuple); r.Crosses(w, "tor-0-0-0") && !r.Crosses(w, uplink) {
					result.Vouched = false
				}
			}
		}
	})
	if named < 4 {
		t.Errorf("%d of 6 name the link", named)
	}
}
