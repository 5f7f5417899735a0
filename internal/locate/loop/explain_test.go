package loop_test

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/played"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/route"
)

// A third of the host's witnesses lose most of their trains on the way, which says nothing against its link.
func TestAFloorFaultIsNamedBehindAHeavyOne(t *testing.T) {
	const heavy = "agg-0-1-1>tor-0-1-0"
	seeds(t, pods, func(r *rig) {
		r.loss = func(w played.Flow) (rate float64) {
			for place, lost := range map[string]float64{hostLink: floor, heavy: 0.02} {
				if r.Crosses(w, place) {
					rate += lost
				}
			}
			return rate
		}
		for range 20 {
			r.warn(1, hostLink)
			r.warn(1, heavy)
			r.run(100 * ms)
		}
		r.names(hostLink, heavy)
	})
}

func TestALossySwitchDoesNotHaveEachOfItsLinksTested(t *testing.T) {
	const lossy = "agg-0-0-1"
	seeds(t, pods, func(r *rig) {
		r.drop(0.002, lossy)
		for range 100 {
			r.warn(10, lossy)
			r.run(100 * ms)
		}
		if r.namesNothing(); len(r.rounds) > 25 {
			r.Errorf("%d rounds in 10 s", len(r.rounds))
		}
	})
}

func TestLossThatAFindingAccountsForStartsNoTest(t *testing.T) {
	r := newRig(t, pods, 1)
	r.loop.Losing = func() []loop.Belief {
		return []loop.Belief{{Site: route.Site{Kind: route.Switch, Device: r.Device("agg-0-0-1")}, Rate: 0.1}}
	}
	if r.warn(50, uplink); r.tested(second) > 0 {
		t.Error("it does")
	}
	if r.warn(3, "tor-0-0-0>agg-0-0-2"); r.tested(tick) != 1 {
		t.Error("nor does loss beside it")
	}
}

func TestAHostThatGivesNoResultIsLeftOutOfTheNextRound(t *testing.T) {
	seeds(t, pods, func(r *rig) {
		r.drop(floor, hostLink)
		r.warn(6, hostLink)
		r.run(tick)
		silent := r.rounds[0].orders[len(r.rounds[0].orders)-1]
		r.tamper = func(task api.Task, result *api.TaskResult) {
			if result.Covered = false; task.ID == silent.Task.ID { // with old counters the test goes on
				result.ID++
			}
		}
		if r.tested(500*ms) == 0 {
			r.Fatal("there is no next round")
		}
		for _, o := range r.rounds[1].orders {
			if o.Host == silent.Host {
				r.Errorf("%s has a task again", o.Host)
			}
		}
	})
}

// Switches may have given all their answers to the traces of warnings.
func TestWarningsThatWereTracedAcrossALinkConfirmItsWitnesses(t *testing.T) {
	seeds(t, pods, func(r *rig) {
		r.drop(floor, uplink)
		r.tamper = func(_ api.Task, result *api.TaskResult) {
			for i := range result.Paths {
				clear(result.Paths[i].Hops)
			}
		}
		r.suspect(2*second, uplink)
		r.names(uplink)
	})
}
