package locate_test

import (
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/sim"
)

// slowLeader leaves off its weighings wherever it can, so that they take as long as on a large fleet.
func slowLeader(t *testing.T) sim.Config {
	cfg := on(t, uneven)
	cfg.Tests, cfg.Pauses = true, 1
	return cfg
}

func TestAFaultIsNamedInTheMiddleOfAWeighing(t *testing.T) {
	eachSeed(t, slowLeader(t), func(r rig) {
		standing := r.drop(tiers[4], 5*sec, 12*sec, 0.003)
		fault := r.drop(tiers[2], 10*sec, 2*sec, floor)
		busy, saved := false, 0
		for r.Now() < 12*sec && !busy {
			r.run(r.Now() + ms)
			busy = r.Locator().Busy() && slices.ContainsFunc(r.Saved[saved:], func(v sim.Version) bool {
				return v.Kind == api.Harm && v.Link != nil && *v.Link == r.topo.API(fault.Link)
			})
			saved = len(r.Saved)
		}
		if !busy {
			r.Errorf("it was not named while it was on, and the locator busy:%s", r.summary())
		}
		r.run(40 * sec)
		r.exactly(2*sec, standing, fault)
		if f := r.named(fault, 2*sec); f.Kind != api.Loss || f.Severity != api.Critical || f.Harmed > fault.Probes || 2*f.Harmed < fault.Probes {
			r.Errorf("it lost %d probes:%s", fault.Probes, r.summary())
		}
	})
}

func TestASlowLeaderMissesNoHostAndNoReport(t *testing.T) {
	eachSeed(t, slowLeader(t), func(r rig) {
		fault := r.drop(tiers[3], 5*sec, 6*sec, 0.01)
		r.At(8*sec, func() { r.Pause(r.device("host-0-2-0-1"), 9*sec) })
		r.run(40 * sec)
		r.blamesOnly(fault.Link)
		if f := r.named(fault, 2*sec); f.Harmed < fault.Probes*9/10 || f.Pending != (api.Pending{}) {
			r.Errorf("it has %d of %d probes, and %+v", f.Harmed, fault.Probes, f.Pending)
		}
		if found := r.count(2); !slices.ContainsFunc(found, func(f api.Finding) bool { return f.Cause == api.Paused }) {
			r.Errorf("the pause has no label:%s", r.summary())
		}
	})
}

func TestAWeighingCanBeDropped(t *testing.T) {
	eachSeed(t, slowLeader(t), func(r rig) {
		fault := r.drop(tiers[2], 5*sec, 8*sec, 0.003)
		for r.run(9 * sec); !r.Locator().Busy(); {
			r.run(r.Now() + ms)
		}
		r.Failover()
		r.run(40 * sec)
		r.exactly(2*sec, fault)
	})
}
